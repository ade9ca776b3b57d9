package order

import (
	"testing"

	"tidewater/protocol"
)

func TestAListingMeansOnlyWhatWasChained(t *testing.T) {
	o := New(Params{Lanes: 5})
	a, b, c := o.Add(protocol.Ref{1}), o.Add(protocol.Ref{2}), o.Add(protocol.Ref{3})
	o.Report(0, a, 10)
	o.Report(0, c, 11)
	if o.Chained([]Name{o.Name(a), o.Name(b)}) || !o.Chained([]Name{o.Name(a), o.Name(c)}) {
		t.Fatal("the third follows the first, and the second does not")
	}
	if o.ReportAll(1, []Listing{{At: 20, Name: o.Name(a), Count: 2}}, 0) != 1 || !o.Reported(1, c) || o.Reported(1, b) {
		t.Fatal("a chain of two was not reported as one")
	}
	o.Report(2, c, 30)
	if o.ReportAll(3, []Listing{{At: 40, Name: o.Name(b), Count: 1}, {At: 50, Name: o.Name(a), Count: 2}}, 0) != 1 || o.Reported(3, a) {
		t.Fatal("a chain was reported after it was cut")
	}
}

func TestANameOutlivesItsSlot(t *testing.T) {
	o := New(Params{Lanes: 5})
	first := o.Name(o.Add(protocol.Ref{1}))
	o.Drop(first.Slot())
	second := o.Name(o.Add(protocol.Ref{2}))
	if first.Slot() != second.Slot() || o.Holds(first) || !o.Holds(second) {
		t.Fatalf("names %x and %x: held %t and %t", first, second, o.Holds(first), o.Holds(second))
	}
}

// The lane gate asks about each bundle's predecessor. That used to split the bundles that had travelled together.
func TestAskingWhatALaneHasReportedSplitsNoRun(t *testing.T) {
	o := New(Params{Lanes: 5})
	slots := []Slot{o.Add(protocol.Ref{1}), o.Add(protocol.Ref{2}), o.Add(protocol.Ref{3})}
	for lane := range 2 {
		for i, s := range slots {
			o.Report(lane, s, Stamp(10+i))
			for j, other := range slots {
				if o.Reported(lane, other) != (j <= i) {
					t.Errorf("lane %d has reported %d, and is wrong about number %d", lane, i+1, j+1)
				}
			}
		}
	}
	if !o.Chained([]Name{o.Name(slots[0]), o.Name(slots[1]), o.Name(slots[2])}) {
		t.Error("the run was split")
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
		return []Listing{{At: 20, Name: names[2], Count: 1}, {At: 21, Name: names[3], After: after, Count: 1}, {At: 22, Name: names[4], After: names[3], Count: 1}}
	}
	first := []Listing{{At: 1, Name: names[0], Count: 1}, {At: 2, Name: names[1], Count: 1}}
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
