package archive

import (
	"errors"
	"slices"

	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// Inspect is told that the records from one address of the log up to another are
// damaged. It reads all that depends on them, so that what is spoilt becomes a
// hole and what still verifies is kept. An error means that it should be called again.
func (a *Archive) Inspect(from, to wal.Loc) error {
	a.replaceCatalogs(from, to)
	within := func(loc wal.Loc, length uint32) bool { return from < loc+wal.Loc(length) && loc < to }
	var tables []*table
	if v := a.volumeAt(from); v != nil {
		if err := a.inspectVolume(v); err != nil {
			return err
		}
		tables = slices.DeleteFunc(slices.Clone(v.tables), func(t *table) bool { return t.gone.Load() })
	}
	a.mu.Lock()
	for _, s := range a.shelves {
		for _, t := range s.tables {
			if t.oldest < to && t.indexLoc >= from && !t.gone.Load() {
				tables = append(tables, t)
			}
		}
	}
	sealed := len(tables)
	if a.open.oldest < to && from < wal.FirstVolume {
		tables = append(tables, a.open)
	}
	a.mu.Unlock()
	for i, t := range tables {
		var err error
		if i < sealed && (within(t.directoryLoc, 1) || within(t.indexLoc, 1)) {
			err = a.verifyTable(t)
		}
		if err == nil {
			err = a.inspectPieces(t, within)
		}
		if undecided(err) {
			return err
		}
	}
	return nil
}

func (a *Archive) inspectPieces(t *table, within func(wal.Loc, uint32) bool) error {
	d, err := a.directoryOf(t)
	if err != nil {
		return err
	}
	for _, ref := range d.pieces {
		a.mu.Lock()
		parts := a.held.of(t, ref.Range)
		a.mu.Unlock()
		if len(parts) == 0 {
			continue
		}
		p, err := readRecord(a.log, ref.loc, wal.KindPiece, decodePiece)
		if err == nil && !slices.ContainsFunc(p.slots, func(s slot) bool { return within(s.loc, s.length) }) {
			continue
		}
		for _, part := range parts {
			if err := a.verifyPositions(part); err != nil {
				return err
			}
		}
	}
	return nil
}

// undecided reports whether a read failed without showing that its data is bad or gone.
func undecided(err error) bool {
	return err != nil && !errors.As(err, new(*protocol.Error)) || errors.Is(err, protocol.ErrUnknownCommittee)
}

// verifyTable reads a sealed table's own records, and drops the table if one is damaged.
func (a *Archive) verifyTable(t *table) error {
	for _, loc := range []wal.Loc{t.directoryLoc, t.indexLoc} {
		if _, err := a.log.Read(loc); err != nil {
			return a.lose(t, everything, err)
		}
	}
	return nil
}

// verifyPositions reads from the disk what is held of r.
func (a *Archive) verifyPositions(r Range) error {
	for r.From < r.To {
		p, err := a.readDisk(r, budget{bytes: FeedBytes})
		if err == nil {
			r.From = p.End()
		} else if undecided(err) {
			return err
		} else if holes := a.Holes(r); len(holes) > 0 && holes[0].From == r.From {
			r.From = holes[0].To
		} else {
			r.From++ // It has been fetched again already, or is being pruned.
		}
	}
	return nil
}

// Damaged returns, in order, the holes that damage has made and that are still open.
// The log does not record them, so give them to Recheck after a restart.
func (a *Archive) Damaged() (holes []Range) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, e := range a.damaged {
		holes = append(holes, a.held.holes(Range{max(e.From, a.first), e.To})...)
	}
	a.damaged = a.damaged[:0]
	for _, hole := range holes {
		a.damaged = append(a.damaged, extent{hole, anyTable})
	}
	return holes
}

// Recheck reads what is held of r, and the indexes that find it, and makes holes of what is damaged.
func (a *Archive) Recheck(r Range) error {
	var sealed []*table
	a.mu.Lock()
	for _, e := range a.held.tables[a.held.tables.after(r.From):] {
		if e.From < r.To && e.table.directory == nil && !slices.Contains(sealed, e.table) {
			sealed = append(sealed, e.table)
		}
	}
	a.mu.Unlock()
	for _, t := range sealed {
		if err := a.verifyTable(t); undecided(err) {
			return err
		}
	}
	return a.verifyPositions(r)
}
