package order

import (
	"slices"
	"testing"

	"tidewater/protocol"
)

// surveyOf plays one block in which each lane lists the given transactions a millisecond apart.
func surveyOf(o *Order, txs int, lanes [][]int, frontier Stamp) Survey {
	slots := make([]Slot, txs)
	for tx := range slots {
		slots[tx] = o.Add(protocol.Ref{byte(tx >> 8), byte(tx)})
	}
	for lane, listed := range lanes {
		for place, tx := range listed {
			o.Report(lane, slots[tx], o.frontiers[lane]+Stamp(place+1)*ms)
		}
	}
	o.Advance(slices.Repeat([]Stamp{frontier}, len(lanes)), nil)
	return o.Survey()
}

func TestSurveyCountsDissent(t *testing.T) {
	o := New(defaults(5))
	got := surveyOf(o, 4, [][]int{{0, 1, 2, 3}, {0, 1, 2, 3}, {0, 1, 3, 2}, {0, 1, 3, 2}, {1}}, 1000*ms)
	want := []Agreement{{3, 0, 0}, {3, 0, 0}, {3, 1, 0}, {3, 1, 0}, {2, 1, 1}}
	if !slices.Equal(got.Lanes, want) || got.Pending != 0 || got.Oldest != Missing {
		t.Errorf("got %+v, want lanes %v and nothing pending", got, want)
	}
	if got := surveyOf(o, 1, slices.Repeat([][]int{{0}}, 5), 2000*ms); len(got.Lanes) != 0 {
		t.Errorf("a pair was made across two blocks: %+v", got)
	}
}

func TestSurveyOfALargeBlockIsASample(t *testing.T) {
	forward := make([]int, 5000)
	for tx := range forward {
		forward[tx] = tx
	}
	backward := slices.Clone(forward)
	slices.Reverse(backward)
	got := surveyOf(New(defaults(5)), len(forward), [][]int{forward, forward, forward, forward, backward}, 6000*ms).Lanes
	pairs := got[0].Pairs
	if pairs < surveyPairs/2 || pairs > surveyPairs+1 || got[0].Dissents != 0 || got[4] != (Agreement{pairs, pairs, pairs}) {
		t.Errorf("got %+v, want about %d pairs with the last lane against them all", got, surveyPairs)
	}
}

func TestSurveyFindsTheOldestKey(t *testing.T) {
	o := New(defaults(5))
	lonely, held := o.Add(protocol.Ref{1}), o.Add(protocol.Ref{2})
	o.Report(0, lonely, 1*ms)
	for lane := range 3 {
		o.Report(lane, held, Stamp(10+lane)*ms)
	}
	o.Advance([]Stamp{20 * ms, 20 * ms, 20 * ms, 0, 0}, nil)
	if got := o.Survey(); got.Pending != 2 || got.Oldest != 12*ms {
		t.Errorf("got %+v, want 2 pending and the key at 12 ms", got)
	}
}
