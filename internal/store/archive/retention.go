package archive

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"tidewater/internal/store/wal"
)

const (
	// maxMovedBytes bounds what one call of Maintain writes again.
	maxMovedBytes = 64 << 20
	// moveBacklog is how much unsynced log makes that wait, as votes wait behind it.
	moveBacklog = 4 << 20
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
// position on. It takes effect once all that is in the log now is durable,
// except for the first, which must follow from the log as it was opened: a full disk can sync nothing.
// While a log has the replica's mark but no floor, nothing is pruned.
func (a *Archive) SetFloor(loc wal.Loc, position uint64) {
	a.writing.Lock()
	defer a.writing.Unlock()
	a.currentFloor()
	from := a.log.End()
	if a.floor.pending.from == 0 {
		from = a.log.Synced()
	}
	a.floor.pending = floor{loc, position, from}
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

// Maintain applies retention, if it is on, records what is left out, and keeps restarts
// quick. Call it about once a second. It may wait for the disk, but holds up no other call.
func (a *Archive) Maintain() error {
	a.maintaining.Lock()
	defer a.maintaining.Unlock()
	a.writing.Lock()
	a.sealIfOld()
	a.writing.Unlock()
	err := a.retain()
	a.dateLastHole()

	a.writing.Lock()
	defer a.writing.Unlock()
	a.mu.Lock()
	a.leaveOut(a.unwanted()...)
	unlogged := a.unlogged
	a.mu.Unlock()
	if unlogged {
		a.seal(0)
	}
	return err
}

// weigh raises due and spared. The caller holds mu.
func (a *Archive) weigh() {
	// The other half is left to reports and checkpoints. More is spared than is due, as a
	// copy may weigh a little less than its original, here or at a peer.
	if a.unweighed = 0; a.options.RetainBytes > 0 {
		half := uint64(a.options.RetainBytes) / 2
		a.due, a.spared = max(a.due, a.reach(half)), max(a.spared, a.reach(half+half/8))
	}
}

// reach returns where the held positions, from the newest back, come to so many bytes, or 0.
// A hole weighs nothing, so it is within reach until it is filled. The caller holds mu.
func (a *Archive) reach(room uint64) uint64 {
	for _, e := range slices.Backward(a.held.tables) {
		if bytes := e.table.weigh(e.Range); bytes < room {
			room -= bytes
			continue
		}
		for _, u := range slices.SortedFunc(slices.Values(e.table.runs), func(x, y run) int { return cmp.Compare(y.From, x.From) }) {
			if u = u.within(e.Range); u.bytes >= room && u.From < u.To {
				return u.From
			}
			room -= u.bytes
		}
	}
	return 0
}

// retain deletes the oldest files. Positions lie in them in the order in which they were
// made or fetched, so any that are still due are first written again at the log's end.
func (a *Archive) retain() error {
	for budget := min(maxMovedBytes, a.options.RetainBytes/2); budget > 0; {
		due, err := a.prune()
		if err != nil || len(due) == 0 {
			return err
		}
		free, err := a.log.Free()
		if err != nil {
			return err
		}
		var bytes uint64
		for _, e := range due {
			bytes += e.table.weigh(e.Range)
		}
		if uint64(free) < bytes+bytes/4 {
			return nil // Peers' disks fill at the same time, so no other copy can be counted on.
		}
		if budget, err = a.move(due, budget); err != nil {
			return fmt.Errorf("keep positions that are in a file due for deletion: %w", err)
		}
	}
	return nil
}

// prune deletes what it may, and returns the due positions that keep it from deleting the
// next file.
func (a *Archive) prune() (due []extent, err error) {
	a.writing.Lock()
	cut := a.chooseCut()
	a.mu.Lock()
	kept := slices.Clone(a.held.tables[a.held.tables.after(a.spared):])
	if len(kept) > 0 {
		kept[0].From = max(kept[0].From, a.spared)
	}
	a.mu.Unlock()
	allowed := cut
	for _, e := range kept {
		allowed = min(allowed, e.table.oldest)
	}
	// A closed log prunes nothing.
	if next, _ := a.log.Limit(allowed); allowed < cut && next <= cut {
		due = slices.DeleteFunc(kept, func(e extent) bool { return e.table.oldest >= next })
	}
	a.cut = max(a.cut, allowed)
	a.writing.Unlock()
	if allowed <= a.log.First() {
		return due, nil
	}
	err = a.log.Prune(allowed)
	a.writing.Lock()
	defer a.writing.Unlock()
	a.dropPruned()
	return due, err
}

// chooseCut returns the address below which nothing is worth keeping but the positions that are due.
func (a *Archive) chooseCut() wal.Loc {
	retain, end := wal.Loc(a.options.RetainBytes), a.log.End()
	if end-a.log.First() <= retain {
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
	return cut
}

// move writes positions again, durably and under the certificates that they have,
// until a budget of bytes is spent. It returns what is left of that.
func (a *Archive) move(due []extent, budget int64) (int64, error) {
	for _, e := range due {
		for e.From < e.To && budget > 0 {
			page, err := a.readPiece(e.Range)
			if undecided(err) {
				return 0, err
			} else if err != nil {
				budget -= FeedBytes // It has become a hole, and the next round passes over that.
				break
			}
			start, moved := a.log.End(), Range{e.From, e.From + uint64(len(page.Entries))}
			a.logBodies(page, 0, len(page.Entries))
			a.writing.Lock()
			// Small tables would cost more in catalogs than the positions weigh.
			a.store(page, []Range{moved}, maxTableEntries)
			a.sealIfOld()
			a.writing.Unlock()
			if e.From, budget = moved.To, budget-int64(a.log.End()-start); a.Backlog() > moveBacklog {
				if _, err := a.log.Sync(); err != nil {
					return 0, err
				}
			}
		}
	}
	_, err := a.log.Sync()
	return budget, err
}

// readPiece returns a first part of r that lies in one piece, without addresses.
func (a *Archive) readPiece(r Range) (*Page, error) {
	p, err := a.readDisk(r, budget{bytes: FeedBytes, bodies: true, single: true})
	if err != nil {
		return nil, err
	}
	span, err := p.Span()
	return &Page{Certificate: p.Certificate, Entries: p.Entries, Txs: p.Txs, Locs: make([]wal.Loc, len(p.Txs)), Span: span}, err
}

// dropPruned forgets the tables that lost part of their log. If retention took it, all
// older positions go too, as far as they are not due. If not, it is damage.
func (a *Archive) dropPruned() {
	first, meant := a.log.First(), a.log.PrunedBelow()
	a.accounted = min(first, meant)
	a.mu.Lock()
	defer a.mu.Unlock()
	var kept []*shelf
	for i, s := range a.shelves {
		for _, t := range s.tables {
			if t.oldest >= first || t.gone.Swap(true) {
				continue
			}
			for _, u := range t.runs {
				for _, part := range a.held.forget(u.Range, t) {
					if t.oldest < meant {
						a.first = max(a.first, part.To)
						a.leaveOut(part)
					} else {
						a.damaged.set(part, anyTable)
					}
				}
			}
		}
		if i == len(a.shelves)-1 || slices.ContainsFunc(s.tables, func(t *table) bool { return !t.gone.Load() }) {
			kept = append(kept, s)
		}
	}
	a.shelves, a.first = kept, min(a.first, a.due, a.needed)
	a.held.forgetBelow(a.first)
}
