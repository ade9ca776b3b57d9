package admit

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/backlog"
	"tidewater/internal/knownbug"
)

// machines are like those of real networks: see journal/a-steady-governor.md.
type machines struct {
	// The needed operator all but stops for up to stall, after each run of about gap.
	stall, gap time.Duration
	doorsUse   float64
	load       float64
}

// rough is what became of a load on such machines.
type rough struct {
	ordered, swing    float64 // of the load or the capacity; the budget's ninth decile over its first
	meanLag, worstLag time.Duration
}

// roughly runs with a capacity that comes and goes, but keeps its mean. A full load also takes 250 ms longer than none.
func (n *network) roughly(length time.Duration, load float64, m machines) (r rough) {
	const idle, loaded, trickle = 450 * time.Millisecond, 250 * time.Millisecond, 0.1
	var budgets []float64
	var wanted, lost int
	n.doorsUse = m.doorsUse
	spell := func(length time.Duration, speed float64) {
		for n.capacity = speed * capacity; length > 0; length -= Interval {
			n.delay += min(max(idle+time.Duration(min(load, 1)*float64(loaded))-n.delay, -Interval/2), Interval/2)
			o := n.run(Interval, load)
			wanted, lost, budgets = wanted+o.wanted, lost+o.lost(), append(budgets, min(n.operators[2].budget, load*capacity))
			r.meanLag, r.worstLag = r.meanLag+o.worstLag, max(r.worstLag, o.worstLag)
		}
	}
	share := m.stall.Seconds() * 0.6 / m.gap.Seconds()
	for end := n.now + length; n.now < end; {
		spell(time.Duration(float64(m.stall)*(0.2+0.8*n.random.Float64())).Round(Interval), trickle)
		spell(time.Duration(float64(m.gap)*(0.5+n.random.Float64())).Round(Interval), 1+share*(1-trickle))
	}
	slices.Sort(budgets)
	r.ordered = float64(wanted-lost) / float64(wanted) * max(load, 1)
	r.swing, r.meanLag = budgets[len(budgets)*9/10]/budgets[len(budgets)/10], r.meanLag/time.Duration(len(budgets))
	return r
}

// Doors and the order share the processors. So the final rate is high just after a cut, and low just after a rise.
func TestTheBudgetIsSteadyThoughTheFinalRateIsNot(t *testing.T) {
	const ms = time.Millisecond
	each(t, []machines{{200 * ms, 500 * ms, 0.55, 1.5}, {200 * ms, 500 * ms, 0.55, 2.5}, {600 * ms, 1000 * ms, 0.55, 1.5}}, func(n *network, m machines) {
		n.heeding()
		n.roughly(8*second, 0.35, machines{stall: m.stall / 3, gap: m.gap, doorsUse: m.doorsUse})
		n.roughly(6*second, m.load, m)
		if held := n.roughly(30*second, m.load, m); held.swing > 3.5 || held.ordered < 0.95 || held.meanLag > 2*second {
			n.Errorf("the overload went so: %+v", held)
		}
	})
}

// recorded has the feed's lag at 21 operators, in hundredths of a second, twice a second. The load steps from 150,000 to 400,000 after the 13th.
var recorded = map[string][]time.Duration{
	"five dead, stalls of over 1 s":        {55, 62, 66, 65, 66, 73, 59, 53, 56, 60, 54, 57, 55, 67, 89, 118, 98, 64, 106, 107, 112, 93, 74, 108, 120, 102, 98, 147, 197, 187, 81, 74, 85, 82, 89, 94, 92, 140, 190, 193, 103, 127, 118, 117, 132},
	"five dead, stalls of 0.6 s":           {54, 52, 56, 56, 52, 52, 56, 52, 65, 48, 56, 50, 50, 60, 75, 78, 68, 114, 137, 111, 60, 88, 114, 154},
	"five dead, a needed host half stolen": {143, 84, 90, 98, 97, 89, 74, 70, 111, 57, 60, 93, 84, 80, 112, 74, 85, 86, 98, 113, 71, 74, 91, 94, 54, 64, 74, 79, 108, 79, 77, 113, 107, 97, 73, 92, 136, 130, 57, 73, 109, 101, 142, 93, 94},
	"five liars":                           {45, 46, 50, 43, 42, 42, 42, 42, 42, 43, 43, 44, 42, 57, 66, 73, 81, 94, 112, 103, 148, 64, 48, 59, 67, 72, 83, 94, 102, 101, 80, 84, 79, 82, 75, 75, 84, 91, 84, 70, 83, 74, 82, 80, 83},
	"five dead, a change of leader":        {48, 48, 45, 49, 48, 48, 50, 48, 52, 50, 47, 48, 49, 52, 58, 72, 54, 64, 67, 62, 62, 80, 66, 69, 57, 52, 65, 57, 66, 64, 61, 66, 102, 116, 162, 172, 98, 70, 78, 105, 70, 75, 87, 72, 102},
	"healthy, a slow spell":                {46, 42, 46, 49, 48, 45, 52, 57, 48, 52, 50, 53, 46, 51, 62, 67, 76, 72, 81, 62, 68, 75, 92, 91, 81, 78, 101, 112, 139, 121, 144, 140, 69, 53, 66, 72, 70, 72, 72, 86, 86, 68, 71, 80, 70},
}

