package catchup

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"tidewater/internal/set"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/history"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

const (
	// startEvery is how much log lies between the checkpoints noted as starts.
	startEvery = 4 << 20
	// surveyBytes bounds the log that one call of Survey reads.
	surveyBytes = 64 << 20
	// maxSuspects bounds the damaged stretches that wait for a look. More are merged.
	maxSuspects = 64
)

var errEnough = errors.New("enough was read")

// place says where in the log some blocks are: a bundle's record, or a start.
// A start is a checkpoint, from whose mark a walk finds the blocks from From on.
type place struct {
	span
	loc, end wal.Loc // Of a start: the mark, and the checkpoint's record.
	bytes    int64   // Of a start: the weight of the replica's records since the start before.
	needs    uint64  // Of a bundle in a volume: see archive.Bundle.
	sparse   bool    // Of a bundle: it lacks a checkpoint that some peer may have.
}

// Reports knows which blocks' reports a log holds, and reads them. They are in the
// replica's records if this operator ordered the block, and otherwise in a bundle,
// which is in a volume unless an earlier release logged it. Whatever a read fails to find becomes a hole.
//
// Like the archive it is a function of a prefix of the log and of whole volumes. It is
// safe for concurrent use.
type Reports struct {
	// Memory is the node's setting, of which copies take a share. Set it before any is made or read.
	Memory int64

	log     *wal.Log
	feed    *archive.Archive
	genesis *protocol.Genesis
	retain  int64
	onLoss  func(blocks span)
	spacing wal.Loc // Replaces startEvery in tests.

	// surveying guards the fields below.
	surveying sync.Mutex
	walker    *history.Walker
	surveyed  wal.Loc // Where the survey goes on.
	opened    wal.Loc // The log's end when this process began to write.
	deletions int64   // The log's, when last seen.
	index     reportsIndex
	newest    int64   // The weight of the replica's records since the last start.
	weighed   wal.Loc // The last of those.
	dueAt     int64   // The progress when due was worked out.

	// mu guards the fields below, and is never held across a disk read.
	mu       sync.Mutex
	current  bool    // The survey has reached the end of the log once.
	top      uint64  // The last final block in the log.
	floor    uint64  // The holes below it were made on purpose, here or by peers.
	held     []span  // Replaced, never changed.
	apart    []span  // What volumes have, and the index so leaves out.
	unsealed []place // Bundles that may still be in the draft.
	stored   int64   // The weight of the bundles stored since the start.
	due      uint64  // Where the window begins. It only rises.
	damaged  []span  // Holes that were held. They are mended though they be older than the window.
	forgone  []span  // Holes that peers have pruned.
	lost     bool    // held has shrunk, floor risen or a backfill ended since the index was saved.
	starts   []place
	bundles  []place           // Sorted and disjoint.
	sparse   map[place]set.Set // The sparse bundles, each with the peers that have answered for it.
	suspects []place           // Damaged stretches of the log.
}

func newReports(log *wal.Log, feed *archive.Archive, g *protocol.Genesis, onLoss func(from, to uint64)) *Reports {
	return &Reports{log: log, feed: feed, genesis: g, retain: feed.RetainBytes(), floor: 1, deletions: -1, spacing: startEvery, sparse: map[place]set.Set{},
		onLoss: func(s span) { onLoss(s.From, s.To-1) }}
}

