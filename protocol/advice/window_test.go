package advice

import (
	"testing"
	"time"
)

const (
	ms   = time.Millisecond
	step = 10 * ms
	peak = 200 // calls in a step
)

// weather is what a client meets in one step.
type weather struct {
	offered, capacity int
	trip              time.Duration // the wait with no queue
	busy              bool
}

// tally is what became of the calls of one second.
type tally struct {
	held, receipts int
	longest        time.Duration
}

// play runs a client with a window against a network that is one queue.
func play(seconds int, tick time.Duration, at func(now time.Duration) weather) []tally {
	type call struct{ sent, due time.Duration }
	var open []call // the first served of them have left the queue
	w, served, tallies := NewWindow(0, tick), 0, make([]tally, seconds)
	for now := time.Duration(0); now < time.Duration(seconds)*time.Second; now += step {
		sky, second := at(now), &tallies[now/time.Second]
		if sky.busy {
			w.Busy(now)
		}
		for range sky.offered {
			var oldest time.Duration
			if len(open) > 0 {
				oldest = now - open[0].sent
			}
			if w.Admit(now, len(open), oldest) {
				open = append(open, call{sent: now})
			} else {
				second.held++
			}
		}
		for end := min(served+sky.capacity, len(open)); served < end; served++ {
			open[served].due = now + sky.trip
		}
		for ; served > 0 && open[0].due <= now; open, served = open[1:], served-1 {
			wait, origin := now-open[0].sent, &tallies[open[0].sent/time.Second]
			w.Receipts(now, 1, wait)
			second.receipts++
			origin.longest = max(origin.longest, wait)
		}
	}
	return tallies
}

// during returns inside between two times, in seconds, and outside otherwise.
func during[T any](now time.Duration, from, to float64, inside, outside T) T {
	if now.Seconds() >= from && now.Seconds() < to {
		return inside
	}
	return outside
}

func wantNothingHeld(t *testing.T, tallies []tally, from int) {
	t.Helper()
	for second := from; second < len(tallies); second++ {
		if held := tallies[second].held; held > 0 {
			t.Errorf("%d calls were held back in second %d", held, second)
		}
	}
}

func TestASuddenBurstBelowThePeakLosesNothingToTheWindow(t *testing.T) {
	wantNothingHeld(t, play(20, 20*ms, func(now time.Duration) weather {
		return weather{offered: during(now, 10, 20, peak-1, 1), capacity: peak, trip: 450 * ms}
	}), 0)
}

func TestABurstSoonAfterABusyLosesNothingToTheWindow(t *testing.T) {
	wantNothingHeld(t, play(20, 20*ms, func(now time.Duration) weather {
		return weather{offered: during(now, 10, 20, peak-1, 1), capacity: peak, trip: 450 * ms, busy: now == 8500*ms}
	}), 0)
}

func TestAFarClientLosesNothingToTheWindow(t *testing.T) {
	wantNothingHeld(t, play(30, 20*ms, func(now time.Duration) weather {
		return weather{offered: during(now, 15, 30, peak-1, 10), capacity: peak, trip: 1500 * ms}
	}), 0)
}

func TestAColdClientLosesNothingToTheWindow(t *testing.T) {
	for _, network := range []struct{ tick, trip time.Duration }{{20 * ms, 40 * ms}, {20 * ms, 1500 * ms}, {time.Second, 4 * time.Second}} {
		wantNothingHeld(t, play(20, network.tick, func(time.Duration) weather {
			return weather{offered: peak - 1, capacity: peak, trip: network.trip}
		}), 0)
	}
}

// One of them leads, so nothing is ordered for a second.
func TestFiveDeathsThatAdd300msLoseNothingToTheWindow(t *testing.T) {
	wantNothingHeld(t, play(30, 20*ms, func(now time.Duration) weather {
		return weather{offered: peak * 6 / 10, capacity: during(now, 10, 11, 0, peak), trip: during(now, 0, 10, 450*ms, 750*ms)}
	}), 0)
}

func TestAWindowCarriesThePeakThroughALongSurgeAndOpensAfterIt(t *testing.T) {
	for _, times := range []int{2, 5} {
		tallies := play(70, 20*ms, func(now time.Duration) weather {
			return weather{offered: during(now, 5, 60, times*peak, peak/2), capacity: peak, trip: 450 * ms, busy: now == 5500*ms}
		})
		for second := 10; second < 60; second++ {
			if got := tallies[second]; got.receipts < 99*peak || got.longest > 1100*ms {
				t.Fatalf("at %d times the peak, second %d had %+v", times, second, got)
			}
		}
		wantNothingHeld(t, tallies, 61)
		if wait := tallies[63].longest; wait > 450*ms {
			t.Errorf("3 s after the surge a call waited for %v", wait)
		}
	}
}

func TestAWindowShutsInAStallAndOpensAfterIt(t *testing.T) {
	tallies := play(25, 20*ms, func(now time.Duration) weather {
		return weather{offered: peak / 2, capacity: during(now, 5, 15, 0, peak), trip: 450 * ms}
	})
	if held := tallies[8].held; held != 50*peak {
		t.Errorf("3 s into a stall, %d calls of %d were held back", held, 50*peak)
	}
	wantNothingHeld(t, tallies, 18)
}

func TestAWindowThatBusyHasShutOpensAtOnceAfterIt(t *testing.T) {
	wantNothingHeld(t, play(25, 20*ms, func(now time.Duration) weather {
		return weather{offered: peak / 2, capacity: during(now, 0, 15, 1, peak), trip: 450 * ms, busy: now < 15*time.Second}
	}), 17)
}

func TestAWindowLearnsThatTheWayHasGrownLonger(t *testing.T) {
	wantNothingHeld(t, play(40, 20*ms, func(now time.Duration) weather {
		return weather{offered: peak / 2, capacity: peak, trip: during(now, 0, 10, 450*ms, 2*time.Second)}
	}), 21)
}

func TestABudgetIsATenthOfTheReceiptsAndALittleMore(t *testing.T) {
	var b Budget
	spent := 0
	for now := time.Duration(0); now < 10*time.Second; now += step {
		b.Earn(peak)
		for b.Take(now, 10, 100) {
			spent += 10
		}
	}
	if want := 100*peak + 10*BudgetRate; spent < want-100 || spent > want+100 {
		t.Errorf("it paid for %d, want about %d", spent, want)
	}
}
