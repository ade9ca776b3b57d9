package archive

import (
	"math"
	"slices"

	"tidewater/internal/store/wal"
)

// floor is the oldest that the replica needs.
type floor struct {
	loc      wal.Loc
	position uint64
	// from is the log's end when it was set. Until that is durable, a restart
	// would still need the floor before it.
	from wal.Loc
}

type floors struct{ durable, pending floor }

// SetFloor tells retention what the replica needs for a restart: the log from
// loc on, bodies that it has not archived yet included, and the feed from
// position on. It takes effect once all that is in the log now is durable.
// While a log has the replica's mark but no floor, nothing is pruned.
func (a *Archive) SetFloor(loc wal.Loc, position uint64) {
	a.writing.Lock()
	defer a.writing.Unlock()
	a.currentFloor()
	a.floor.pending = floor{loc, position, a.log.End()}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.needed = position
}

func (a *Archive) currentFloor() floor {
	f := &a.floor
	if f.pending.from == 0 && a.log.Mark(wal.OwnerReplica) == 0 {
		return floor{loc: math.MaxUint64, position: math.MaxUint64}
	}
	if f.pending.from <= a.log.Synced() {
		f.durable = f.pending
	}
	return f.durable
}

// Maintain applies retention, if it is on, and keeps restarts quick. Call it
// about once a second. It may wait for the disk, but holds up no other call.
// Pruning needs no free space.
func (a *Archive) Maintain() error {
	a.dateLastHole()
	a.writing.Lock()
	a.sealIfOld()
	cut := a.chooseCut()
	a.writing.Unlock()
	if cut <= a.log.First() {
		return nil
	}
	err := a.log.Prune(cut)
	a.writing.Lock()
	defer a.writing.Unlock()
	a.dropPruned()
	return err
}

// chooseCut returns the address below which no page worth keeping points.
func (a *Archive) chooseCut() wal.Loc {
	retain, end := wal.Loc(a.options.RetainBytes), a.log.End()
	if a.options.RetainBytes <= 0 || end-a.log.First() <= retain {
		return 0
	}
	target, floor := end-retain, a.currentFloor()
	cut := min(target, floor.loc, a.open.oldest, a.resume)
	for _, s := range a.shelves {
		for _, t := range s.tables {
			if !t.gone.Load() && (t.directoryLoc >= target || t.top > floor.position) {
				cut = min(cut, t.oldest)
			}
		}
	}
	a.cut = max(a.cut, cut)
	return cut
}

// dropPruned forgets the tables that lost part of their log.
func (a *Archive) dropPruned() {
	first := a.log.First()
	var kept []*shelf
	for i, s := range a.shelves {
		for _, t := range s.tables {
			if t.oldest < first && !t.gone.Swap(true) {
				a.mu.Lock()
				a.pruned.include(t.bounds)
				for _, r := range t.ranges {
					a.held.forget(r, t)
				}
				a.mu.Unlock()
			}
		}
		if i == len(a.shelves)-1 || slices.ContainsFunc(s.tables, func(t *table) bool { return !t.gone.Load() }) {
			kept = append(kept, s)
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.shelves = kept
}

// Missing returns, in order, the holes that are worth filling: all of them,
// unless retention is on. Then it leaves out what was pruned, and what lies so
// far back that fetching it would push out newer positions.
func (a *Archive) Missing() []Range {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.held.holes(Range{a.firstWanted(), a.Size()})
}

// firstWanted returns the position below which no hole is filled. The caller holds mu.
func (a *Archive) firstWanted() uint64 {
	first := max(a.pruned.top, a.options.From)
	if size := a.Size(); a.options.RetainBytes > 0 {
		// Half of the log is left to reports and checkpoints.
		room := uint64(a.options.RetainBytes) / 2 / max(a.meanBytes, 1)
		first = max(first, min(a.needed, size-min(room, size)))
	}
	return first
}
