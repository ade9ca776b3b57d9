package archive

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sync/atomic"

	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

const (
	ordinalBits     = 18
	maxTableEntries = 1 << ordinalBits
	// maxTableItems bounds a directory's pieces, and its notes.
	maxTableItems = 4096
	// fullPieces is where a table is sealed. A start hashes all that the open one holds, while receipts
	// may be waiting, so that is kept to ten seconds of blocks at the default tick.
	fullPieces = 512
	// tableRuns is how finely a table's span of the log is weighed.
	tableRuns = 16
)

// bounds sums up some entries.
type bounds struct {
	top                  uint64 // The position after the highest.
	minExpiry, maxExpiry protocol.Stamp
}

func (b *bounds) include(other bounds) {
	if b.top == 0 {
		*b = other
	} else if other.top != 0 {
		*b = bounds{max(b.top, other.top), min(b.minExpiry, other.minExpiry), max(b.maxExpiry, other.maxExpiry)}
	}
}

func (b bounds) mayHold(expiry protocol.Stamp) bool {
	return b.top != 0 && b.minExpiry <= expiry && expiry <= b.maxExpiry
}

// period is the expiries from first to last, both included.
type period struct{ first, last protocol.Stamp }

// periods cover a table's expiries, in order. One would not do: during backfill
// a table holds new entries and far older ones, and every lookup of an ID from
// between the two would have to read it.
type periods []period

const maxPeriods = 4

// add covers p too, closing the narrowest gap if there would be too many.
func (s periods) add(p period) periods {
	at, _ := slices.BinarySearchFunc(s, p, func(a, b period) int { return cmp.Compare(a.first, b.first) })
	s = slices.Insert(s, at, p)
	for len(s) > 1 {
		gap := func(i int) protocol.Stamp { return s[i+1].first - s[i].last }
		narrowest := 0
		for i := range len(s) - 1 {
			if gap(i) < gap(narrowest) {
				narrowest = i
			}
		}
		if gap(narrowest) > 0 && len(s) <= maxPeriods {
			break
		}
		s[narrowest].last = max(s[narrowest].last, s[narrowest+1].last)
		s = slices.Delete(s, narrowest+1, narrowest+2)
	}
	return s
}

func (s periods) contain(expiry protocol.Stamp) bool {
	return slices.ContainsFunc(s, func(p period) bool { return p.first <= expiry && expiry <= p.last })
}

// table indexes the pieces and notes of one stretch of the log. The open table
// is in memory and guarded by Archive.mu. A sealed one keeps only this summary
// there, and changes no more.
type table struct {
	bounds
	latest      protocol.Stamp // The highest time of an entry.
	oldest      wal.Loc        // The lowest address that it depends on.
	firstHeight uint64         // Of its notes; noHeight if it has none.
	seed        uint64
	entries     uint32
	expiries    periods
	runs        []run // In the order of the ordinals.

	directoryLoc, indexLoc wal.Loc
	gone                   atomic.Bool // Pruned or damaged.

	// These are nil once it is sealed.
	directory *directory
	keys      *keyChains
}

// run is adjoining positions of a table, and the log that their bodies, pieces and index take.
type run struct {
	Range
	bytes uint64
}

// within returns the part of a run that lies in r, with its share of the bytes.
func (u run) within(r Range) run {
	part := Range{max(u.From, r.From), min(u.To, r.To)}
	if part.From >= part.To {
		return run{}
	}
	return run{part, u.bytes * (part.To - part.From) / (u.To - u.From)}
}

// weigh returns the bytes of the table's positions in r.
func (t *table) weigh(r Range) (bytes uint64) {
	for _, u := range t.runs {
		bytes += u.within(r).bytes
	}
	return bytes
}

const noHeight = math.MaxUint64

func newTable(seed uint64) *table {
	return &table{oldest: math.MaxUint64, firstHeight: noHeight, seed: seed, directory: &directory{}, keys: &keyChains{}}
}

// directory lists a table's pieces and notes in the order of the log. An
// entry's ordinal counts through the pieces in that order.
type directory struct {
	pieces []pieceRef
	notes  []note
}

type pieceRef struct {
	Range
	loc wal.Loc
}

// note is where the replica logged the checkpoint of a height.
type note struct {
	height uint64
	loc    wal.Loc
}

