package history

import (
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// Stubs are read in pages of pagePositions, of which cachedPages are kept.
const pagePositions, cachedPages = 1024, 64

// Stubs gives the stubs of a feed by position. Lanes list nearly in the feed's order, so it reads
// each body about once. It belongs to one goroutine.
type Stubs struct {
	// Read returns a first part of [from, to), verified and with its bodies.
	Read func(from, to uint64) (*protocol.Proven, error)
	// Find returns the position of an ID. Only Condense needs it, and names only positions in [From, To).
	Find     func(protocol.ID) (uint64, bool)
	From, To uint64

	streams bool // its reader keeps no block, so only one counts against MaxCopyBytes

	pages      [cachedPages]*stubPage
	positions  map[protocol.Ref]uint64
	namedBytes int // of the bodies that place has found
}

type stubPage struct {
	number  uint64
	items   [pagePositions]pool.Item
	times   [pagePositions]protocol.Stamp
	unnamed [pagePositions]int32 // a body's bytes, until place has found it
}

// page returns the cache's page for a position, in place of any other.
func (s *Stubs) page(position uint64) *stubPage {
	number := position / pagePositions
	slot := &s.pages[number%cachedPages]
	if *slot == nil {
		*slot = &stubPage{number: number}
	} else if old := *slot; old.number != number {
		for i := range old.items {
			if ref := &old.items[i].Ref; i == 0 || *ref != old.items[i-1].Ref { // a bundle's calls have one
				delete(s.positions, *ref)
			}
		}
		*old = stubPage{number: number}
	}
	return *slot
}

func (s *Stubs) at(position uint64) (pool.Item, protocol.Stamp, error) {
	page, i := s.page(position), position%pagePositions
	var err error
	// A hole or the end of the feed may lie in the page.
	for _, from := range []uint64{position - i, position} {
		if page.items[i].Ref == (protocol.Ref{}) {
			err = s.load(page, from)
		}
		if page.items[i].Ref != (protocol.Ref{}) {
			return page.items[i], page.times[i], nil
		}
	}
	return pool.Item{}, 0, err
}

// load reads from a position to the end of its page, or to what the page has already.
func (s *Stubs) load(page *stubPage, from uint64) error {
	to := from
	for to/pagePositions == page.number && page.items[to%pagePositions].Ref == (protocol.Ref{}) {
		to++
	}
	for from != to {
		p, err := s.Read(from, to)
		if err != nil {
			return err
		}
		var item pool.Item
		for i, e := range p.Entries {
			if bodies := p.Bodies(); !bodies.Continues(i) {
				if bundle := bodies.Call(i).Bundle; bundle != nil {
					item = pool.HeaderItem(bundle.Header())
				} else {
					item = (&pool.Tx{ID: e.ID, Ref: e.Ref, Body: bodies.Unit(i)}).Stub()
				}
				if page.unnamed[e.Position%pagePositions] = int32(len(bodies.Unit(i))); s.positions != nil {
					s.positions[item.Ref] = e.Position
				}
			}
			page.items[e.Position%pagePositions], page.times[e.Position%pagePositions] = item, e.Time
		}
		from = p.End()
	}
	return nil
}

// place returns a position that has a transaction's very stub, and a time from since on.
// Unless it is to search, it looks only at what it has read already.
func (s *Stubs) place(tx *pool.Tx, since protocol.Stamp, search bool) (uint64, bool) {
	if s == nil {
		return 0, false
	}
	if s.positions == nil {
		s.pages, s.positions = [cachedPages]*stubPage{}, map[protocol.Ref]uint64{}
	}
	if tx.Bare() || tx.Expiry() < since {
		return 0, false
	}
	position, found := s.positions[tx.Ref]
	if id := tx.ID; !found && search {
		if tx.IsBundle() {
			id = id.Call(0)
		}
		position, found = s.Find(id)
	}
	if !found || position < s.From || position >= s.To {
		return 0, false
	}
	item, time, err := s.at(position)
	if err != nil || item.Ref != tx.Ref || item.ID != tx.ID || time < since {
		return 0, false
	}
	bytes := &s.page(position).unnamed[position%pagePositions]
	s.namedBytes, *bytes = s.namedBytes+int(*bytes), 0
	return position, true
}
