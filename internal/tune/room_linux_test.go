package tune

import (
	"testing"
	"time"
)

const mib = 1 << 20

func TestTheHeapGetsRoomOnlyWhenBusyAndNeverThrashes(t *testing.T) {
	for _, c := range []struct{ live, most, goal uint64 }{
		{50, 3400, 100}, {400, 3400, 1600}, {900, 3400, 3400}, {3000, 3400, 4500}, {250, 100, 375}, {900, 500, 1350}, {3000, 12288, 12000},
	} {
		r := room{most: c.most * mib}
		r.look(c.live*mib, 0)
		r.touched = r.wanted
		if goal := r.goal() / mib; goal != c.goal {
			t.Errorf("with %d MiB live and room for %d, the goal is %d, not %d", c.live, c.most, goal, c.goal)
		}
	}
}

func TestGarbageGetsOnlyMemoryThatHasBeenTouched(t *testing.T) {
	r := room{most: 3400 * mib}
	r.look(400*mib, 0)
	for touched, want := range map[uint64]uint64{0: 600, 900: 800, 3600: 1600} {
		r.touched = touched * mib
		if goal := r.goal() / mib; goal != want {
			t.Errorf("with %d MiB touched the goal is %d, not %d", touched, goal, want)
		}
	}
}

func TestTouchingMemoryTakesOnlyWhatTradingLeaves(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		share       float64
		cores       int
		spent, want time.Duration
	}{{1, 1, 0, 5 * ms / 2}, {0.25, 1, 0, 25 * ms}, {0.75, 1, 25 * ms, 25 * ms}, {0.5, 8, 0, 50 * ms}, {1, 8, 20 * ms, 20 * ms}} {
		if got := timeToTouch(tradingShare(c.share, c.spent, roomTick, c.cores), c.cores); got != c.want {
			t.Errorf("%+v: it may take %v of a tick", c, got)
		}
	}
}

func TestOneSlowTouchEarnsAFullCoreNoMoreOfThem(t *testing.T) {
	if got := timeToTouch(tradingShare(1, 2*roomTick, 40*roomTick, 1), 1); got != roomTick/20 {
		t.Errorf("it may take %v of a tick", got)
	}
}

func TestWhatClientsLeaveUnreadDoesNotMakeTheHeapBusy(t *testing.T) {
	var r room
	for _, c := range []struct {
		live, unread uint64
		busy         bool
	}{{50, 0, false}, {50, 256, false}, {250, 150, false}, {250, 0, false}, {60, 0, false}, {250, 10, true}} {
		r.look(c.live*mib, c.unread*mib)
		if r.busy != c.busy {
			t.Errorf("wrong at %+v", c)
		}
	}
}

func TestAFloodOfOtherFramesThanTransactionsDoesNotMakeTheHeapBusy(t *testing.T) {
	r := room{most: 3400 * mib, quiet: true}
	r.look(400*mib, 0)
	if r.wanted != 0 || r.goal() != 800*mib {
		t.Errorf("it takes %d MiB, for a goal of %d", r.wanted/mib, r.goal()/mib)
	}
}

func TestSpareRoomCostsNoMoreThanHalfOfWhatCollectionsDo(t *testing.T) {
	// A collection takes 200 ms. A GiB takes 0.05 s to touch on one host, and 5 s on another.
	for step, want := range map[time.Duration]uint64{100 * time.Microsecond: 2676, 10 * time.Millisecond: 696} {
		r := room{most: 3400 * mib}
		r.look(400*mib, 0)
		for r.earn(200 * time.Millisecond); r.mayTouch(); {
			r.touch(step)
		}
		if r.touched != want*mib {
			t.Errorf("at %v a step it touched %d MiB, not %d", step, r.touched/mib, want)
		}
	}
}

func TestACalmOperatorTakesABurstsRoomAhead(t *testing.T) {
	r := room{most: 12288 * mib, calm: true}
	for r.look(400*mib, 0); r.mayTouch(); {
		r.touch(10 * time.Millisecond)
	}
	if r.look(1000*mib, 0); r.goal()/mib < 3300 || r.touched/mib > 3900 {
		t.Errorf("a burst finds %d MiB touched, and a goal of %d", r.touched/mib, r.goal()/mib)
	}
}

func TestACalmOperatorUnderLoadTakesTheRoomThatItsMemoryAllows(t *testing.T) {
	r := room{most: 6144 * mib, calm: true}
	for r.look(1600*mib, 0); r.mayTouch(); {
		r.touch(10 * time.Millisecond)
	}
	if r.look(2800*mib, 0); r.goal() != r.most {
		t.Errorf("a burst finds a goal of %d MiB", r.goal()/mib)
	}
}
