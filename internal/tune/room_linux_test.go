package tune

import (
	"testing"
	"time"
)

const mib = 1 << 20

func TestTheHeapGetsRoomOnlyWhenBusyAndNeverThrashes(t *testing.T) {
	for _, c := range []struct{ live, most, goal uint64 }{
		{50, 3400, 100}, {400, 3400, 2400}, {900, 3400, 2993}, {900, 8000, 5120}, {1600, 3400, 2993}, {3000, 3400, 4500}, {250, 100, 375}, {900, 500, 1350}, {2000, 12288, 6144},
	} {
		r := room{most: c.most * mib, stride: 1}
		r.look(c.live*mib, 0)
		r.touched = r.wanted()
		if goal := r.goal() / mib; goal != c.goal || r.needed() > r.wanted() || r.wanted() > r.most {
			t.Errorf("with %d MiB live and room for %d, the goal is %d, not %d, and %d are touched", c.live, c.most, goal, c.goal, r.touched/mib)
		}
	}
}

func TestGarbageGetsOnlyMemoryThatHasBeenTouched(t *testing.T) {
	r := room{most: 3400 * mib, stride: 1}
	r.look(400*mib, 0)
	for touched, want := range map[uint64]uint64{0: 600, 932: 800, 3600: 2400} {
		r.touched = touched * mib
		if goal := r.goal() / mib; goal != want {
			t.Errorf("with %d MiB touched the goal is %d, not %d", touched, goal, want)
		}
	}
}

func TestWhatTheHeapWillReachIsTouchedAtOnceAndMoreOnlyByIdleCores(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		touched, upTo uint64
		share         float64
		cores         int
		allowed       time.Duration
	}{{0, 707, 1, 8, 100 * ms}, {0, 707, 1, 1, 50 * ms}, {708, 2732, 0.25, 8, 100 * ms}, {708, 2732, 0.25, 1, 25 * ms / 2}, {708, 2732, 0.5, 8, 0}} {
		r := room{most: 3400 * mib}
		r.look(400*mib, 0)
		r.touched = c.touched * mib
		if upTo, allowed := r.toTouch(c.share, c.cores); upTo/mib != c.upTo || allowed != c.allowed {
			t.Errorf("%+v: it may take %v of a tick, up to %d MiB", c, allowed, upTo/mib)
		}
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
	if r.wanted() != extent(800*mib) || r.goal() != 800*mib {
		t.Errorf("it takes %d MiB, for a goal of %d", r.wanted()/mib, r.goal()/mib)
	}
}

func TestABurstFindsItsRoomTouched(t *testing.T) {
	r := room{most: 6144 * mib}
	r.look(1000*mib, 0)
	r.touched = r.wanted()
	if r.look(2800*mib, 0); r.touched < r.needed() || r.touched > 5800*mib {
		t.Errorf("a burst finds %d MiB touched, and needs %d", r.touched/mib, r.needed()/mib)
	}
}

func TestAnEagerHeapIsMadeReadyForABurstByIdleCores(t *testing.T) {
	for most, want := range map[uint64]uint64{3400: 3400, 5984: 5792, 48000: 6144} {
		r := room{most: most * mib, eager: true, quiet: true, stride: 1}
		r.look(50*mib, 0)
		r.touched = r.needed()
		upTo, allowed := r.toTouch(0, 8)
		if _, loaded := r.toTouch(0.5, 8); upTo/mib != want || allowed == 0 || loaded != 0 {
			t.Errorf("with room for %d MiB it touches %d, for %v when idle and %v under load", most, upTo/mib, allowed, loaded)
		}
		if r.touched = upTo; r.goal() != 100*mib {
			t.Errorf("a quiet heap's goal is %d MiB", r.goal()/mib)
		}
		if r.look(40*mib, 0); r.touched > extent(80*mib) {
			t.Error("it does not touch again what the runtime may have given back")
		}
	}
}