// addPiece starts a new run where the last would pass runBytes.
func (t *table) addPiece(loc wal.Loc, entries []protocol.Entry, oldest wal.Loc, bytes, runBytes uint64) Range {
	last := &entries[len(entries)-1]
	r := Range{entries[0].Position, last.Position + 1}
	b := bounds{r.To, math.MaxInt64, 0}
	for i := range entries {
		id := &entries[i].ID
		expiry := id.UnitExpiry()
		b.minExpiry, b.maxExpiry = min(b.minExpiry, expiry), max(b.maxExpiry, expiry)
		t.keys.add(keyOf(id, t.seed))
	}
	t.include(b)
	t.expiries = t.expiries.add(period{b.minExpiry, b.maxExpiry})
	t.latest, t.oldest = max(t.latest, last.Time), min(t.oldest, oldest, loc)
	t.entries += uint32(len(entries))
	t.directory.pieces = append(t.directory.pieces, pieceRef{r, loc})
	if n := len(t.runs) - 1; n >= 0 && t.runs[n].To == r.From && t.runs[n].bytes+bytes <= runBytes {
		t.runs[n].To, t.runs[n].bytes = r.To, t.runs[n].bytes+bytes
	} else {
		t.runs = append(t.runs, run{r, bytes})
	}
	return r
}

// lacksRoom reports whether adding entries would take an open table past most,
// or the table has no room for another piece or note.
func (t *table) lacksRoom(entries, most int) bool {
	return int(t.entries)+entries > most || len(t.directory.pieces) >= fullPieces || len(t.directory.notes) >= maxTableItems
}

// appender is the log, or the draft of a volume.
type appender interface {
	Append(kind wal.Kind, parts ...[]byte) wal.Loc
}

// log writes an open table's directory and index, and returns the buffer.
func (t *table) log(out appender, buffer []byte) []byte {
	buffer = t.directory.append(buffer[:0])
	t.directoryLoc = out.Append(wal.KindDirectory, buffer)
	buffer = t.keys.appendIndex(buffer[:0])
	t.indexLoc = out.Append(wal.KindIndex, buffer)
	return buffer
}

func (t *table) addNote(n note, loc wal.Loc) {
	t.firstHeight, t.oldest = min(t.firstHeight, n.height), min(t.oldest, loc)
	t.directory.notes = append(t.directory.notes, n)
}

// position returns the position of the entry with an ordinal.
func (t *table) position(ordinal uint32) (uint64, bool) {
	rest := uint64(ordinal)
	for _, r := range t.runs {
		if rest < r.To-r.From {
			return r.From + rest, true
		}
		rest -= r.To - r.From
	}
	return 0, false
}

// find returns the newest piece that holds position: an older one was damaged.
func (d *directory) find(position uint64) (pieceRef, bool) {
	for _, p := range slices.Backward(d.pieces) {
		if p.From <= position && position < p.To {
			return p, true
		}
	}
	return pieceRef{}, false
}

func appendUint64s(b []byte, values ...uint64) []byte {
	for _, value := range values {
		b = binary.BigEndian.AppendUint64(b, value)
	}
	return b
}

func (n note) append(b []byte) []byte { return appendUint64s(b, n.height, uint64(n.loc)) }

func readNote(r *protocol.Reader) note { return note{r.Uint64(), wal.Loc(r.Uint64())} }

func (d *directory) append(b []byte) []byte {
	b = binary.BigEndian.AppendUint32(append(b, FormatVersion), uint32(len(d.pieces)))
	for _, p := range d.pieces {
		b = binary.BigEndian.AppendUint16(appendUint64s(b, uint64(p.loc), p.From), uint16(p.To-p.From))
	}
	b = binary.BigEndian.AppendUint32(b, uint32(len(d.notes)))
	for _, n := range d.notes {
		b = n.append(b)
	}
	return b
}

func decodeDirectory(b []byte) (*directory, error) {
	r := newRecordReader(b)
	d := &directory{pieces: make([]pieceRef, r.Count(18, maxTableItems))}
	for i := range d.pieces {
		loc, from := wal.Loc(r.Uint64()), r.Uint64()
		d.pieces[i] = pieceRef{Range{from, from + uint64(r.Uint16())}, loc}
	}
	d.notes = make([]note, r.Count(16, maxTableItems))
	for i := range d.notes {
		d.notes[i] = readNote(r)
	}
	return d, r.Finish()
}

// directoryOf returns a view of a table's directory that will not change.
func (a *Archive) directoryOf(t *table) (*directory, error) {
	a.mu.Lock()
	if t.directory != nil {
		view := *t.directory
		a.mu.Unlock()
		return &view, nil
	}
	a.mu.Unlock()
	d, err := a.directories.get(t.directoryLoc, func() (*directory, error) {
		return readRecord(a.log, t.directoryLoc, wal.KindDirectory, decodeDirectory)
	})
	if err != nil {
		return nil, a.lose(t, everything, err)
	}
	return d, nil
}