// OpenReports loads the index. If that is absent, damaged or of version 1, the survey starts at
// the beginning of the log. onLoss is told of blocks that were held and are not.
func OpenReports(log *wal.Log, feed *archive.Archive, g *protocol.Genesis, onLoss func(from, to uint64)) (*Reports, error) {
	settled := map[wal.Loc]bool{}
	r := newReports(log, feed, g, onLoss)
	if err := r.load(settled); errors.Is(err, wal.ErrDamaged) || errors.Is(err, wal.ErrPruned) || errors.Is(err, errUnweighed) {
		r.index.spoilt = true
	} else if err != nil {
		return nil, fmt.Errorf("read the index of reports: %w", err)
	}
	r.loadVolumes(settled)
	r.damaged = r.mending()
	if r.surveyed = log.First(); len(r.starts) > 0 {
		last := r.starts[len(r.starts)-1]
		r.surveyed, r.weighed = max(r.surveyed, last.loc), last.end
	}
	r.walker = history.NewWalker(g, r.top+1, true, func(b history.Block) error {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.hold(span{From: b.Block.Height, To: b.Block.Height + 1})
		return nil
	})
	r.opened = log.End()
	r.walker.Trust(r.opened)
	r.walker.Checkpoint = func(c *history.Checkpoint, at wal.Loc) {
		r.mu.Lock()
		defer r.mu.Unlock()
		if n := len(r.starts); c.Mark >= log.First() && (n == 0 || c.Block.Height >= r.starts[n-1].From && c.Mark >= r.starts[n-1].loc+r.spacing) {
			start := place{span: span{From: c.Block.Height + 1}, loc: c.Mark, end: at, bytes: r.newest}
			r.starts, r.index.unsaved, r.newest = append(r.starts, start), append(r.index.unsaved, start), 0
		}
	}
	feed.SetReports(r)
	return r, nil
}

func (r *Reports) hold(s span) { r.held = add(r.held, s) }

// Survey reads on in the log, without hashing transactions, and reports whether it
// reached the end. Call it several times a second.
func (r *Reports) Survey() (done bool, err error) {
	r.surveying.Lock()
	defer r.surveying.Unlock()
	if r.walker == nil { // See Followed.
		r.mu.Lock()
		defer r.mu.Unlock()
		r.applyRetention()
		return true, nil
	}
	end := r.log.End()
	limit := min(end, r.surveyed+surveyBytes)
	done = limit == end
	lowest := wal.KindRun
	if r.surveyed >= r.opened {
		lowest = wal.KindSegment
	}
	err = r.scan(max(r.surveyed, r.log.First()), lowest, wal.KindReports, func(record wal.Record) error {
		if record.Loc > limit {
			end = record.Loc
			return errEnough
		} else if record.Kind != wal.KindReports {
			return r.walker.Take(record)
		}
		from, to, err := history.BundleRange(record.Data)
		if err == nil {
			r.mu.Lock()
			defer r.mu.Unlock()
			bundle := place{span{From: from, To: to + 1}, record.Loc, record.Loc + wal.Loc(len(record.Data)), int64(len(record.Data)), 0, history.Sparse(record.Data)}
			r.shelveLogged(bundle)
			r.hold(bundle.span)
			r.index.unsaved = append(r.index.unsaved, bundle)
		}
		return err
	}, r.weighRecord, r.Damaged)
	if errors.Is(err, wal.ErrPruned) {
		return false, nil // The next call goes on from what is left.
	} else if err != nil {
		return false, err
	}
	r.surveyed = end
	r.mu.Lock()
	defer r.mu.Unlock()
	r.top, r.current = max(r.top, r.walker.Height()), r.current || done
	r.applyRetention()
	// After a restart, an index without bundles would say that the rest of the log has none either.
	misleading := r.index.spoilt && !r.current && len(r.bundles) == 0
	if !misleading && (r.lost || r.surveyed >= r.index.covered+indexEvery*r.spacing) {
		r.save()
	}
	return done, nil
}

// SurveyAll surveys the log to its end.
func (r *Reports) SurveyAll() (err error) {
	for done := false; !done && err == nil; {
		done, err = r.Survey()
	}
	return err
}

// scan visits the records of reports until errEnough, and goes on past damage.
func (r *Reports) scan(from wal.Loc, lowest, highest wal.Kind, visit func(wal.Record) error, passed func(wal.Kind, wal.Loc, int), damaged func(from, to wal.Loc)) error {
	for {
		err := r.log.Skim(from, lowest, highest, visit, passed)
		if damage, ok := errors.AsType[*wal.DamageError](err); ok {
			damaged(damage.At, damage.Resume)
			from = damage.Resume
		} else if errors.Is(err, errEnough) {
			return nil
		} else {
			return err
		}
	}
}

// Damaged says that a stretch of the log cannot be read. It is quick, and leaves it
// to Recheck to find out which blocks that costs.
func (r *Reports) Damaged(from, to wal.Loc) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if n := len(r.suspects); n < maxSuspects {
		r.suspects = append(r.suspects, place{loc: from, end: to})
	} else {
		r.suspects[n-1] = place{loc: min(from, r.suspects[n-1].loc), end: max(to, r.suspects[n-1].end)}
	}
}

