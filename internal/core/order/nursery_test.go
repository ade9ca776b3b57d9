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
	v := &o.nursery
	for id := range o.entries {
		e := &o.entries[id]
		if e.length == 0 || e.indexed() {
			continue
		}
		column, low := ^e.column, nthLowest(o.peek(entryID(id)), o.f+1)
		switch waiting := v.waiting[column/fan]>>(column%fan)&1 != 0; {
		case waiting != (low != Missing && !slices.Contains(o.fresh, entryID(id))):
			return fmt.Errorf("an entry with %d listings is waiting: %t", e.listings, waiting)
		case waiting && (v.entries[column] != entryID(id) || v.wake[column/fan] > o.index.code(low)):
			return fmt.Errorf("the nursery hides an entry that ripens at %d", low)
		}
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
