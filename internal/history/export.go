package history

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"tidewater/internal/consensus"
	"tidewater/internal/lane"
	"tidewater/internal/pool"
	"tidewater/internal/wal"
	"tidewater/protocol"
)

// An export is the magic, the version, and frames of a kind, a four-byte length
// and that many bytes. The frames before a block's own belong to it.
const (
	magic         = "tidewater reports"
	maxFrameBytes = wal.MaxRecordBytes

	frameSegment    = 1
	frameBlock      = 2
	frameCheckpoint = 3
	frameFork       = 4
	frameForget     = 5 // no later segment names a run that came before
	frameEnd        = 6

	// forgetAfter bounds the transactions in the runs that both ends remember.
	forgetAfter = 1 << 20
)

var errDone = errors.New("the export is complete")

type exporter struct {
	w        *bufio.Writer
	from, to uint64

	last       *consensus.Block // the last one passed
	segments   map[protocol.Hash]*lane.Segment
	forks      []*lane.Fork
	checkpoint *Checkpoint // the last one read
	started    bool        // a checkpoint has been sent since the last hole
	sent       map[*pool.Run]bool
	sentTxs    int
	buffer     []byte
	flaw       error // the first thing that made a hole, other than a join
}

// Export writes the final blocks with heights in [from, to] that the log has.
// start is the address of a checkpoint below from, or 0 to read the whole log.
// Of the checkpoints in the range it includes the first, and the first after
// each hole. If retention has deleted their start, it fails with CodePruned and
// writes nothing. Damage only makes a hole: the export is finished, and then the
// first damage is returned.
func Export(w io.Writer, log *wal.Log, g *protocol.Genesis, start wal.Loc, from, to uint64) error {
	e := &exporter{w: bufio.NewWriterSize(w, 1<<16), from: from, to: to, last: consensus.GenesisBlock(g.N()),
		segments: map[protocol.Hash]*lane.Segment{}, sent: map[*pool.Run]bool{}}
	if start != 0 {
		c, err := ReadCheckpoint(log, g, start)
		if err != nil {
			return err
		}
		start, e.last = c.Mark, c.Block
	}
	if log.Pruned() && start < log.First() {
		return protocol.Errorf(protocol.CodePruned, "this operator has deleted the reports of block %d", from)
	}
	_, _ = e.w.Write(append([]byte(magic), Version)) // a bufio.Writer's error is sticky
	scanner := Scanner{Genesis: g, Resolve: detach, Final: e.final, Checkpoint: e.pass,
		Segment: func(s *lane.Segment) { e.segments[s.Hash] = s },
		Fork:    func(f *lane.Fork) { e.forks = append(e.forks, f) }}
	for {
		err := scanner.Scan(log, start)
		if damage, ok := errors.AsType[*wal.DamageError](err); ok {
			start, e.flaw = damage.Resume, cmp.Or(e.flaw, err)
		} else if err == nil || errors.Is(err, errDone) {
			return errors.Join(e.flaw, e.frame(frameEnd, nil), e.w.Flush())
		} else {
			return errors.Join(e.flaw, err)
		}
	}
}

// detach makes a run of bare references that belongs to no pool.
func detach(m pool.Mention) *pool.Run {
	txs := make([]pool.Tx, len(m.Long.Items))
	run := &pool.Run{Digest: m.Long.Digest, Txs: make([]*pool.Tx, len(txs))}
	for i := range txs {
		txs[i].Ref, run.Txs[i] = m.Long.Items[i].Ref, &txs[i]
	}
	return run
}

func (e *exporter) frame(kind byte, data []byte) error {
	_, _ = e.w.Write(binary.BigEndian.AppendUint32([]byte{kind}, uint32(len(data))))
	_, err := e.w.Write(data)
	return err
}

func (e *exporter) pass(c *Checkpoint) {
	e.checkpoint = c
	maps.DeleteFunc(e.segments, func(_ protocol.Hash, s *lane.Segment) bool { return s.Oldest < c.Mark })
	// A power cut may have taken the block's own record, which comes next. The end of
	// the range and a writer's error are both met again.
	_ = e.final(c.Block, c.Certificate)
}

func (e *exporter) final(b *consensus.Block, c *protocol.Certificate) error {
	switch parent := e.last; {
	case b.Height > e.to:
		return errDone
	case b.Height <= parent.Height: // logged again after a restart
		return nil
	case b.Height > parent.Height+1: // the operator joined here, or a record is damaged
		e.last, e.started = b, false
		return nil
	default:
		if e.last = b; b.Height < e.from {
			return nil
		}
		return e.block(parent, b, c)
	}
}

func (e *exporter) block(parent, b *consensus.Block, c *protocol.Certificate) error {
	if e.sentTxs > forgetAfter {
		clear(e.sent)
		e.sentTxs = 0
		_ = e.frame(frameForget, nil)
	}
	segments, err := e.take(parent, b)
	checkpointed := e.checkpoint != nil && e.checkpoint.Block.Height == b.Height
	if err != nil {
		if !checkpointed { // or else the operator joined here, and so missed only this block
			e.flaw = cmp.Or(e.flaw, err)
		}
		e.started = false
		return nil
	}
	for _, s := range segments {
		e.buffer = s.Pack(e.buffer[:0], func(i int) pool.Form { return e.form(s.Entries[i].Run) })
		_ = e.frame(frameSegment, e.buffer)
	}
	if checkpointed && !e.started {
		_ = e.frame(frameCheckpoint, e.checkpoint.Ledger)
		e.forks, e.started = append(e.forks, e.checkpoint.Forks...), true
	}
	for _, f := range e.forks {
		_ = e.frame(frameFork, f.Append(nil))
	}
	e.forks = nil
	return e.frame(frameBlock, appendFinal(e.buffer[:0], b, c))
}

// take removes and returns the segments that a block adds, each lane's oldest first.
func (e *exporter) take(parent, b *consensus.Block) (segments []*lane.Segment, err error) {
	for l, tip := range b.Cut {
		first := len(segments)
		for hash := tip.Hash; hash != parent.Cut[l].Hash && hash != (protocol.Hash{}); hash = segments[len(segments)-1].Parent {
			if e.segments[hash] == nil {
				return nil, fmt.Errorf("the log lacks a segment of lane %d in block %d", l, b.Height)
			}
			segments = append(segments, e.segments[hash])
			delete(e.segments, hash)
		}
		slices.Reverse(segments[first:])
	}
	return segments, nil
}

func (e *exporter) form(run *pool.Run) pool.Form {
	if e.sent[run] {
		return pool.Named
	}
	e.sent[run] = true
	e.sentTxs += len(run.Txs)
	return pool.Refs
}