// Recheck reads the blocks around the damage that it has been told of.
func (r *Reports) Recheck() error {
	r.mu.Lock()
	count := len(r.suspects)
	var doubted [][]span
	for _, damage := range r.suspects {
		own := span{From: 1, To: r.top + 1}
		for _, p := range r.starts {
			if p.end < damage.loc {
				own.From = p.From
			} else if p.loc > damage.end {
				own.To = min(own.To, p.From)
			}
		}
		if damage.loc < wal.FirstVolume {
			doubted = append(doubted, []span{own})
		}
		for _, p := range r.bundles {
			// A damaged header lies just before its record.
			if p.loc <= damage.end && damage.loc < p.end || r.feed.Spoilt(p.loc) {
				doubted = append(doubted, []span{p.span})
			}
		}
	}
	r.suspects = r.suspects[count:]
	r.mu.Unlock()
	for _, s := range common(doubted, 1) {
		if err := r.walk(s, reading{outline: true}, func(history.Block) error { return nil }); err != nil && protocol.CodeOf(err) != protocol.CodePruned {
			return err
		}
	}
	return nil
}

// lose makes a hole.
func (r *Reports) lose(s span) {
	if s.From >= s.To {
		return
	}
	r.mu.Lock()
	r.held, r.damaged, r.lost = subtract(r.held, s), add(r.damaged, s), true
	r.mu.Unlock()
	r.onLoss(s)
}

// Top returns the last final block in the log, and whether the survey has got that far.
func (r *Reports) Top() (height uint64, current bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.top, r.current
}

// missing returns the holes that are worth filling, once the survey is current.
func (r *Reports) missing() []span {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.current {
		return nil
	}
	return without(add(r.mending(), span{From: min(r.wantedFrom(), r.top+1), To: r.top + 1}), r.held)
}

// mending returns the damaged blocks that are still holes, and that retention has not passed. The caller holds mu.
func (r *Reports) mending() []span {
	if len(r.damaged) > 0 {
		r.damaged = without(subtract(r.damaged, span{To: r.feed.Floor().Height}), r.held)
	}
	return r.damaged
}

// Lacks returns why the first block in [from, to] that is not held is not, or nil if all are.
func (r *Reports) Lacks(from, to uint64) error {
	_, err := r.lacks(from, to)
	return err
}

// lacks also returns the blocks around that one that are lacking for the same reason.
func (r *Reports) lacks(from, to uint64) (span, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	holes := without([]span{{From: from, To: min(to, math.MaxUint64-1) + 1}}, r.held)
	switch {
	case len(holes) == 0 && from <= r.top:
		return span{}, nil
	case !r.current:
		return span{}, protocol.Errorf(protocol.CodeBehind, "this operator is still finding out which reports it holds")
	case len(holes) > 0:
		from = holes[0].From
	}
	if from > r.top {
		return span{From: r.top + 1, To: math.MaxUint64}, protocol.Errorf(protocol.CodeNotFound, "block %d is not final here yet: the last is %d", from, r.top)
	}
	around := func(s span) bool { return s.From <= from && from < s.To }
	leftOut := without([]span{{To: max(r.floor, r.wantedFrom())}}, r.mending())
	absent, deleted := without([]span{{To: r.top + 1}}, r.held), Union(slices.Concat(r.forgone, leftOut))
	if pruned := intersect(absent, deleted); slices.ContainsFunc(pruned, around) {
		s := pruned[slices.IndexFunc(pruned, around)]
		return s, protocol.Errorf(protocol.CodePruned, "the reports of blocks %d to %d were pruned, here or by this operator's peers", max(s.From, 1), s.To-1)
	}
	absent = without(absent, deleted)
	return absent[slices.IndexFunc(absent, around)],
		protocol.Errorf(protocol.CodeNotHeld, "this operator lacks the reports of blocks %d to %d", from, min(holes[0].To-1, r.top))
}

func (r *Reports) forgo(holes []span) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.forgone = holes
	for _, hole := range holes {
		if hole.From <= r.floor && r.floor < hole.To {
			r.floor, r.lost = hole.To, true
		}
	}
}
