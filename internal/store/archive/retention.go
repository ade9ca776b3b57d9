package archive

import (
	"cmp"
	"math"
	"slices"

	"tidewater/internal/store/wal"
)

// A disk with less than fullBytes free cannot wait for anything.
const fullBytes = 64 << 20

// need is the oldest that the replica needs.
type need struct {
	loc      wal.Loc
	position uint64
	// from is the log's end when it was set. Until that is durable, a restart
	// would still need the one before it.
	from wal.Loc
}

type needs struct{ durable, pending need }

// SetFloor tells retention what the replica needs for a restart: the log from
// loc on, bodies that it has not archived yet included, and the feed from
// position on. It takes effect once all that is in the log now is durable,
// except for the first, which must follow from the log as it was opened: a full disk can sync nothing.
// While a log has the replica's mark but no floor, nothing is pruned.
func (a *Archive) SetFloor(loc wal.Loc, position uint64) {
	a.writing.Lock()
	defer a.writing.Unlock()
	a.currentNeed()
	from := a.log.End()
	if a.need.pending.from == 0 {
		from = a.log.Synced()
	}
	a.need.pending = need{loc, position, from}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.needed = position
}

func (a *Archive) currentNeed() need {
	f := &a.need
	if f.pending.from == 0 && a.log.Mark(wal.OwnerReplica) == 0 {
		return need{loc: math.MaxUint64, position: math.MaxUint64}
	}
	if f.pending.from <= a.log.Synced() {
		f.durable = f.pending
	}
	return f.durable
}

// Maintain applies retention, if it is on, records what is left out, and keeps restarts
// quick. Call it about once a second. It may wait for the disk, but holds up no Append and no read.
func (a *Archive) Maintain() error {
	return a.maintain(func() error {
		_, err := a.retain(false)
		return err
	})
}

// MakeRoom is the Maintain of a start. It goes on while the disk is short of space. Call it
// before anything else writes: that would take the room which the reserve gives up.
func (a *Archive) MakeRoom() error { return a.maintain(a.makeRoom) }

func (a *Archive) makeRoom() error {
	for h := (hollower{Archive: a}); ; {
		more, err := a.retain(true)
		if err == nil && a.lacking > 0 {
			more, err = h.step()
		}
		if !more {
			return err
		}
		if free, err := a.log.Free(); (err != nil || free > maxUnreserved) && a.hollowed.Below <= a.log.First() {
			return nil
		}
	}
}

func (a *Archive) maintain(retain func() error) error {
	a.maintaining.Lock()
	defer a.maintaining.Unlock()
	lacked := a.lacking > 0
	err := retain()
	if a.lacking > 0 && !lacked {
		a.options.Logger.Error("retention has no room to copy what it must keep of the oldest file; free this much more on the disk", "bytes", a.lacking)
	}
	if err == nil {
		err = a.sealIfStalled()
	}
	if err == nil {
		err = a.takeInventory()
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

// reach returns the position from which the held positions, counted from the
// newest back, take room bytes, or 0. Holes count as empty until they are
// filled. The caller holds mu.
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

// Weigh returns about the bytes that the held positions in r take.
func (a *Archive) Weigh(r Range) (bytes uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, e := range a.held.tables[a.held.tables.after(r.From):] {
		if e.From >= r.To {
			break
		}
		bytes += e.table.weigh(Range{max(e.From, r.From), min(e.To, r.To)})
	}
	return bytes
}
