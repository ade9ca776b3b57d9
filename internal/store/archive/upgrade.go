package archive

import (
	"errors"
	"math"
	"slices"

	"tidewater/internal/store/wal"
)

var errListed = errors.New("the rest is in a table")

// upgrade makes up for what catalogs of FormatVersion do not say, or say wrongly.
func (a *Archive) upgrade() error {
	if a.Size() == 0 || len(a.held.holes(Range{a.first, a.Size()})) > 0 {
		if err := a.salvage(); err != nil {
			return err
		}
	}
	a.log.SetMark(wal.OwnerArchive, a.shelves[len(a.shelves)-1].loc)
	a.upgrading, a.unlogged = false, true // The next start finds a catalog of today's version.
	return nil
}

// salvage indexes the pieces that fill holes and lie between the tables. Such a catalog
// may have been written after a failed read, and then lists none of what that hid.
func (a *Archive) salvage() error {
	var tables []*table
	for _, s := range a.shelves {
		tables = append(tables, s.tables...)
	}
	tables = slices.DeleteFunc(tables, func(t *table) bool { return t.gone.Load() })
	resume, from, sealed := a.resume, a.log.First(), false
	// What is salvaged gets tables of its own, since retention deletes a table whole.
	search := func(to wal.Loc) error {
		err := a.scan(from, wal.KindPiece, wal.KindPiece, func(record wal.Record) func() error {
			if record.Loc >= to {
				return func() error { return errListed }
			}
			put := a.readBack(record, func(r Range) bool { return len(a.Holes(Range{max(r.From, a.first), r.To})) > 0 })
			return func() error {
				if err := a.limitBacklog(); err != nil { // nothing else syncs during a start
					return err
				}
				return put(func(entries int) {
					if !sealed || record.Loc > a.open.oldest+a.tableSpan && a.open.entries > 0 {
						a.seal(0)
					}
					sealed = true
					a.sealIfFull(entries, a.options.TableEntries, 0)
				})
			}
		})
		if errors.Is(err, errListed) {
			return nil
		}
		return err
	}
	for _, t := range tables {
		if t.oldest > from {
			// Bodies lie before their pieces, so the table begins later than it reaches back.
			to := wal.Loc(math.MaxUint64)
			if d, err := a.directoryOf(t); undecided(err) {
				return err
			} else if err == nil && len(d.pieces) > 0 {
				to = d.pieces[0].loc
			}
			if err := search(min(to, t.directoryLoc)); err != nil {
				return err
			}
		}
		from = max(from, t.indexLoc)
	}
	err := search(resume)
	if err == nil && sealed {
		a.seal(0)
	}
	return err
}
