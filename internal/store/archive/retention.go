package archive

import (
	"cmp"
	"fmt"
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
func (a *Archive) Maintain() error { return a.maintain(a.retain) }

// MakeRoom is the Maintain of a start. It goes on pruning while the disk is short of space. Call it
// before anything else writes: that would take the room which the reserve gives up.
func (a *Archive) MakeRoom() error { return a.maintain(a.makeRoom) }

func (a *Archive) maintain(retain func() (done bool, err error)) error {
	a.maintaining.Lock()
	defer a.maintaining.Unlock()
	lacked := a.lacking > 0
	done, err := retain()
	if a.lacking > 0 && !lacked {
		a.options.Logger.Error("retention has no room to move what it must keep of the oldest files; free this much more on the disk", "bytes", a.lacking)
	}
	if done && a.options.Reserve {
		err = a.keepReserve()
	}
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
	// The other half is left to reports and checkpoints.
	if a.unweighed = 0; a.options.RetainBytes > 0 {
		a.due, a.spared = max(a.due, a.reach(uint64(a.options.RetainBytes)/2)), max(a.spared, a.sparedBy(a.options.RetainBytes))
	}
}

// sparedBy returns the position from which a retained size deletes none. More is spared than is due,
// as a copy may weigh a little less than its original, here or at a peer. The caller holds mu.
func (a *Archive) sparedBy(retain int64) uint64 {
	half := uint64(retain) / 2
	return a.reach(half + half/8)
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

// retain deletes the oldest files. Positions and reports lie in them in the order in which they
// were made or fetched, so any that are still due are first written again at the log's end.
// It reports whether nothing is left to move.
func (a *Archive) retain() (done bool, err error) {
	a.writing.Lock()
	a.sealIfOld()
	a.writing.Unlock()
	if a.lacking = 0; a.options.RetainBytes <= 0 {
		return true, nil
	}
	for stop := a.log.End() + wal.Loc(min(maxMovedBytes, a.options.RetainBytes/2)); a.log.End() < stop; {
		due, err := a.prune()
		if err != nil || len(due) == 0 {
			return err == nil, err
		}
		if i := slices.IndexFunc(due, func(c Claim) bool { return c.Move == nil }); i >= 0 {
			// A full disk cannot wait.
			if free, err := a.log.Free(); err != nil || due[i].Settle == nil || free > maxMovedBytes {
				return false, err
			} else if err := due[i].Settle(); err != nil {
				return false, err
			}
			continue
		}
		if ok, err := a.hasRoom(roomFor(due)); !ok {
			return false, err // Peers' disks fill at the same time, so no other copy can be counted on.
		}
		end := a.log.End()
		if err := a.move(due, stop); err != nil {
			return false, fmt.Errorf("keep what is in a file due for deletion: %w", err)
		} else if a.log.End() == end {
			break
		}
	}
	return false, nil
}

// prune deletes what it may, and returns the claims that keep it from deleting the next file.
func (a *Archive) prune() (due []Claim, err error) {
	a.writing.Lock()
	cut := a.chooseCut()
	a.writing.Unlock()
	// A closed log prunes nothing.
	if next, _ := a.log.Limit(a.log.First()); next == 0 || next > cut {
		return nil, nil
	}
	claims, err := a.options.Claims(a.options.RetainBytes, cut)
	if err != nil {
		return nil, err
	}
	a.writing.Lock()
	cut = min(cut, a.chooseCut())
	a.mu.Lock()
	claims = append(claims, a.claims(a.spared, cut)...)
	a.mu.Unlock()
	allowed := cut
	for _, c := range claims {
		allowed = min(allowed, c.Oldest)
	}
	if next, _ := a.log.Limit(allowed); next <= cut {
		due = slices.DeleteFunc(claims, func(c Claim) bool { return c.Oldest >= next })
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
	target := max(end-min(end, retain), a.anticipated)
	if target <= a.log.First() {
		return 0
	}
	floor := a.currentFloor()
	cut := min(target, floor.loc, a.open.oldest, a.resume)
	a.mu.Lock()
	claimed := floor.position >= a.spared
	a.mu.Unlock()
	for _, s := range a.shelves {
		for _, t := range s.tables {
			// A full disk cannot wait for the log to grow or the floor to rise, and what is claimed moves before its table goes.
			pressed := t.oldest < a.anticipated
			// A table goes whole. One that was sealed under a larger setting is too long to wait for.
			recent := !pressed && t.directoryLoc >= target && t.oldest+a.tableSpan+a.tableSpan/4 >= target
			needed := t.top > floor.position && (!pressed || !claimed)
			if !t.gone.Load() && (recent || needed) {
				cut = min(cut, t.oldest)
			}
		}
	}
	return cut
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
