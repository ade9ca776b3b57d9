package ledger

import (
	"sort"

	"tidewater/protocol"
)

const (
	// Clients ask about an ID just after it can no longer be ordered, which is
	// when it falls below a final checkpoint's oldest. So the Sealer keeps such
	// IDs for afterlife longer, and answers without the disk. Clients ask for no
	// longer than that, so a backlog of questions does not make each one dearer.
	afterlife = 5 * CheckpointInterval
	// maxWindows is how many final checkpoints' windows the Sealer keeps: those of a day and a half, in 1 MiB.
	maxWindows = 1 << 16
)

// reach says which IDs a Sealer's table is sure to have. It is under the Sealer's mutex.
type reach struct {
	// The table has each ID that expires from since on, and has a position below numbered.
	since    protocol.Stamp
	numbered uint64
	windows  []Bound
}

// Bound says that no ID which expires from Oldest on has a position below From.
type Bound struct {
	Oldest protocol.Stamp
	From   uint64
}

// BoundOf holds for good if the checkpoint is final.
func BoundOf(c *Checkpoint) Bound { return Bound{c.oldest, c.Window} }

func reachOf(c *Checkpoint) reach {
	return reach{since: c.oldest, numbered: c.Size, windows: []Bound{BoundOf(c)}}
}

// pass notes a final checkpoint, and returns the expiry below which the table may forget.
func (r *reach) pass(final *Checkpoint) protocol.Stamp {
	r.windows = append(r.windows[max(len(r.windows)+1-maxWindows, 0):], BoundOf(final))
	r.since = max(r.since, final.oldest-afterlife)
	return r.since
}

// Seek returns an ID's position, if the Sealer remembers one. Otherwise it
// returns a position below which the ID surely has none. That is size if the ID
// is not in the first size positions. It is lower if the Sealer has forgotten
// such IDs, or has yet to seal those positions again. Seek is safe from any
// goroutine.
func (s *Sealer) Seek(id protocol.ID, size uint64) (position uint64, placed bool) {
	place, expiry := placeOf((*[32]byte)(&id)), id.UnitExpiry()
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if seat, found := s.ids.get(&place); found {
		return seat / 2, true
	}
	if expiry >= s.reach.since && s.reach.numbered >= size {
		return size, false
	}
	windows := s.reach.windows
	if later := sort.Search(len(windows), func(i int) bool { return windows[i].Oldest > expiry }); later > 0 {
		return min(windows[later-1].From, size), false
	}
	return 0, false
}
