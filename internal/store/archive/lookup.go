package archive

import (
	"errors"
	"slices"

	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// Lookup returns the entry that has an ID, with its body. If the ID is absent
// but could lie in a hole or in the pruned past, the error says that and not
// CodeNotFound.
func (a *Archive) Lookup(id protocol.ID) (*protocol.Proven, error) {
	return steadily(a, func() (*protocol.Proven, error) { return a.lookup(id, func() error { return a.unknown(id) }) })
}

// LookupFrom is Lookup for a caller that knows the ID to have no position below from, and must be sure.
// Lookup passes over a hole that seems too old for the ID. Here any hole from that position on rules out CodeNotFound.
func (a *Archive) LookupFrom(id protocol.ID, from uint64) (*protocol.Proven, error) {
	unknown := func() error {
		if holes := a.held.holes(Range{from, a.Size()}); len(holes) > 0 {
			return a.absent(holes[0].From)
		}
		return nil
	}
	return steadily(a, func() (*protocol.Proven, error) { return a.lookup(id, unknown) })
}

// lookup calls unknown, under mu, for any reason why no table might have the ID though the feed does.
func (a *Archive) lookup(id protocol.ID, unknown func() error) (*protocol.Proven, error) {
	a.mu.Lock()
	positions := a.open.positions(a.open.keys.find(keyOf(&id, a.open.seed)))
	if d := a.draft; d != nil {
		positions = append(positions, d.open.positions(d.open.keys.find(keyOf(&id, d.open.seed)))...)
	}
	// An ID starts with its expiry, which rules out nearly every table unread.
	expiry := id.UnitExpiry()
	tables, shelves, losses := a.tablesFor(expiry), a.shelves, a.held.losses
	earlier := unknown() // A hole may be filled after its index is searched.
	a.mu.Unlock()
	found, doubt := a.confirm(id, positions, nil)

	for _, s := range shelves {
		if found == nil && s.mayHold(expiry) {
			tables = append(tables, s.tables...)
		}
	}
	for _, t := range slices.Backward(tables) {
		if found != nil || !t.expiries.contain(expiry) || t.gone.Load() {
			continue
		}
		ordinals, err := searchIndex(a.log.ReadAt, t.indexLoc, t.entries, keyOf(&id, t.seed))
		if err != nil && !errors.Is(err, wal.ErrPruned) { // That counts as a loss, below.
			doubt = a.lose(t, everything, err)
		}
		found, doubt = a.confirm(id, t.positions(ordinals), doubt)
	}
	switch {
	case found != nil:
		return found, nil
	case doubt != nil:
		return nil, doubt
	case earlier != nil:
		return nil, earlier
	}
	a.mu.Lock()
	moved, err := a.held.losses != losses, unknown()
	a.mu.Unlock()
	switch {
	case err != nil:
		return nil, err
	case moved: // A table has gone meanwhile, and one that was searched before it may have its entries now.
		return a.lookup(id, unknown)
	}
	return nil, protocol.Errorf(protocol.CodeNotFound, "transaction %v has no final position here", id)
}

// Receipt returns the receipt of an ID, and fails as Lookup does.
func (a *Archive) Receipt(id protocol.ID) (*protocol.Receipt, error) {
	p, err := a.Lookup(id)
	if err != nil {
		return nil, err
	}
	return p.Receipt(0)
}

func (t *table) positions(ordinals []uint32) (positions []uint64) {
	for _, ordinal := range ordinals {
		if position, ok := t.position(ordinal); ok {
			positions = append(positions, position)
		}
	}
	return positions
}

// confirm reads the positions that an index suggested. If none has the ID, it
// returns the last error so far.
func (a *Archive) confirm(id protocol.ID, positions []uint64, doubt error) (*protocol.Proven, error) {
	for _, position := range positions {
		p, err := a.At(position)
		if err != nil {
			doubt = err
		} else if p.Entries[0].ID == id {
			return p, nil
		}
	}
	return nil, doubt
}

// dateLastHole bounds the times in the last hole, so that it casts no doubt on later IDs.
func (a *Archive) dateLastHole() {
	a.mu.Lock()
	holes, dated := a.held.holes(Range{To: a.Size()}), a.afterHole.Position
	a.mu.Unlock()
	if len(holes) == 0 || holes[len(holes)-1].To == dated {
		return
	}
	if p, err := a.At(holes[len(holes)-1].To); err == nil {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.afterHole = p.Entries[0]
	}
}

// Earliest returns a time that an ID's entry cannot precede. An entry expires at most
// MaxExpiry after its stamps, which may run a little ahead of its time.
func Earliest(g *protocol.Genesis, id protocol.ID) protocol.Stamp {
	return id.UnitExpiry() - g.Params.MaxExpiry - 2*protocol.Second
}

// MayBePruned reports whether an ID may lie in a part of the feed that this node does not keep.
func (a *Archive) MayBePruned(id protocol.ID) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	_, pruned := a.holesFor(id)
	return pruned
}

// unknown says why no table has an ID, if a hole may be the reason. The caller holds mu.
func (a *Archive) unknown(id protocol.ID) error {
	switch unfetched, pruned := a.holesFor(id); {
	case unfetched: // Trying again helps only then.
		return protocol.Errorf(protocol.CodeNotHeld, "transaction %v may be in a part of the feed that this node has not fetched yet", id)
	case pruned:
		return protocol.Errorf(protocol.CodePruned, "transaction %v may be in an old part of the feed that this node does not keep", id)
	}
	return nil
}

// holesFor reports in which kinds of hole an ID may lie. The caller holds mu.
func (a *Archive) holesFor(id protocol.ID) (unfetched, pruned bool) {
	earliest := Earliest(a.genesis, id)
	mayLieBelow := func(position uint64) bool {
		if a.afterHole.Position == position {
			return earliest <= a.afterHole.Time
		}
		if e, ok := a.held.find(position); ok {
			return earliest <= e.table.latest
		}
		return earliest <= a.Head().Result.Time
	}
	for _, hole := range slices.Backward(a.held.holes(Range{To: a.Size()})) {
		if !mayLieBelow(hole.To) || unfetched && pruned {
			break
		}
		if protocol.CodeOf(a.absent(hole.To-1)) == protocol.CodeNotHeld {
			unfetched, pruned = true, pruned || protocol.CodeOf(a.absent(hole.From)) == protocol.CodePruned
		} else {
			pruned = true
		}
	}
	return unfetched, pruned
}

// Find returns the position of an ID if this node's own disk has it, and says nothing of an absence.
func (a *Archive) Find(id protocol.ID) (position uint64, found bool) {
	p, err := a.lookup(id, func() error { return errUnknown })
	if err != nil {
		return 0, false
	}
	return p.Start(), true
}

var errUnknown = errors.New("the ID is in no index")
