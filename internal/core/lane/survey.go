package lane

import (
	"encoding/binary"
	"iter"
	"unsafe"

	"tidewater/internal/core/pool"
	"tidewater/internal/logaddr"
	"tidewater/protocol"
)

// Survey is what a link has learnt of a segment's runs, while it had each in its cache to hash it. Nearly all are
// routine (see pool.Run.Routine), and the pool's goroutine then never loads them. A nil Survey vouches for no entry.
type Survey struct {
	// Oldest is the lowest address of a routine run's record, and Generation the oldest that holds one.
	Oldest     logaddr.Loc
	Generation pool.Generation

	spans  []span
	logged []byte // each span's entries but its first, as the log has them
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

func newSurvey(entries int) *Survey {
	const usualBytes = 6
	return &Survey{Oldest: ^logaddr.Loc(0), Generation: noGeneration, logged: make([]byte, 0, usualBytes*entries)}
}

// take must be given each entry in turn.
func (v *Survey) take(entry int, e Entry) {
	loc, generation, routine := e.Run.Routine()
	if !routine {
		return
	}
	v.Oldest, v.Generation = min(v.Oldest, loc), min(v.Generation, generation)
	at := place{e.Stamp, loc}
	if last := len(v.spans) - 1; last >= 0 && v.spans[last].to == entry {
		s := &v.spans[last]
		v.logged = at.appendAfter(v.logged, s.last)
		s.last, s.to, s.end = at, entry+1, len(v.logged)
	} else {
		v.spans = append(v.spans, span{first: at, last: at, from: entry, to: entry + 1, end: len(v.logged)})
	}
}

// Stands reports whether the routine runs are still held, and logged at floor or above.
func (v *Survey) Stands(p *pool.Pool, floor logaddr.Loc) bool {
	return v != nil && v.Oldest >= floor && p.Open(v.Generation)
}

// Unusual yields the entries that s's Survey does not vouch for. It first starts to load all their runs.
func (s *Segment) Unusual() iter.Seq2[int, *Entry] {
	return func(yield func(int, *Entry) bool) {
		for from, to := range s.gaps {
			pool.WarmRuns(s.Entries[from:to], unsafe.Offsetof(Entry{}.Run))
		}
		for from, to := range s.gaps {
			for i := from; i < to; i++ {
				if !yield(i, &s.Entries[i]) {
					return
				}
			}
		}
	}
}

// gaps yields the bounds of the entries round the spans.
func (s *Segment) gaps(yield func(from, to int) bool) {
	next := 0
	for _, span := range s.Survey.routine() {
		if !yield(next, span.from) {
			return
		}
		next = span.to
	}
	yield(next, len(s.Entries))
}

func (v *Survey) routine() []span {
	if v == nil {
		return nil
	}
	return v.spans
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
	for _, span := range s.Survey.routine() {
		appendUnusual(span.from)
		b = append(span.first.appendAfter(b, last), s.Survey.logged[start:span.end]...)
		last, next, start = span.last, span.to, span.end
	}
	appendUnusual(len(s.Entries))
	return b
}
