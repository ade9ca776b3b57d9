package archive

import (
	"errors"
	"math"
	"slices"

	"tidewater/internal/store/wal"
)

// salvageBacklog is how much of what a salvage logs may wait for a sync.
const salvageBacklog = 4 << 20

var errBeyond = errors.New("the scan has passed its end")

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
	for _, shelf := range a.shelves {
		tables = append(tables, shelf.tables...)
	}
	tables = slices.DeleteFunc(tables, func(t *table) bool { return t.gone.Load() })
	s, resume, from := salvager{Archive: a}, a.resume, a.log.First()
	for _, t := range tables {
		if t.oldest > from {
			// Bodies lie before their pieces, so the table begins later than it reaches back.
			to := wal.Loc(math.MaxUint64)
			if d, err := a.directoryOf(t); undecided(err) {
				return err
			} else if err == nil && len(d.pieces) > 0 {
				to = d.pieces[0].loc
			}
			if err := s.search(from, min(to, t.directoryLoc)); err != nil {
				return err
			}
		}
		from = max(from, t.indexLoc)
	}
	err := s.search(from, resume)
	if err == nil && s.found {
		a.seal(0)
	}
	return err
}

// salvager gives what it finds tables of its own, since retention deletes a table whole.
type salvager struct {
	*Archive
	found bool
}

func (s *salvager) search(from, to wal.Loc) error {
	err := s.scan(from, wal.KindPiece, wal.KindPiece, func(record wal.Record) func() error {
		if record.Loc >= to {
			return func() error { return errBeyond }
		}
		put := s.readBack(record, func(r Range) bool { return len(s.Holes(Range{max(r.From, s.first), r.To})) > 0 })
		return func() error { return s.take(record.Loc, put) }
	})
	if errors.Is(err, errBeyond) {
		return nil
	}
	return err
}

// take indexes one piece. It also syncs the log, because nothing else does
// during a start. It puts that off while the disk is short of space, which
// retention frees next.
func (s *salvager) take(loc wal.Loc, put func(makeRoom func(entries int)) error) error {
	if backlog := s.Backlog(); backlog > salvageBacklog {
		free, err := s.log.Free()
		if err == nil && (free > maxUnreserved || backlog > wal.MaxBacklogBytes-fullBytes) {
			_, err = s.log.Sync()
		}
		if err != nil {
			return err
		}
	}
	return put(func(entries int) {
		if !s.found || loc > s.open.oldest+s.tableSpan && s.open.entries > 0 {
			s.seal(0)
		}
		s.found = true
		s.sealIfFull(entries, s.options.TableEntries, 0)
	})
}
