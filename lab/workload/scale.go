package workload

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
)

// Scale returns a copy with every rate multiplied by rate and every time in seconds by time.
// A phase's cold accounts shrink with the number of transactions that the phase has left to carry them.
func (w *Workload) Scale(rate, time float64) (*Workload, error) {
	if !(rate > 0 && time > 0) || math.IsInf(rate*time, 0) {
		return nil, fmt.Errorf("scales must be above 0, not %g and %g", rate, time)
	}
	data, err := json.Marshal(w)
	if err != nil {
		return nil, err
	}
	scaled, err := Parse(data)
	if err != nil {
		return nil, err
	}
	stretch := func(times ...*Seconds) {
		for _, t := range times {
			*t *= Seconds(time)
		}
	}
	scaled.Probes.PairsPerS *= rate
	for i := range scaled.Phases {
		phase := &scaled.Phases[i]
		phase.TxPerS *= rate
		phase.ColdAccounts = int(float64(phase.ColdAccounts) * min(rate*time, 1))
		stretch(&phase.Seconds)
	}
	for i := range scaled.Faults {
		f := &scaled.Faults[i]
		f.RacesPerS *= rate
		f.TxPerS *= rate
		stretch(&f.At, &f.For, &f.SnapshotAt)
	}
	for i := range scaled.ClientFaults {
		f := &scaled.ClientFaults[i]
		f.TxPerS *= rate
		f.PerS *= rate
		stretch(&f.At, &f.For, &f.Every, &f.SubmittedBetween[0], &f.SubmittedBetween[1], &f.Age[0], &f.Age[1])
	}
	for i := range scaled.Machines {
		stretch(&scaled.Machines[i].At, &scaled.Machines[i].For)
	}
	for i := range scaled.NetworkEvents {
		stretch(&scaled.NetworkEvents[i].At, &scaled.NetworkEvents[i].For)
	}
	for i := range scaled.LatencyExceptions {
		stretch(&scaled.LatencyExceptions[i].From, &scaled.LatencyExceptions[i].To)
	}
	return scaled, scaled.validate()
}

// ScaleClients multiplies the crowd's retail clients and the new sessions of each connect_storm, and leaves at least
// one of each. The traffic stays the same. Unlike Scale it changes w.
func (w *Workload) ScaleClients(scale float64) error {
	if !(scale > 0 && scale <= maxClients) {
		return fmt.Errorf("the scale of clients must be above 0 and at most %d, not %g", maxClients, scale)
	}
	resize := func(count *int) { *count = int(math.Ceil(float64(*count) * scale)) }
	if w.Crowd != nil {
		resize(&w.Crowd.RetailClients)
	}
	for i := range w.ClientFaults {
		resize(&w.ClientFaults[i].NewSessions)
	}
	return w.validate()
}

// Shrink makes the committee n operators, spread over the map as before. Each fault and machine keeps its share of
// them, so one that hit f still does. Unlike Scale it changes w.
func (w *Workload) Shrink(n int) error {
	was := w.Operators
	if n < 5 || n > was || n%4 != 1 {
		return fmt.Errorf("the committee must be 4f+1, from 5 to the file's %d, not %d", was, n)
	}
	sites := make([]int, len(w.Sites))
	for operator := range n {
		sites[w.SiteOf((2*operator+1)*was/(2*n))]++
	}
	for i := range w.Sites {
		w.Sites[i].Operators = sites[i]
	}
	// shrink picks the operators that are nearest in number, and are not taken.
	shrink := func(list, taken []int) (picked []int) {
		count := min(max((2*len(list)*n+was)/(2*was), 1), len(list), n-len(taken))
		for i := range count {
			operator := list[i*len(list)/count] * n / was
			for slices.Contains(picked, operator) || slices.Contains(taken, operator) {
				operator = (operator + 1) % n
			}
			picked = append(picked, operator)
		}
		return picked
	}
	for i := range w.Faults {
		f := &w.Faults[i]
		f.Operators = shrink(f.Operators, nil)
		f.Others, f.ServeOnly = shrink(f.Others, f.Operators), shrink(f.ServeOnly, f.Operators)
		taken := slices.Clone(f.Operators)
		for g := range f.Groups {
			f.Groups[g] = shrink(f.Groups[g], taken)
			taken = append(taken, f.Groups[g]...)
		}
	}
	// recount keeps a number's place among the thresholds, so f+1 stays f+1.
	recount := func(count int) int { return min(count, 1) + max(count-1, 0)*(n-1)/(was-1) }
	for i := range w.ClientFaults {
		f := &w.ClientFaults[i]
		for _, list := range []*[]int{&f.AlsoTo, &f.LateTo, &f.PlantedFrom, &f.AlliedWith} {
			*list = shrink(*list, nil)
		}
		f.HonestTargets, f.FirstTargets, f.CycleLen = recount(f.HonestTargets), recount(f.FirstTargets), min(f.CycleLen, n)
		for g := range f.Split {
			f.Split[g] = recount(f.Split[g])
		}
	}
	for i := range w.Machines {
		w.Machines[i].Operators = shrink(w.Machines[i].Operators, nil)
	}
	w.Operators = n
	return w.validate()
}
