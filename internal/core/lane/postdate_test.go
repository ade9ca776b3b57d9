package lane

import (
	"testing"

	"tidewater/protocol"
)

func TestAPostdatedLaneKeepsItsOrderAndNearlyItsGaps(t *testing.T) {
	const gap = 8 * protocol.Millisecond
	w := newWorld(t)
	writer := w.writers[1]
	writer.Postdate(start)
	last := writer.Seal(start, nothing).Frontier
	if last != start+MaxPostdate {
		t.Fatalf("the frontier is %v ahead", (last - start).Duration())
	}
	at := start + gap
	for ; at < start+2*easing*MaxPostdate; at += gap {
		writer.List(w.run(1), at)
		s := writer.Seal(at, nothing)
		stamp := s.Entries.List()[0].Stamp
		if stamp < at || stamp-last < gap-gap/easing || stamp-last > gap || s.Frontier != stamp {
			t.Fatalf("what came at %d has the stamp %d, after %d, under the frontier %d", at, stamp, last, s.Frontier)
		}
		last = stamp
	}
	if last != at-gap {
		t.Errorf("it ends %v ahead", (last - at + gap).Duration())
	}
}

// A mark says that all that came before it is listed, so it must wait for the doors.
func TestAPostdatedFrontierPassesNoMark(t *testing.T) {
	writer := newWorld(t).writers[1]
	writer.Postdate(start)
	writer.Mark(Marks{Seen: start - 1}, start+10)
	if early, due := writer.Seal(start+9, nothing), writer.Seal(start+10, nothing); early.Marks.Seen != 0 || due.Marks.Seen != start-1 {
		t.Errorf("the marks are %d and %d", early.Marks.Seen, due.Marks.Seen)
	}
}

func TestARestartPostdatesNothingTwice(t *testing.T) {
	w := newWorld(t)
	writer := w.writers[1]
	writer.Postdate(start)
	writer.List(w.run(1), start)
	old := writer.Seal(start, nothing)
	writer.Relist([]*Segment{old}, start-protocol.Second, 0, func(e Entry) { writer.List(e.Run, e.Stamp) })
	if got, want := writer.Seal(start+1, nothing).Entries.List()[0].Stamp, old.Entries.List()[0].Stamp; got != want {
		t.Errorf("the stamp moved by %v", (got - want).Duration())
	}
}

func TestAShortMachineIsAskedLast(t *testing.T) {
	w := newWorld(t)
	w.writers[1].Postdate(start)
	if w.round(nothing, all...); w.lanes.Nearest()[3] != 1 {
		t.Errorf("peers are asked in the order %v", w.lanes.Nearest())
	}
}
