package order

import (
	"slices"
	"testing"

	"tidewater/protocol"
)

func TestANameOutlivesItsSlot(t *testing.T) {
	o := New(Params{Lanes: 5})
	first := o.Name(o.Add(protocol.Ref{1}))
	o.Drop(first.Slot())
	for range bandSlots - 1 {
		o.Drop(o.Add(protocol.Ref{2}))
	}
	second := o.Name(o.Add(protocol.Ref{2}))
	if first.Slot() != second.Slot() || o.Holds(first) || !o.Holds(second) || o.Holds(NoName) || o.Holds(PastName) {
		t.Fatalf("names %x and %x: held %t and %t", first, second, o.Holds(first), o.Holds(second))
	}
}

func TestALateLaneCutsAnEntryOnlyWhereItPartsTheMembers(t *testing.T) {
	o := New(defaults(9))
	for lane := range 3 {
		for tx := range 40 {
			if lane == 0 {
				o.Add(refOf(tx))
			}
			o.Report(lane, Slot(tx), Stamp(10+tx))
		}
	}
	frontiers := slices.Repeat([]Stamp{100}, 9)
	o.Advance(frontiers, nil)
	for tx := range 40 {
		o.Report(3, Slot(tx), Stamp(200+tx+tx/30))
	}
	if o.Advance(frontiers, nil); o.index.live != 2 || o.entries[0].length != 30 {
		t.Errorf("there are %d entries, and the first has %d members", o.index.live, o.entries[0].length)
	}
}

func TestAnEntryThatIsListedOneByOneStillWaitsForEachPredecessor(t *testing.T) {
	o := New(defaults(5))
	var names []Name
	for tx, at := range []Stamp{1, 2, 10, 11, 12} { // two entries
		s := o.Add(refOf(tx))
		o.Report(0, s, at)
		names = append(names, o.Name(s))
	}
	second := func(after Name) []Listing {
		return []Listing{{At: 20, Name: names[2]}, {At: 21, Name: names[3], After: after}, {At: 22, Name: names[4], After: names[3]}}
	}
	first := []Listing{{At: 1, Name: names[0]}, {At: 2, Name: names[1]}}
	if o.ReportAll(1, append(first, second(names[1])...), 0) != 5 || o.Listers(names[4].Slot()) != 2 {
		t.Error("a lane that has the predecessor is out of turn")
	}
	for lane, after := range map[int]Name{2: names[1], 3: names[4]} {
		o := restored(t, o)
		if o.ReportAll(lane, second(after), 0) != 1 || o.Reported(lane, names[3].Slot()) {
			t.Errorf("lane %d lists a transaction ahead of its predecessor", lane)
		}
	}
}

func restored(t *testing.T, o *Order) *Order {
	t.Helper()
	snapshot, _ := o.Freeze().AppendSnapshot(nil)
	o, err := Restore(o.params, snapshot, nil)
	if err != nil {
		t.Fatal(err)
	}
	return o
}
