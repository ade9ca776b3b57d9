package backlog

import (
	"math"
	"testing"
	"time"

	"tidewater/protocol"
)

const (
	second = protocol.Second
	step   = second / 50
	lag    = 2 * second / 5
)

// lane lists on a network that orders at a fixed rate.
type lane struct {
	Window
	clock, watermark protocol.Stamp
	weights          map[protocol.Stamp]float64
	every            protocol.Stamp // how often a block comes
	full             bool           // it has lacked room
}

func newLane(rate float64) *lane {
	l := &lane{clock: second, watermark: second, weights: map[protocol.Stamp]float64{}, every: step}
	l.run(4*second, rate, 1e9)
	return l
}

func (l *lane) run(length protocol.Stamp, offer, capacity float64) {
	const part = float64(step) / float64(second)
	for range length / step {
		l.clock += step
		l.List(offer*part, 1)
		l.weights[l.clock] = offer * part
		l.Mark(l.clock)
		for left := capacity * part; left > 0 && l.watermark+lag < l.clock; {
			next := l.watermark + step
			if left, l.weights[next] = left-l.weights[next], l.weights[next]-left; left >= 0 {
				l.watermark = next
			}
		}
		if l.clock%l.every == 0 {
			l.Pass(l.watermark, l.clock)
		} else {
			l.Pass(0, l.clock)
		}
		l.full = l.full || !l.HasRoom()
	}
}

func TestASteadyLoadIsMeasured(t *testing.T) {
	const wait = 400 * time.Millisecond
	want := State{Waiting: 40_000, Units: 20, Final: 360_000, Rate: 100_000, Wait: wait - step.Duration(), Took: wait}
	if got := newLane(100_000).State(); got != want {
		t.Errorf("the state is %+v", got)
	}
}

func TestABurstAfterALightLoadIsNotHeldBack(t *testing.T) {
	l := newLane(100)
	if l.run(3*second, 400_000, 500_000); l.full {
		t.Error("the lane was full")
	}
}

func TestAChangeOfLeaderHoldsNothingBackAndLowersNoRate(t *testing.T) {
	l := newLane(100_000)
	if l.run(3*second/2, 100_000, 0); !l.State().Stalled {
		t.Error("it is no stall")
	}
	for range 5 * second / step {
		if l.run(step, 100_000, 150_000); l.full || l.State().Rate < 80_000 {
			t.Fatalf("the state is %+v", l.State())
		}
	}
}

func TestBlocksThatAreAlwaysFarApartAreNoStall(t *testing.T) {
	l := newLane(100_000)
	l.every = second
	l.run(5*second, 100_000, 50_000)
	for range 3 * second / step {
		if l.run(step, 100_000, 50_000); l.State().Stalled || math.Abs(l.State().Rate-50_000) > 5000 {
			t.Fatalf("the state is %+v", l.State())
		}
	}
}

func TestALaneIsFullWhileABurstMeetsAFallOfCapacity(t *testing.T) {
	l := newLane(20_000)
	if l.run(3*second/2, 60_000, 15_000); l.HasRoom() {
		t.Errorf("it has room at %+v", l.State())
	}
	if l.run(2*second, 20_000, 100_000); !l.HasRoom() {
		t.Errorf("it has no room at %+v", l.State())
	}
}
