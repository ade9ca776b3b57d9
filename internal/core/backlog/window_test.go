package backlog

import (
	"testing"

	"tidewater/protocol"
)

const (
	second = protocol.Second
	step   = second / 50
	lag    = 2 * second / 5
)

// lane lists what its window has room for, on a network that orders at a fixed rate.
type lane struct {
	Window
	clock, watermark protocol.Stamp
	costs            map[protocol.Stamp]float64
	lacksF           bool
	refused          float64
	longest          protocol.Stamp
}

func newLane(rate float64) *lane {
	l := &lane{clock: second, watermark: second, costs: map[protocol.Stamp]float64{}}
	l.run(4*second, rate, 1e9, Work)
	return l
}

func (l *lane) run(length protocol.Stamp, offer, capacity float64, hold Hold) {
	const part = float64(step) / float64(second)
	for range length / step {
		l.clock += step
		if l.Tick(l.clock, hold, l.lacksF); l.State().Room() > 0 {
			l.List(offer * part)
			l.costs[l.clock] = offer * part
		} else {
			l.refused += offer * part
		}
		l.Mark(l.clock)
		for left := capacity * part; left > 0 && l.watermark+lag < l.clock; {
			next := l.watermark + step
			if left, l.costs[next] = left-l.costs[next], l.costs[next]-left; left >= 0 {
				l.watermark, l.longest = next, max(l.longest, l.clock-next)
				l.Pass(next, l.clock)
			}
		}
	}
}

func TestABurstAfterALightLoadIsNotHeldBack(t *testing.T) {
	l := newLane(100)
	if l.run(3*second, 400_000, 500_000, Work); l.refused > 0 {
		t.Errorf("%.0f were refused", l.refused)
	}
}

func TestAChangeOfLeaderHoldsNothingBack(t *testing.T) {
	l := newLane(100_000)
	l.run(3*second/2, 100_000, 0, Leader)
	if l.run(5*second, 100_000, 150_000, Work); l.refused > 0 {
		t.Errorf("%.0f were refused", l.refused)
	}
}

func TestWhatIsListedIsFinalInTimeThoughABurstMeetsAFallOfCapacity(t *testing.T) {
	const peak = 60_000
	for hold, capacity := range map[Hold]float64{Work: peak / 4, Straggler: peak / 9} {
		l := newLane(peak / 3)
		l.run(20*second, peak, capacity, hold)
		if used := (peak - l.refused/20) / capacity; l.longest > 4*second || used < 0.95 {
			t.Errorf("at %.0f a second the longest wait was %v, with %.2f of that used", capacity, l.longest.Duration(), used)
		}
	}
}

func TestALongWaitMakesNoRoomForAnother(t *testing.T) {
	l := newLane(100_000)
	l.run(10*second, 100_000, 0, Work)
	stuck := l.State().Waiting
	if l.run(step, 0, 1e9, Work); l.State().Limit > stuck/2 {
		t.Errorf("%.0f took 10 s, and now %.0f may wait", stuck, l.State().Limit)
	}
}

func TestTheFullRateReturnsAfterAStall(t *testing.T) {
	l := newLane(100_000)
	l.run(10*second, 100_000, 0, Work)
	l.run(2*second, 100_000, 300_000, Work)
	l.refused = 0
	if l.run(3*second, 100_000, 300_000, Work); l.refused > 0 {
		t.Errorf("%.0f were refused over 2 s later", l.refused)
	}
}

// The leader is among the dead, and the slowdown shows only after half a second of the burst.
func TestABurstIsFinalInTimeThoughFDieAndAnotherSlowsUnseen(t *testing.T) {
	const usual, burst, slow = 20_000, 54_000, 4500
	l := newLane(usual)
	l.lacksF = true
	l.run(second/5, burst, 0, Leader)
	l.run(3*second/10, burst, 0, Work)
	if l.run(10*second, burst, slow, Straggler); l.longest > 5*second {
		t.Errorf("the longest wait was %v", l.longest.Duration())
	}
}

func TestWithFDeadASteadyLoadLosesNothingAndABurstOnlyAtFirst(t *testing.T) {
	l := newLane(100_000)
	l.lacksF = true
	l.run(3*second/2, 100_000, 0, Leader)
	if l.run(20*second, 100_000, 150_000, Work); l.refused > 0 {
		t.Errorf("%.0f were refused over a change of leader", l.refused)
	}
	l.run(3*second, 400_000, 500_000, Work)
	l.refused = 0
	if l.run(3*second, 400_000, 500_000, Work); l.refused > 0 {
		t.Errorf("%.0f were refused over 3 s into a burst", l.refused)
	}
}

func TestAStragglerThatHasJustCaughtUpIsGivenNoBurst(t *testing.T) {
	l := newLane(4000)
	l.run(3*second, 4000, 5000, Straggler)
	before := l.State().Limit
	if l.run(second/2, 4000, 5000, Work); l.State().Limit > 1.2*before {
		t.Errorf("the limit rose from %.0f to %.0f", before, l.State().Limit)
	}
}

func TestAQueueThatAStragglerKeepsUpDoesNotDoubleTheLimit(t *testing.T) {
	l := newLane(5000)
	l.run(30*second, 50_000, 5000, Straggler)
	l.usual = 11 * second / 10
	if limit := l.State().Limit; limit > Least+5000*1.6 {
		t.Errorf("%.0f may wait", limit)
	}
}

func TestWithFDeadPulsesThatWereFinalInTimeAreAdmittedAgain(t *testing.T) {
	l := newLane(6000)
	l.lacksF = true
	for pulse := range 12 {
		l.refused = 0
		l.run(second/10, 200_000, 500_000, Work)
		if l.run(19*second/10, 6000, 500_000, Work); pulse >= 4 && l.refused > 0 {
			t.Fatalf("%.0f were refused at pulse %d", l.refused, pulse)
		}
	}
}
