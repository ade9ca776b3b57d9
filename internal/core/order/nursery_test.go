package order

import (
	"fmt"
	"slices"
	"testing"

	"tidewater/protocol"
)

// checkNursery finds what would leave a blocker out of the index only if some entry happened to have it.
func (o *Order) checkNursery() error {
	o.catchUp()
	v, owed := &o.nursery, 0
	for s := range Slot(len(o.refs)) {
		b, bit := o.bandOf(s), bitOf(s)
		pending, waiting, entered := b.pending&bit != 0, b.waiting&bit != 0, b.entered&bit != 0
		if oneIf(waiting)+oneIf(entered) != oneIf(pending && o.Listers(s) > o.f) {
			return fmt.Errorf("a slot with %d listers is pending, waiting and entered: %t, %t, %t", o.Listers(s), pending, waiting, entered)
		}
		if owed += oneIf(b.owed&bit != 0); !pending {
			continue
		}
		stamps := o.Stamps(s, nil)
		if low := nthLowest(stamps, o.f+1); waiting && v.wake[s/fan] > o.index.code(low) {
			return fmt.Errorf("the nursery hides a transaction that ripens at %d", low)
		}
		if !entered {
			continue
		}
		e := &o.entries[o.entryOf(s)]
		want := slices.Clone(o.peek(o.entryOf(s)))
		if shift(want, Stamp(s-e.head)); !slices.Equal(stamps, want) {
			return fmt.Errorf("a transaction has the stamps %v, and by its entry %v", stamps, want)
		}
		owed += oneIf(s == e.head && o.isOwed(e))
	}
	if owed != o.owed {
		return fmt.Errorf("%d are owed, and %d counted", owed, o.owed)
	}
	return nil
}

func TestAnEntryIsIndexedOnceItCouldBlockWhatIsReady(t *testing.T) {
	o := New(defaults(5))
	s := o.Add(protocol.Ref{1})
	o.Report(0, s, 30*ms)
	o.Report(1, s, 40*ms)
	if o.Advance([]Stamp{50 * ms, 50 * ms, 9 * ms, 9 * ms, 9 * ms}, nil); o.index.live != 0 {
		t.Error("it is indexed while the watermark is below all its stamps")
	}
	o.Report(2, s, 10*ms)
	if o.Advance([]Stamp{50 * ms, 50 * ms, 30*ms - 1, 30*ms - 1, 9 * ms}, nil); o.index.live != 0 || o.Survey().Oldest != 40*ms {
		t.Errorf("with one stamp under the watermark, %d are indexed and the oldest key is %d", o.index.live, o.Survey().Oldest)
	}
	if o.Advance([]Stamp{50 * ms, 50 * ms, 30 * ms, 30 * ms, 9 * ms}, nil); o.index.live != 1 {
		t.Error("it is not indexed, though a late report has brought its second stamp down to the watermark")
	}
}
