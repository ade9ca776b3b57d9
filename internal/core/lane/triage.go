package lane

import (
	"encoding/binary"
	"iter"
	"unsafe"

	"tidewater/internal/core/pool"
	"tidewater/internal/logaddr"
	"tidewater/protocol"
)

// Triage is what a link has learnt of a segment's runs, while it had each in its cache to hash it. Nearly all are
// routine (see pool.Run.Routine), and the pool's goroutine then never loads them. A nil Triage vouches for no entry.
type Triage struct {
	// Oldest is the lowest address of a routine run's record, and Generation the oldest that holds one.
	Oldest     logaddr.Loc
	Generation pool.Generation

	open    pool.Generation // a run of an older one must be held again
	unsated []uint16        // the entries that the relay must see
	spans   []span
	logged  []byte // each span's entries but its first, as the log has them
}

// span is routine entries in a row.
type span struct {
	first, last place
	from, to    int // in the entries
	end         int // in logged
}

// place is what the log has of an entry: its stamp, and the address of its run's record.
type place struct {
	stamp protocol.Stamp
	loc   logaddr.Loc
}

func (p place) appendAfter(b []byte, last place) []byte {
	return binary.AppendVarint(binary.AppendUvarint(b, uint64(p.stamp-last.stamp)), int64(p.loc-last.loc))
}

const noGeneration = ^pool.Generation(0)

func newTriage(entries int, open pool.Generation) *Triage {
	const usualBytes = 6
	return &Triage{Oldest: ^logaddr.Loc(0), Generation: noGeneration, open: open, logged: make([]byte, 0, usualBytes*entries)}
}

// take must be given all the entries in turn. from is the number of the first of these.
func (t *Triage) take(from int, entries []Entry) {
	logged := t.logged // to store a slice is slow while the collector runs
	for i := range entries {
		entry, e := from+i, &entries[i]
		if !e.Run.Sated() {
			t.unsated = append(t.unsated, uint16(entry))
		}
		loc, generation, routine := e.Run.Routine()
		if !routine || generation < t.open {
			continue
		}
		t.Oldest, t.Generation = min(t.Oldest, loc), min(t.Generation, generation)
		at := place{e.Stamp, loc}
		if last := len(t.spans) - 1; last >= 0 && t.spans[last].to == entry {
			s := &t.spans[last]
			logged = at.appendAfter(logged, s.last)
			s.last, s.to, s.end = at, entry+1, len(logged)
		} else {
			t.spans = append(t.spans, span{first: at, last: at, from: entry, to: entry + 1, end: len(logged)})
		}
	}
	t.logged = logged
}

// Stands reports whether the routine runs are still held, and logged at floor or above.
func (t *Triage) Stands(p *pool.Pool, floor logaddr.Loc) bool {
	return t != nil && t.Oldest >= floor && p.Open(t.Generation)
}

// Unsated returns entries that include all those whose runs were not pool.Run.Sated at the triage. They must not be changed.
func (t *Triage) Unsated(all []Entry) []Entry {
	if t == nil || 2*len(t.unsated) > len(all) {
		return all
	}
	entries := make([]Entry, len(t.unsated))
	for i, entry := range t.unsated {
		entries[i] = all[entry]
	}
	return entries
}

// Unusual yields the entries that s's Triage does not vouch for.
func (s *Segment) Unusual() iter.Seq2[int, *Entry] {
	return func(yield func(int, *Entry) bool) {
		for from, to := range s.gaps {
			for i := from; i < to; i++ {
				if !yield(i, &s.Entries[i]) {
					return
				}
			}
		}
	}
}

// WarmUnusual starts to load their runs.
func (s *Segment) WarmUnusual() {
	for from, to := range s.gaps {
		Warm(s.Entries[from:to])
	}
}

// Warm starts to load the runs of some entries.
func Warm(entries []Entry) { pool.WarmRuns(entries, unsafe.Offsetof(Entry{}.Run)) }

// gaps yields the bounds of the entries round the spans.
func (s *Segment) gaps(yield func(from, to int) bool) {
	next := 0
	for _, span := range s.Triage.routine() {
		if !yield(next, span.from) {
			return
		}
		next = span.to
	}
	yield(next, len(s.Entries))
}

func (t *Triage) routine() []span {
	if t == nil {
		return nil
	}
	return t.spans
}

// AppendLogged appends s as the log has it: its header and a count, then each entry's stamp and the
// address of its run's record, as differences. The runs of the Unusual entries must be logged by now.
func (s *Segment) AppendLogged(b []byte) []byte {
	b = binary.AppendUvarint(s.Append(b), uint64(len(s.Entries)))
	var last place
	next, start := 0, 0
	appendUnusual := func(to int) {
		for _, e := range s.Entries[next:to] {
			at := place{e.Stamp, e.Run.Loc()}
			b, last = at.appendAfter(b, last), at
		}
	}
	for _, span := range s.Triage.routine() {
		appendUnusual(span.from)
		b = append(span.first.appendAfter(b, last), s.Triage.logged[start:span.end]...)
		last, next, start = span.last, span.to, span.end
	}
	appendUnusual(len(s.Entries))
	return b
}
