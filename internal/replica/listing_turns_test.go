package replica

import (
	"slices"
	"sync/atomic"
	"testing"

	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// The desk cannot tell a second copy from a new call once the first one's mark has been lifted.
func TestASecondCopyOfAFrameBringsNoLaterCallForward(t *testing.T) {
	for _, streams := range []int{1, 2} {
		b := newBench(t).ready()
		order, cancel := signedItem(t, b.Genesis, 2), signedItem(t, b.Genesis, 3)
		var source *pool.Source
		hold := func(item pool.Item, waiting []bool) {
			b.read(Frame{Source: source, Items: []pool.Item{item}, Refused: []bool{true}, Checked: true,
				Waiting: waiting, Accounts: 1, Recalled: new(atomic.Bool)})
		}
		for range streams {
			source = new(pool.Source)
			hold(order, nil)
		}
		hold(cancel, []bool{true})
		hold(order, nil)
		b.hear(1, pool.Bodies, pool.Draft(order))
		if got := b.listed(); !slices.Equal(got, []protocol.Ref{order.Ref}) {
			t.Errorf("on stream %d the lane lists %v", streams, got)
		}
	}
}

// A forwarded frame pays for its own bodies, and no more.
func TestWhatGoesAheadOfAForwardedFrameBringsNoBodies(t *testing.T) {
	b := newBench(t).ready()
	source, items := new(pool.Source), []pool.Item{signedItem(t, b.Genesis, 2), signedItem(t, b.Genesis, 3), signedItem(t, b.Genesis, 4)}
	for _, item := range items {
		b.read(Frame{Source: source, Items: []pool.Item{item}, Refused: []bool{true}, Checked: true,
			Waiting: []bool{true}, Accounts: 1, Recalled: new(atomic.Bool)})
	}
	b.read(Frame{Items: items[2:], Forward: true})
	var forms []pool.Form
	for _, e := range b.listing.own.writer.Restart() {
		forms = append(forms, e.Run.Form)
	}
	if !slices.Equal(forms, []pool.Form{pool.Stubs, pool.Stubs, pool.Bodies}) {
		t.Errorf("the lane mentions its entries in the forms %v", forms)
	}
}
