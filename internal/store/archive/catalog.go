package archive

import (
	"encoding/binary"
	"slices"

	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// shelfTables bounds a shelf. Start-up reads one record for each shelf, and a
// lookup by ID passes over whole shelves by their expiries.
const shelfTables = 128

// catalogVersion is that of catalogs. Those of FormatVersion are read too.
const catalogVersion = 2

// shelf is a run of sealed tables. It never changes.
type shelf struct {
	bounds
	number   uint64
	previous wal.Loc // The last catalog record of the shelf before; 0 for none.
	loc      wal.Loc // Its own last one.
	tables   []*table
}

// catalog is a KindCatalog record: the newest shelf, and all else that a
// restart needs besides the records from resume on.
type catalog struct {
	version    byte // As it was read.
	shelf      *shelf
	resume     wal.Loc
	nextHeight uint64
	// These are the Archive's fields of the same names.
	first     uint64
	accounted wal.Loc
	leftOut   []Range
	// earlier is the position after those of the shelves before, in case their records are pruned.
	earlier uint64
	head    *protocol.Certificate
}

func appendBounds(to []byte, b bounds) []byte {
	return appendUint64s(to, b.top, uint64(b.minExpiry), uint64(b.maxExpiry))
}

func readBounds(r *protocol.Reader) bounds {
	return bounds{r.Uint64(), protocol.Stamp(r.Uint64()), protocol.Stamp(r.Uint64())}
}

func (c *catalog) append(b []byte) []byte {
	b = appendUint64s(append(b, catalogVersion), c.shelf.number, uint64(c.shelf.previous), uint64(c.resume), c.nextHeight)
	b = appendUint64s(b, c.first, c.earlier, uint64(c.accounted))
	b = binary.BigEndian.AppendUint32(b, uint32(len(c.leftOut)))
	for _, r := range c.leftOut {
		b = appendUint64s(b, r.From, r.To)
	}
	b = binary.BigEndian.AppendUint32(b, uint32(len(c.shelf.tables)))
	for _, t := range c.shelf.tables {
		b = t.appendSummary(b)
	}
	if c.head != nil {
		b = c.head.Append(b)
	}
	return b
}

func (t *table) appendSummary(b []byte) []byte {
	b = appendUint64s(appendBounds(b, t.bounds), uint64(t.latest), uint64(t.oldest), t.firstHeight, t.seed, uint64(t.directoryLoc), uint64(t.indexLoc))
	b = binary.BigEndian.AppendUint32(b, uint32(len(t.expiries)))
	for _, p := range t.expiries {
		b = appendUint64s(b, uint64(p.first), uint64(p.last))
	}
	b = binary.BigEndian.AppendUint32(b, uint32(len(t.runs)))
	for _, u := range t.runs {
		b = appendUint64s(b, u.From, u.To, u.bytes)
	}
	return b
}

func decodeCatalog(b []byte) (*catalog, error) {
	r := protocol.NewReader(b)
	version := r.Uint8()
	if version != catalogVersion {
		r = newRecordReader(b)
	}
	s := &shelf{number: r.Uint64(), previous: wal.Loc(r.Uint64())}
	c := &catalog{version: version, shelf: s, resume: wal.Loc(r.Uint64()), nextHeight: r.Uint64()}
	if version == catalogVersion {
		c.first, c.earlier, c.accounted = r.Uint64(), r.Uint64(), wal.Loc(r.Uint64())
		c.leftOut = make([]Range, r.Count(16, maxLeftOut))
		for i := range c.leftOut {
			c.leftOut[i] = Range{r.Uint64(), r.Uint64()}
		}
	} else {
		c.first, c.earlier = readBounds(r).top, readBounds(r).top
		c.leftOut = []Range{{To: c.first}}
	}
	s.tables = make([]*table, r.Count(80, shelfTables))
	for i := range s.tables {
		s.tables[i] = readTable(r, version == catalogVersion)
		s.include(s.tables[i].bounds)
	}
	if r.Len() > 0 {
		c.head = r.Certificate()
	}
	return c, r.Finish()
}

// readTable shares out a table's whole stretch of the log if its runs were not weighed.
func readTable(r *protocol.Reader, weighed bool) *table {
	t := &table{
		bounds: readBounds(r), latest: protocol.Stamp(r.Uint64()), oldest: wal.Loc(r.Uint64()), firstHeight: r.Uint64(),
		seed: r.Uint64(), directoryLoc: wal.Loc(r.Uint64()), indexLoc: wal.Loc(r.Uint64()),
	}
	t.expiries = make(periods, r.Count(16, maxPeriods))
	for i := range t.expiries {
		t.expiries[i] = period{protocol.Stamp(r.Uint64()), protocol.Stamp(r.Uint64())}
	}
	t.runs = make([]run, r.Count(16, maxTableItems))
	for i := range t.runs {
		from, to := r.Uint64(), r.Uint64()
		if from >= to || to-from > uint64(maxTableEntries-t.entries) {
			r.Fail(errMalformed)
		}
		if t.runs[i].Range, t.entries = (Range{from, to}), t.entries+uint32(to-from); weighed {
			t.runs[i].bytes = r.Uint64()
		}
	}
	if !weighed && r.Err() == nil {
		for i, u := range t.runs {
			t.runs[i].bytes = uint64(t.indexLoc-t.oldest) * (u.To - u.From) / uint64(t.entries)
		}
	}
	return t
}

// sealIfFull seals the open table if it lacks room: see lacksRoom. resume is
// where the next table's records start, or 0 for the log's end.
func (a *Archive) sealIfFull(entries, most int, resume wal.Loc) {
	if a.open.lacksRoom(entries, most) {
		a.seal(resume)
	}
}

// sealIfOld keeps short the stretch of log that a restart has to scan.
func (a *Archive) sealIfOld() {
	if a.log.End()-a.resume > a.tableSpan {
		a.seal(0)
	}
}

// seal logs the open table and a catalog that lists it. Until the mark is
// durable, a restart ignores them and indexes the pieces again.
func (a *Archive) seal(resume wal.Loc) {
	t := a.open
	shelves, last := a.shelvesWithRoom()
	if len(t.directory.pieces)+len(t.directory.notes) > 0 {
		a.scratch = t.log(a.log, a.scratch)
		last.tables = append(slices.Clip(last.tables), t)
		last.include(t.bounds)
	}
	if resume == 0 {
		resume = a.log.End()
	}
	if a.logCatalog(shelves, resume); !a.upgrading {
		a.log.SetMark(wal.OwnerArchive, last.loc)
	}
	a.resume = resume

	next := newTable(a.seed)
	next.keys.links = t.keys.links[:0] // Readers use the chains only under mu.
	a.mu.Lock()
	defer a.mu.Unlock()
	t.directory, t.keys = nil, nil
	a.open, a.shelves = next, shelves
}

// logCatalog logs the last of some shelves, which no reader has seen, and sets its address.
func (a *Archive) logCatalog(shelves []*shelf, resume wal.Loc) {
	last := shelves[len(shelves)-1]
	a.mu.Lock()
	c := catalog{shelf: last, resume: resume, nextHeight: a.nextHeight, first: a.first, accounted: a.accounted, head: a.Head()}
	c.leftOut, a.unlogged = a.leftOut[:min(len(a.leftOut), maxLeftOut)].ranges(), false
	a.mu.Unlock()
	for _, s := range shelves[:len(shelves)-1] {
		c.earlier = max(c.earlier, s.top)
	}
	a.scratch = c.append(a.scratch[:0])
	last.loc = a.log.Append(wal.KindCatalog, a.scratch)
}

// replaceCatalogs logs again, from memory, the catalogs in a stretch of the log,
// and all that point to them. Only a restart reads them, and it would lose a table.
func (a *Archive) replaceCatalogs(from, to wal.Loc) {
	a.writing.Lock()
	defer a.writing.Unlock()
	first := slices.IndexFunc(a.shelves, func(s *shelf) bool { return from <= s.loc && s.loc < to })
	if first < 0 {
		return
	}
	shelves := slices.Clone(a.shelves)
	for i := first; i < len(shelves); i++ {
		s := *shelves[i]
		if shelves[i] = &s; i > first {
			s.previous = shelves[i-1].loc
		}
		// If a crash leaves this catalog the newest, the later shelves are indexed again.
		resume := a.resume
		if i < len(shelves)-1 {
			resume = s.tables[len(s.tables)-1].indexLoc
		}
		a.logCatalog(shelves[:i+1], resume)
	}
	a.log.SetMark(wal.OwnerArchive, shelves[len(shelves)-1].loc)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.shelves = shelves
}

// shelvesWithRoom returns a copy of the shelves whose last may be changed.
func (a *Archive) shelvesWithRoom() ([]*shelf, *shelf) {
	shelves, last := slices.Clone(a.shelves), &shelf{}
	if n := len(shelves); n > 0 && len(shelves[n-1].tables) < shelfTables {
		*last, shelves = *shelves[n-1], shelves[:n-1]
		last.tables = slices.DeleteFunc(slices.Clone(last.tables), func(t *table) bool { return t.oldest < a.accounted && t.gone.Load() })
	} else if n > 0 {
		last.number, last.previous = shelves[n-1].number+1, shelves[n-1].loc
	}
	return append(shelves, last), last
}
