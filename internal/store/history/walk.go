package history

import (
	"fmt"
	"maps"
	"slices"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// Walker puts final blocks together from a log's records. Given the records from
// a checkpoint's mark on, it finds every block above that checkpoint that is whole.
type Walker struct {
	// Checkpoint, if set, is told of each checkpoint and its address.
	Checkpoint func(*Checkpoint, wal.Loc)

	scanner Scanner
	from    uint64
	visit   func(Block) error
	err     error // visit's

	last       *consensus.Block // the last one passed
	segments   map[protocol.Hash]*lane.Segment
	early      []earlySegment
	forks      []*lane.Fork
	checkpoint *Checkpoint // the last one read
	at         wal.Loc     // of the record in hand
	flaw       error       // the first thing that made a hole, other than a join
}

// earlySegment is logged before the blocks to visit. Nearly all such end in earlier blocks, and need never be rebuilt.
type earlySegment struct {
	wal.Record
	lane   int
	height uint64
}

// NewWalker returns a Walker that visits the whole blocks from a height on, in
// order. In outline it hashes no transaction, and its segments have no entries.
func NewWalker(g *protocol.Genesis, from uint64, outline bool, visit func(Block) error) *Walker {
	w := &Walker{from: from, visit: visit, last: consensus.GenesisBlock(g.N()), segments: map[protocol.Hash]*lane.Segment{}}
	w.scanner = Scanner{Genesis: g, Resolve: detach, Final: w.final, Checkpoint: w.pass, outline: outline, stubs: true, runs: runsByAddress{},
		Segment: func(s *lane.Segment) { w.segments[s.Hash] = s },
		Fork:    func(f *lane.Fork) { w.forks = append(w.forks, f) }}
	return w
}

// Trust says that this process writes the log from an address on, so that each segment there has its
// runs. An outline then needs no record of a run, and those are nearly all of the log.
func (w *Walker) Trust(from wal.Loc) { w.scanner.trusted = from }

// Height returns that of the last final block passed, whole or not.
func (w *Walker) Height() uint64 { return w.last.Height }

// Take reads the next record, of a kind from wal.KindRun to wal.KindFork.
func (w *Walker) Take(record wal.Record) error {
	w.at = record.Loc
	if record.Kind == wal.KindSegment && w.isEarly() {
		r := open(record)
		if h := lane.ReadHeader(r, w.scanner.Genesis); r.Err() == nil {
			w.early = append(w.early, earlySegment{record, h.Lane, h.Height})
		}
		return unreadable(record, r.Err())
	}
	if err := w.scanner.prepare(record)(); err != nil {
		return err
	}
	return w.err
}

func (w *Walker) isEarly() bool { return !w.scanner.outline && w.last.Height+1 < w.from }

// passEarly forgets the early segments that the last block covers, and rebuilds the rest if the next is to be visited.
func (w *Walker) passEarly() error {
	w.early = slices.DeleteFunc(w.early, func(s earlySegment) bool { return s.height <= w.last.Cut[s.lane].Height })
	for ; len(w.early) > 0 && !w.isEarly(); w.early = w.early[1:] {
		if err := w.scanner.visit(w.early[0].Record); err != nil {
			return err
		}
	}
	return nil
}

// detach strips a draft of its bodies.
func detach(draft *pool.Run) *pool.Run {
	draft.Strip()
	return draft
}

func (w *Walker) pass(c *Checkpoint) {
	if w.checkpoint = c; w.Checkpoint != nil {
		w.Checkpoint(c, w.at)
	}
	// A power cut may have taken the block's own record, which comes next.
	w.err = w.final(c.Block, c.Certificate)
	maps.DeleteFunc(w.segments, func(_ protocol.Hash, s *lane.Segment) bool { return s.Oldest < c.Mark })
	w.early = slices.DeleteFunc(w.early, func(s earlySegment) bool { return s.Loc < c.Mark })
}

func (w *Walker) final(b *consensus.Block, c *protocol.Certificate) error {
	parent := w.last
	if b.Height <= parent.Height { // logged again after a restart
		return nil
	}
	// After a gap, the operator has joined here or a record is damaged.
	if w.last = b; b.Height > parent.Height+1 || b.Height < w.from {
		return w.passEarly()
	}
	block := Block{Parent: parent, Block: b, Certificate: c}
	if w.checkpoint != nil && w.checkpoint.Block.Height == b.Height {
		block.Checkpoint, w.forks = w.checkpoint.Ledger, append(w.forks, w.checkpoint.Forks...)
	}
	if err := w.fill(&block); err != nil {
		if block.Checkpoint == nil && w.flaw == nil { // or else the operator joined here, and so missed only this block
			w.flaw = err
		}
		return nil
	}
	block.Forks, w.forks = w.forks, nil
	return w.visit(block)
}

// fill moves into b the segments that it adds.
func (w *Walker) fill(b *Block) error {
	if b.lacksCheckpoint() {
		return fmt.Errorf("the log lacks the checkpoint of block %d", b.Block.Height)
	}
	b.Segments = make([][]*lane.Segment, len(b.Block.Cut))
	for l, tip := range b.Block.Cut {
		for hash := tip.Hash; hash != b.Parent.Cut[l].Hash && hash != (protocol.Hash{}); {
			s := w.segments[hash]
			if s == nil {
				return fmt.Errorf("the log lacks a segment of lane %d in block %d", l, b.Block.Height)
			}
			delete(w.segments, hash)
			b.Segments[l], hash = append(b.Segments[l], s), s.Parent
		}
		slices.Reverse(b.Segments[l])
	}
	return nil
}
