package admit

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"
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
	r.ordered = float64(wanted-lost) / float64(wanted) * math.Max(load, 1)
	r.swing, r.meanLag = budgets[len(budgets)*9/10]/budgets[len(budgets)/10], r.meanLag/time.Duration(len(budgets))
	return r
}

func TestRough(t *testing.T) {
	const ms = time.Millisecond
	each(t, []machines{
		{1200 * ms, 1500 * ms, 0, 0.8}, {1200 * ms, 1500 * ms, 0, 0.95}, {1200 * ms, 1500 * ms, 0, 1.3}, {1200 * ms, 1500 * ms, 0.3, 0.9}, {1200 * ms, 3000 * ms, 0.3, 2},
		{600 * ms, 1000 * ms, 0.3, 0.9}, {600 * ms, 1000 * ms, 0.55, 1.5}, {200 * ms, 500 * ms, 0.55, 0.95}, {200 * ms, 500 * ms, 0.55, 1.5}, {200 * ms, 500 * ms, 0.55, 2.5},
	}, func(n *network, m machines) {
		n.heeding()
		n.roughly(8*second, 0.35, machines{m.stall / 3, m.gap, m.doorsUse, 0})
		a := n.roughly(6*second, m.load, m)
		b := n.roughly(30*second, m.load, m)
		fmt.Printf("ROUGH %v onset %.3f %v held %.3f swing %.2f lag %v %v\n", m, a.ordered, a.worstLag, b.ordered, b.swing, b.meanLag.Round(10*ms), b.worstLag)
	})
}

// recorded has the feed's lag at 21 operators, in hundredths of a second, twice a second. The load steps from 150,000 to 400,000 after the 13th.
var recorded = map[string][]time.Duration{
	"jerky":      {55, 62, 66, 65, 66, 73, 59, 53, 56, 60, 54, 57, 55, 67, 89, 118, 98, 64, 106, 107, 112, 93, 74, 108, 120, 102, 98, 147, 197, 187, 81, 74, 85, 82, 89, 94, 92, 140, 190, 193, 103, 127, 118, 117, 132},
	"again":      {54, 52, 56, 56, 52, 52, 56, 52, 65, 48, 56, 50, 50, 60, 75, 78, 68, 114, 137, 111, 60, 88, 114, 154},
	"stolen":     {74, 89, 115, 95, 120, 75, 65, 104, 103, 88, 78, 67, 67, 93, 64, 92, 54, 73, 68, 89, 68, 89, 139, 134, 68, 94, 102, 60, 70, 77, 79, 103, 108, 138},
	"stolen2":    {143, 84, 90, 98, 97, 89, 74, 70, 111, 57, 60, 93, 84, 80, 112, 74, 85, 86, 98, 113, 71, 74, 91, 94, 54, 64, 74, 79, 108, 79, 77, 113, 107, 97, 73, 92, 136, 130, 57, 73, 109, 101, 142, 93, 94},
	"dead":       {52, 50, 54, 51, 50, 51, 48, 49, 47, 47, 51, 48, 49, 53, 64, 73, 89, 69, 56, 68, 72, 73, 70, 86, 96, 80, 90, 93, 95, 92, 78, 74, 89, 85, 70, 61, 74, 77, 77, 89, 90, 76, 90, 83, 99},
	"liars":      {45, 46, 50, 43, 42, 42, 42, 42, 42, 43, 43, 44, 42, 57, 66, 73, 81, 94, 112, 103, 148, 64, 48, 59, 67, 72, 83, 94, 102, 101, 80, 84, 79, 82, 75, 75, 84, 91, 84, 70, 83, 74, 82, 80, 83},
	"quiet":      {52, 46, 50, 46, 48, 52, 47, 54, 45, 44, 44, 46, 46, 50, 50, 47, 57, 50, 51, 52, 62, 64, 62, 56, 65, 60, 54, 57, 56, 52, 50, 54, 62, 52, 50, 52, 50, 54, 60, 52, 62, 55, 55, 54, 56},
	"quietliars": {42, 38, 38, 40, 39, 38, 39, 37, 39, 38, 41, 42, 39, 50, 56, 60, 72, 66, 70, 61, 84, 63, 73, 64, 57, 56, 56, 62, 68, 66, 61, 56, 44, 50, 48, 61, 52, 48, 52, 55, 66, 54, 64, 57, 46},
	"late":       {40, 40, 40, 50, 50, 41, 40, 40, 45, 41, 38, 38, 36, 40, 40, 44, 48, 46, 48, 43, 48, 45, 54, 59, 52, 66, 57, 48, 48, 44, 46, 46, 48, 44, 48, 50, 45, 59, 46, 49, 45, 49, 48, 50, 44},
	"healthy":    {46, 42, 46, 49, 48, 45, 52, 57, 48, 52, 50, 53, 46, 51, 62, 67, 76, 72, 81, 62, 68, 75, 92, 91, 81, 78, 101, 112, 139, 121, 144, 140, 69, 53, 66, 72, 70, 72, 72, 86, 86, 68, 71, 80, 70},
}

func TestReplay(t *testing.T) {
	each(t, slices.Sorted(maps.Keys(recorded)), func(n *network, name string) {
		n.heeding()
		n.capacity = 100 * capacity
		var wanted, lost [2]int
		for i, lag := range recorded[name] {
			from, stepped := n.delay, min(i/13, 1)
			for part := range time.Duration(10) {
				n.delay = from + (lag*10*time.Millisecond+60*time.Millisecond-from)*(part+1)/10
				o := n.run(Interval, 0.375+0.625*float64(stepped))
				wanted[stepped], lost[stepped] = wanted[stepped]+o.wanted, lost[stepped]+o.lost()
			}
		}
		fmt.Printf("ROUGH replay %s %.3f %.3f\n", name, 1-float64(lost[0])/float64(wanted[0]), 1-float64(lost[1])/float64(wanted[1]))
	})
}