// The waits are played as if no load had caused them. A step that begins with a stall looks like an overload for a second.
func TestTheWaitsOfRealStepsCostLittleOfThem(t *testing.T) {
	each(t, slices.Sorted(maps.Keys(recorded)), func(n *network, name string) {
		if err := n.replay(name); err != nil {
			n.Error(err)
		}
	})
}

// follow runs while the feed's lag goes through some that were recorded.
func (n *network) follow(load float64, lags ...time.Duration) (wanted, lost int) {
	for _, lag := range lags {
		from := n.delay
		for part := range time.Duration(10) {
			n.delay = from + (lag*10*time.Millisecond+60*time.Millisecond-from)*(part+1)/10
			o := n.run(Interval, load)
			wanted, lost = wanted+o.wanted, lost+o.lost()
		}
	}
	return wanted, lost
}

func (n *network) replay(name string) error {
	n.heeding()
	n.capacity = 100 * capacity
	var wanted, lost [2]int
	for i, lag := range recorded[name] {
		stepped := min(i/13, 1)
		w, l := n.follow(0.375+0.625*float64(stepped), lag)
		wanted[stepped], lost[stepped] = wanted[stepped]+w, lost[stepped]+l
	}
	percent := map[string]int{"five dead, stalls of over 1 s": 11, "five liars": 7}[name]
	if n.Log(wanted, lost); lost[0] > 0 || lost[1] > wanted[1]*percent/100 {
		return fmt.Errorf("of %d before and after the step, %d were lost", wanted, lost)
	}
	return nil
}

// At 21 operators the wait stood at 2.2 s for six seconds, since each catching up kept the pace too high. The doors shut four times.
func TestAWaitThatStandsNearTheShuttingPointIsCutWhateverThePace(t *testing.T) {
	const final, wait = 300_000, 2200 * time.Millisecond
	w := window{narrowed: 20, pace: pace{rate: 500_000, best: 500_000, flow: final}, path: path{least: 0.7, delay: 0.7}}
	s := backlog.State{Waiting: final * wait.Seconds(), Rate: final, Wait: wait, Took: wait}
	if budget := w.stand(s, traffic{offered: final, limited: true}); budget > 0.75*final {
		t.Errorf("%.0f a second are admitted while %d become final", budget, final)
	}
}

// After a surge, a queue stands until what waited at the gate has been ordered. The usual load must not be shed for that.
func TestALoadUnderWhatBecomesFinalIsNotShedForAShortQueue(t *testing.T) {
	const usual, final, wait = 1300, 1600, 800 * time.Millisecond
	shed := func(narrowed float64) error {
		w := window{narrowed: narrowed, pace: pace{rate: 1150, flow: final}, path: path{least: 0.45, delay: 0.45}}
		s := backlog.State{Waiting: usual * wait.Seconds(), Rate: final, Wait: wait, Took: wait}
		if budget := w.stand(s, traffic{offered: usual}); budget < usual {
			return fmt.Errorf("after a limit of %v s, %.0f a second are admitted while %d become final", narrowed, budget, final)
		}
		return nil
	}
	if err := errors.Join(shed(1), shed(20)); err != nil { // the pace is then a mean over paceTime
		t.Error(err)
	}
}

// stand returns the budget after a second in which the backlog has stayed the same.
func (w *window) stand(s backlog.State, in traffic) (budget float64) {
	for range second / Interval {
		budget = w.step(Interval, Load{Strain: Strain{Window: s}}, in)
		s.Final += s.Rate * Interval.Seconds()
	}
	return budget
}

// These are the lags of a healthy step at 21 operators, in which a slow leader was replaced. The median operator was half idle.
func TestAStepLosesNothingThoughItsLeaderIsReplaced(t *testing.T) {
	if err := newNetwork(t).stepThrough(48, 58, 84, 132, 64, 47, 51, 50, 50, 50); err != nil {
		t.Error(err)
	}
}

// In another, the queue had grown for two seconds by then, as it would in a slight overload.
func TestAStepLosesNothingThoughASlowLeaderIsReplacedLate(t *testing.T) {
	knownbug.Always(t, newNetwork(t).stepThrough(48, 60, 72, 79, 98, 107, 40, 46, 50, 52))
}

func (n *network) stepThrough(lags ...time.Duration) error {
	n.heeding()
	n.capacity, n.busy, n.delay = 100*capacity, fullShare, 450*time.Millisecond
	n.run(8*second, 0.375)
	if _, lost := n.follow(1, lags...); lost > 0 {
		return fmt.Errorf("%d calls were lost", lost)
	}
	return nil
}

// Dead operators and liars wish for the least, which shortens the window.
func TestTheWaitsOfRealStepsCostLittleOfThemWithNoOperatorToSpare(t *testing.T) {
	each(t, slices.Sorted(maps.Keys(recorded)), func(n *network, name string) {
		n.operators[0].lie = &Wish{Budget: minRate}
		switch err := n.replay(name); {
		case name == "five dead, a change of leader" || name == "five dead, stalls of over 1 s": // their lags pass that window
			knownbug.Always(n, err)
		case err != nil:
			n.Error(err)
		}
	})
}
