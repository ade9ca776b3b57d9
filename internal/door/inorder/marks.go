package inorder

import (
	"slices"

	"tidewater/protocol"
)

// Refusal is the part of one frame that was refused.
type Refusal struct {
	// IDs are in the frame's order, and only lent. There is at least one.
	IDs      []protocol.ID
	Accounts Accounts
	// Lapses is the last of their expiries.
	Lapses protocol.Stamp
}

const (
	// These are the memory of a mark with its entries in the tables, and of each of its IDs.
	markBytes, idBytes = 200, 32
	// A queue remembers at most maxEarly IDs that were lifted out of order, at earlyBytes each.
	maxEarly, earlyBytes = 1 << 14, 56
)

// mark stands for a refused frame until each of its IDs has been lifted. IDs
// are nearly always lifted together and in the frame's order, so only the first
// remaining ID is kept in a table.
type mark struct {
	ids       []protocol.ID // that are left
	twin      *mark         // another that awaits the same ID
	number    uint64
	bytes     int
	accounts  Accounts
	lapses    protocol.Stamp
	outwaited bool
	expired   bool // MarkExpired made it
}

func (m *mark) stands() bool { return m != nil && len(m.ids) > 0 }

// idsAfter reports whether m has all of ids in that order, and how many IDs follow the last.
func (m *mark) idsAfter(ids []protocol.ID) (count int, found bool) {
	left := m.ids
	for i := range ids {
		at := slices.Index(left, ids[i])
		if at < 0 {
			return 0, false
		}
		left = left[at+1:]
	}
	return len(left), true
}

// marks finds one queue's marks by the IDs that lift them.
type marks struct {
	group    *Group
	stir     func()
	awaiting map[protocol.ID]*mark
	// early has the IDs that were lifted while no mark awaited them, each with the number of marks made by then.
	early    map[protocol.ID]uint64
	made     uint64
	bytes    int
	unbarred bool // an outwaited mark has been lifted
}

func (ms *marks) charge(bytes int) {
	ms.bytes += bytes
	ms.group.bytes += bytes
}

func (ms *marks) newMark(r Refusal) *mark {
	ms.made++
	m := &mark{ids: slices.Clone(r.IDs), number: ms.made, accounts: r.Accounts, lapses: r.Lapses}
	m.bytes = markBytes + idBytes*len(m.ids)
	ms.charge(m.bytes)
	ms.await(m)
	return m
}

func (ms *marks) await(m *mark) {
	if ms.awaiting == nil {
		ms.awaiting = map[protocol.ID]*mark{}
	}
	if ms.group.awaiting == nil {
		ms.group.awaiting = map[protocol.ID]*marks{}
	}
	first := m.ids[0]
	m.twin, ms.awaiting[first], ms.group.awaiting[first] = ms.awaiting[first], m, ms
}

// Marked reports whether any mark stands.
func (ms *marks) Marked() bool { return len(ms.awaiting) > 0 }

// Awaits reports whether id is the first that is left of some mark.
func (ms *marks) Awaits(id protocol.ID) bool { return ms.awaiting[id] != nil }

func (ms *marks) unawait(first protocol.ID) {
	delete(ms.awaiting, first)
	if ms.group.awaiting[first] == ms {
		delete(ms.group.awaiting, first)
	}
}

// Lift notes that nothing need wait for ids.
func (ms *marks) Lift(ids []protocol.ID) {
	used := 0 // the IDs before this one were some mark's
	for i := 0; i < len(ids) && len(ms.awaiting) > 0; i++ {
		id := ids[i]
		switch {
		case ms.awaiting[id] != nil:
			used = max(used, i+1+ms.lift(id, ids[i+1:]))
		case i >= used:
			ms.noteEarly(id)
		}
	}
}

// Lift does the same for whichever queues await ids.
func (g *Group) Lift(ids []protocol.ID) {
	for i := range ids {
		id := ids[i]
		if ms := g.awaiting[id]; ms != nil {
			ms.lift(id, ids[i+1:])
		}
	}
	if len(g.awaiting) == 0 {
		g.awaiting = nil // a map never shrinks
	}
}

// lift moves on the marks that await first, and returns the most that any of them had of the IDs that follow it.
func (ms *marks) lift(first protocol.ID, following []protocol.ID) (used int) {
	next := ms.awaiting[first]
	ms.unawait(first)
	for next != nil {
		m, count := next, 0
		next, m.twin = m.twin, nil
		for m.ids = m.ids[1:]; len(m.ids) > 0; m.ids = m.ids[1:] {
			if count < len(following) && following[count] == m.ids[0] {
				count++
			} else if ms.early[m.ids[0]] < m.number {
				break
			}
		}
		used = max(used, count)
		if m.stands() {
			ms.await(m)
		} else {
			ms.end(m)
		}
	}
	return used
}

func (ms *marks) end(m *mark) {
	m.ids, ms.unbarred = nil, ms.unbarred || m.outwaited
	ms.charge(-m.bytes)
	ms.stir()
}

// lapse ends the marks that lapse before a time.
func (ms *marks) lapse(clock protocol.Stamp) {
	for first := range ms.awaiting {
		ms.endAwaiting(first, func(m *mark) bool { return m.lapses < clock })
	}
}

// endAwaiting ends those that picks accepts, of the marks that await first.
func (ms *marks) endAwaiting(first protocol.ID, picks func(*mark) bool) {
	newest := ms.awaiting[first]
	for link := &newest; *link != nil; {
		if m := *link; picks(m) {
			*link = m.twin
			ms.end(m)
		} else {
			link = &m.twin
		}
	}
	ms.awaiting[first] = newest
	if newest == nil {
		ms.unawait(first)
	}
}

func (ms *marks) noteEarly(id protocol.ID) {
	before := len(ms.early)
	if before == maxEarly {
		return
	}
	if ms.early == nil {
		ms.early = map[protocol.ID]uint64{}
	}
	ms.early[id] = ms.made
	ms.charge((len(ms.early) - before) * earlyBytes)
}
