package archive

import (
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/store/wal"
)

func (a *Archive) recover() error {
	catalogs, err := a.followCatalogs()
	if errors.Is(err, wal.ErrDamaged) {
		a.options.OnDamage(err)
	}
	if errors.Is(err, wal.ErrDamaged) || err == nil && len(catalogs) == 0 {
		catalogs, err = a.searchCatalogs()
	}
	if err == nil {
		a.restore(catalogs)
		err = a.scan(a.resume, wal.KindPiece, wal.KindNote, a.replay)
	}
	if err == nil {
		err = a.loadVolumes()
	}
	if err == nil {
		err = a.recallPruning()
	}
	if err != nil {
		return fmt.Errorf("open the archive: %w", err)
	}
	if first := a.log.First(); a.log.PrunedBelow() < first {
		a.options.OnDamage(damagef("the log's files from address %d up to %d are missing, and retention did not delete them", a.log.PrunedBelow(), first))
	}
	// Some of what was left out is back, from peers or because more is retained now.
	for _, e := range a.held.merged {
		a.leftOut.set(e.Range, nil)
	}
	if err := a.checkInventory(); err != nil {
		return fmt.Errorf("read the inventory: %w", err)
	} else if !a.upgrading {
		return nil
	}
	if err := a.upgrade(); err != nil {
		return fmt.Errorf("upgrade the archive: %w", err)
	}
	a.weigh()
	return nil
}

// followCatalogs returns each shelf's last catalog, oldest first.
func (a *Archive) followCatalogs() (catalogs []*catalog, err error) {
	for loc := a.log.Mark(wal.OwnerArchive); loc >= a.log.First(); {
		c, err := readRecord(a.log, loc, wal.KindCatalog, decodeCatalog)
		if err != nil {
			return nil, err
		}
		if c.shelf.previous >= loc {
			return nil, damagef("the catalog at log address %d points forward", loc)
		}
		c.shelf.loc, loc = loc, c.shelf.previous
		catalogs = append(catalogs, c)
	}
	slices.Reverse(catalogs)
	return catalogs, nil
}

// searchCatalogs scans the whole log, which is short unless a catalog is
// damaged. Each catalog repeats the one before, so little is lost with it.
func (a *Archive) searchCatalogs() (catalogs []*catalog, err error) {
	err = a.scan(0, wal.KindCatalog, wal.KindCatalog, func(record wal.Record) func() error {
		c, err := decodeRecord(record, wal.KindCatalog, decodeCatalog)
		return func() error {
			if err == nil {
				c.shelf.loc = record.Loc
				catalogs = slices.DeleteFunc(catalogs, func(old *catalog) bool { return old.shelf.number >= c.shelf.number })
				catalogs = append(catalogs, c)
			}
			return err
		}
	})
	return catalogs, err
}

func (a *Archive) restore(catalogs []*catalog) {
	a.resume = a.log.First()
	if len(catalogs) == 0 {
		return
	}
	newest := catalogs[len(catalogs)-1]
	a.resume, a.nextHeight, a.first, a.accounted = max(a.resume, newest.resume), newest.nextHeight, newest.first, newest.accounted
	a.upgrading = newest.version != catalogVersion
	a.head.Store(newest.head)
	for _, r := range newest.leftOut {
		a.leftOut.set(r, anyTable)
	}
	for _, c := range catalogs {
		a.shelves = append(a.shelves, c.shelf)
		for _, t := range c.shelf.tables {
			if t.directoryLoc < min(a.accounted, a.log.First()) {
				t.gone.Store(true)
				continue
			}
			for _, u := range t.runs {
				a.held.add(u.Range, t)
			}
		}
	}
	if oldest := catalogs[0]; oldest.shelf.previous != 0 && a.accounted <= oldest.shelf.previous && oldest.shelf.previous < a.log.PrunedBelow() {
		a.first = max(a.first, oldest.earlier)
		a.leaveOut(Range{To: oldest.earlier})
	}
}

// scan visits some kinds of record as wal.Log.ScanAhead does, reporting damage and
// going on past it.
func (a *Archive) scan(from wal.Loc, lowest, highest wal.Kind, prepare func(wal.Record) func() error) error {
	for {
		err := a.log.ScanAhead(from, lowest, highest, func(record wal.Record) func() error {
			visit := prepare(record)
			return func() error {
				err := visit()
				if errors.Is(err, wal.ErrDamaged) {
					a.options.OnDamage(err)
				} else if !errors.Is(err, wal.ErrPruned) {
					return err
				}
				return nil
			}
		})
		damage, ok := errors.AsType[*wal.DamageError](err)
		if !ok {
			return err
		}
		a.options.OnDamage(err)
		from = damage.Resume
	}
}

// replay reads one record, and returns what puts it back into the open table.
func (a *Archive) replay(record wal.Record) func() error {
	if record.Kind == wal.KindNote {
		return func() error {
			n, err := decodeRecord(record, wal.KindNote, decodeNote)
			if err == nil {
				a.sealIfFull(0, maxTableEntries, record.Loc)
				a.indexNote(record.Loc, *n)
			}
			return err
		}
	}
	put := a.readBack(record, func(Range) bool { return true })
	return func() error {
		return put(func(entries int) { a.sealIfFull(entries, a.options.TableEntries, record.Loc) })
	}
}

// readBack reads a piece if it is wanted, and returns what indexes it, having made room.
func (a *Archive) readBack(record wal.Record, wanted func(Range) bool) func(makeRoom func(entries int)) error {
	piece, err := decodeRecord(record, wal.KindPiece, decodePiece)
	if err != nil || !wanted(piece.Range) {
		return func(func(int)) error { return err }
	}
	// The IDs come from the bodies. A damaged one would be indexed under a wrong
	// key, so the tree is checked now. The signatures wait for a reader.
	p, err := a.rebuild([]part{{Range: piece.Range, piece: piece}}, nil)
	if err == nil {
		if _, err = p.Span(); err != nil {
			err = damagef("positions %d to %d: %w", piece.From, piece.To-1, err)
		}
	}
	return func(makeRoom func(int)) error {
		if a.advance(piece.certificate); err != nil {
			return err
		}
		oldest := record.Loc
		for _, s := range piece.slots {
			oldest = min(oldest, s.loc)
		}
		makeRoom(len(p.Entries))
		a.index(record.Loc, len(record.Data), p.Entries, *p.Bodies(), oldest)
		return nil
	}
}
