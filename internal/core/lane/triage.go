package lane

import (
	"encoding/binary"
	"iter"
	"math/bits"

	"tidewater/internal/core/pool"
	"tidewater/internal/logaddr"
	"tidewater/protocol"
)

// Triage is what a link, or the writer, has learnt of a segment's runs, while it had each in its cache to hash it. Nearly all are
// routine (see pool.Look.Routine), and the pool's goroutine then never loads them. A nil Triage vouches for no entry.
type Triage struct {
	// Oldest is the lowest address of a routine run's record.
	Oldest      logaddr.Loc
	first, last pool.Seat // of the routine runs

	open    pool.Seat // a run with an earlier one must be held again
	need    pool.Need // of a routine run's record
	unsated []uint16  // the entries that the relay must see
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
	return appendVarint(appendUvarint(b, uint64(p.stamp-last.stamp)), int64(p.loc-last.loc))
}

func appendEachPlace(b []byte, places []place) []byte {
	for i, at := range places[1:] {
		b = at.appendAfter(b, places[i])
	}
	return b
}

const noSeat = ^pool.Seat(0)

func newTriage(need pool.Need, logged []byte) *Triage {
	return &Triage{Oldest: ^logaddr.Loc(0), first: noSeat, open: 1, need: need, logged: logged}
}

// take must be given all the entries in turn, up to sumSpan at once. from is the number of the first of these.
// It gives the routine ones their seats, and the others their runs' numbers.
func (t *Triage) take(from int, reports []Report, runs []*pool.Run) {
	var places [1 + sumSpan]place // from 1
	for i := 0; i < len(runs); i++ {
		count, unsated := t.seat(reports[i:], runs[i:], places[1:])
		for ; unsated != 0; unsated &= unsated - 1 {
			t.unsated = append(t.unsated, uint16(from+i+bits.TrailingZeros64(unsated)))
		}
		if count > 0 {
			t.extend(from+i, places[:1+count])
		}
		if i += count; i < len(runs) {
			reports[i].Number = runs[i].Number()
		}
	}
}

// seat takes entries for as long as their runs are routine, and returns their number.
// It sets a bit for each of them that is not sated, and for the next.
func (t *Triage) seat(reports []Report, runs []*pool.Run, places []place) (count int, unsated uint64) {
	last := t.last
	for reports, places = reports[:len(runs)], places[:len(runs)]; count < len(runs); count++ {
		look := runs[count].Look()
		if !look.Sated() {
			unsated |= 1 << (count & 63)
		}
		if !look.Routine(t.need) {
			break
		}
		loc, seat := look.Loc(), look.Seat()
		if seat < t.first || loc < t.Oldest { // which is rare, since a lane's first entries are among its oldest
			if seat < t.open {
				break
			}
			t.Oldest, t.first = min(t.Oldest, loc), min(t.first, seat)
		}
		last, reports[count].Number, places[count] = max(last, seat), uint64(seat), place{reports[count].Stamp, loc}
	}
	t.last = last
	return count, unsated
}

// extend adds routine entries from one on. Their places begin at places[1].
func (t *Triage) extend(entry int, places []place) {
	if last := len(t.spans) - 1; last >= 0 && t.spans[last].to == entry {
		places[0] = t.spans[last].last
	} else {
		places, t.spans = places[1:], append(t.spans, span{first: places[1], from: entry, to: entry + 1})
	}
	s := &t.spans[len(t.spans)-1]
	t.logged = appendPlaces(t.logged, places)
	s.last, s.to, s.end = places[len(places)-1], s.to+len(places)-1, len(t.logged)
}

// Stands reports whether the routine runs are still held, and logged at floor or above.
func (t *Triage) Stands(p *pool.Pool, floor logaddr.Loc) bool {
	return t != nil && t.Oldest >= floor && p.Open(t.first) && p.Open(t.last)
}

// Unsated returns entries that include all those whose runs were not pool.Look.Sated at the triage.
func (t *Triage) Unsated(all *Entries) []Entry {
	if t == nil {
		return all.List()
	}
	entries := make([]Entry, len(t.unsated))
	for i, entry := range t.unsated {
		entries[i] = all.At(int(entry))
	}
	return entries
}

// Unusual yields the entries that s's Triage does not vouch for, with their runs.
func (s *Segment) Unusual() iter.Seq2[int, *pool.Run] {
	return func(yield func(int, *pool.Run) bool) {
		for from, to := range s.gaps {
			for i := from; i < to; i++ {
				if !yield(i, s.Entries.Run(i)) {
					return
				}
			}
		}
	}
}

// Revive replaces the run of each Unusual entry as pool.Pool.Revive does, and returns their number. s must not be stored yet.
func (s *Segment) Revive(p *pool.Pool) (count int) {
	runs := s.Entries.runs
	for from, to := range s.gaps {
		pool.WarmRuns(runs[from:to], 0)
	}
	for i, run := range s.Unusual() {
		if revived := p.Revive(run); revived != run {
			run, runs[i] = revived, revived
		}
		if count++; s.ByID && run.Bare { // the own lane may list a run that an earlier release left bare
			p.Identify(run)
		}
	}
	return count
}

// gaps yields the bounds of the entries round the spans.
func (s *Segment) gaps(yield func(from, to int) bool) {
	next := 0
	for _, span := range s.Triage.routine() {
		if !yield(next, span.from) {
			return
		}
		next = span.to
	}
	yield(next, s.Entries.Len())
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
	b = binary.AppendUvarint(s.Append(b), uint64(s.Entries.Len()))
	var last place
	next, start := 0, 0
	appendUnusual := func(to int) {
		for i := next; i < to; i++ {
			at := place{s.Entries.reports[i].Stamp, s.Entries.Run(i).Loc()}
			b, last = at.appendAfter(b, last), at
		}
	}
	for _, span := range s.Triage.routine() {
		appendUnusual(span.from)
		b = append(span.first.appendAfter(b, last), s.Triage.logged[start:span.end]...)
		last, next, start = span.last, span.to, span.end
	}
	appendUnusual(s.Entries.Len())
	return b
}
