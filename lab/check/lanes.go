package check

import (
	"context"
	"fmt"
	"sync/atomic"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
	"tidewater/internal/core/rules"
	"tidewater/internal/store/history"
	"tidewater/lab/record"
	"tidewater/protocol"
)

type blockNote struct {
	read         bool
	hash, parent protocol.Hash
	cut          cutNote
	watermark    protocol.Stamp
	edition      protocol.Edition
	size         uint64 // of the feed after it, or zero if it has no certificate
}

// readLanes fills in every row's stamps from the final blocks.
func (c *checker) readLanes(ctx context.Context) error {
	c.lanes = c.n
	c.stamps = make([]protocol.Stamp, len(c.rows)*c.n)
	inParts(len(c.stamps), func(from, to int) {
		for i := from; i < to; i++ {
			c.stamps[i] = missing
		}
	})
	end := c.newest().Height + 1
	c.blocks = make([]blockNote, end)
	c.blocks[0] = blockNote{read: true, hash: consensus.GenesisBlock(c.n).Hash()}
	c.share(1, end, func(first int, from, to uint64) {
		reached, err := c.gather(ctx, first, from, to, func(operator int, from uint64) (uint64, error) {
			reader := laneReader{checker: c, operator: operator, next: from, end: to}
			return reader.read(ctx)
		})
		if err != nil {
			c.fail("the reports of heights %d to %d could not be read (%v)", reached, to-1, err)
		}
	})
	for height := 1; height < len(c.blocks); height++ {
		if b, before := c.blocks[height], c.blocks[height-1]; b.read && before.read && b.parent != before.hash {
			c.violate(promiseSequence, 1, "final block %d does not extend final block %d", height, height-1)
		}
	}

	c.crossover = crossoverOf(c.blocks)
	all := allBut(c.n, nil)
	var unreported atomic.Int64
	inParts(len(c.rows), func(from, to int) {
		for i := from; i < to; i++ {
			r := &c.rows[i]
			first := i
			if r.bundled() { // its calls share its stamps
				if first = int(c.byRef.find(&r.ref)); first != i {
					copy(c.vector(i), c.vector(first))
				}
			}
			if from <= first && first < i {
				r.low, r.key = c.rows[first].low, c.rows[first].key
			} else {
				r.low, r.key = ranks(c.vector(i), all, c.f)
			}
			if r.key == missing && i < c.placed {
				unreported.Add(1)
			}
		}
	})
	if count := unreported.Load(); count > 0 {
		c.fail("%d positions are in fewer than 2f+1 lanes, so their order was not judged", count)
	}
	return nil
}

// crossoverOf returns the watermark before the first block whose rules have one horizon.
func crossoverOf(blocks []blockNote) ledger.Crossover {
	watermark := protocol.Stamp(1)
	for _, b := range blocks {
		if b.edition != 0 && rules.Known[min(b.edition, rules.Known.Newest())-1].OneHorizon {
			return ledger.Crossover(watermark)
		}
		watermark = max(watermark, b.watermark)
	}
	return 0
}

// laneReader takes consecutive blocks from one operator.
type laneReader struct {
	*checker
	operator  int
	next, end uint64
	parent    *consensus.Block
	known     pool.Memo[listedRun] // every lane lists the same runs
	count     uint64
}

func (l *laneReader) read(ctx context.Context) (uint64, error) {
	// The block before the first gives the tips that its segments extend.
	from := l.next
	if from == 1 {
		l.parent = consensus.GenesisBlock(l.n)
	}
	err := l.network.reports(ctx, l.operator, max(from-1, 1), l.end-1, l.block)
	if err == nil && l.next < l.end {
		err = fmt.Errorf("it lacks height %d", l.next)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.report.Checked.Blocks += l.next - from
	l.report.Checked.Stamps += l.count
	return l.next, err
}

func (l *laneReader) block(b history.Block) error {
	switch height := b.Block.Height; {
	case height == l.next-1 && l.parent == nil:
		l.parent = b.Block
		return nil
	case height != l.next || height >= l.end || l.parent == nil:
		return fmt.Errorf("it sent height %d when %d was due", height, l.next)
	}
	for i, tip := range b.Block.Cut {
		if !l.chained(i, l.parent.Cut[i], b.Segments[i], tip) {
			err := fmt.Errorf("lane %d's segments in block %d are not the signed ones of its cut", i, l.next)
			l.violate(promiseSequence, 1, "operator %d served bad reports: %v", l.operator, err)
			return err
		}
	}
	for i, segments := range b.Segments {
		frontier := l.parent.Cut[i].Frontier
		for _, s := range segments {
			for _, entry := range s.Entries.All() {
				l.stamp(i, entry, frontier)
			}
			frontier = max(frontier, s.Frontier)
		}
	}
	l.blocks[l.next] = blockNote{read: true, hash: b.Block.Hash(), parent: b.Block.Parent, cut: noteCut(b),
		watermark: b.Block.Watermark(), edition: b.Block.Edition}
	if b.Certificate != nil {
		l.admit(b.Certificate, fmt.Sprint("operator ", l.operator), record.Never)
		l.blocks[l.next].size = b.Certificate.Result.Size
	}
	l.parent, l.next = b.Block, l.next+1
	return nil
}

// chained reports whether segments lead from one tip to the next. The last
// one's signature covers the others through their hashes.
func (l *laneReader) chained(number int, from consensus.Tip, segments []*lane.Segment, to consensus.Tip) bool {
	hash := from.Hash
	for i, s := range segments {
		if s.Lane != number || s.Parent != hash && (i > 0 || !s.Restarts()) {
			return false
		}
		hash = s.Hash
	}
	return hash == to.Hash && (len(segments) == 0 || segments[len(segments)-1].Verify(l.genesis))
}

// listedRun is what the checker needs of a run.
type listedRun struct {
	units []listedUnit
	calls int
}

type listedUnit struct {
	row    rowNumber
	expiry protocol.Stamp
}

func (l *laneReader) lookUp(entry lane.Entry) listedRun {
	run, known := l.known.Get(entry.Number)
	if known {
		return run
	}
	run = listedRun{make([]listedUnit, len(entry.Run.Txs)), entry.Run.Calls()}
	for i, tx := range entry.Run.Txs {
		found := l.byRef.find((*[32]byte)(&tx.Ref))
		if found == noRow && !tx.Bare() {
			found = l.byID.find((*[32]byte)(&tx.ID)) // any signature reports it
		}
		run.units[i] = listedUnit{found, tx.Expiry()}
	}
	l.known.Put(entry.Number, run)
	return run
}

// stamp records an entry's reports. It skips those that do not count: stamps
// that the lane had already passed, and expiries beyond the cap.
func (l *laneReader) stamp(number int, entry lane.Entry, frontier protocol.Stamp) {
	run := l.lookUp(entry)
	l.count += uint64(run.calls)
	for i, unit := range run.units {
		stamp := entry.Stamp + protocol.Stamp(i)
		if unit.row == noRow || stamp <= frontier || unit.expiry > stamp+l.genesis.Params.MaxExpiry {
			continue
		}
		// The first stamp counts. It is the lowest, whichever reader meets it.
		cell := (*int64)(&l.stamps[int(unit.row)*l.n+number])
		for held := atomic.LoadInt64(cell); int64(stamp) < held && !atomic.CompareAndSwapInt64(cell, held, int64(stamp)); {
			held = atomic.LoadInt64(cell)
		}
	}
}
