package workload

import (
	"slices"
	"time"
)

// Machine makes some operators' machines worse than the rest, as a host that is shared or old does. It is no fault:
// those operators count as honest, and the checker allows them nothing.
type Machine struct {
	Period                   // without for_s, to the end of the run
	Operators  []int         `json:"operators"`
	Speed      float64       `json:"speed,omitempty"` // the share of the time for which its processes run
	Stall      Range[Millis] `json:"stall_ms,omitzero"`
	StallEvery Millis        `json:"stall_every_ms,omitempty"` // the mean time between two stalls
}

// MachinesOf lists the entries that name an operator.
func (w *Workload) MachinesOf(operator int) []Machine {
	return slices.DeleteFunc(slices.Clone(w.Machines), func(m Machine) bool { return !slices.Contains(m.Operators, operator) })
}

// SpeedAt is the share of the time for which a machine with these entries runs at t, stalls aside.
func SpeedAt(machines []Machine, t time.Duration) float64 {
	speed := 1.0
	for _, m := range machines {
		if m.Covers(t) {
			speed *= m.Speed
		}
	}
	return speed
}

func (p *problems) checkMachine(name string, m Machine) {
	p.period(name, m.Period)
	p.need(len(m.Operators) > 0, "%s lists no operators", name)
	p.indexes(name+".operators", m.Operators, p.w.Operators)
	p.within(name+".speed", m.Speed, 0.01, 1)
	p.need(m.Stall[1] == 0 && m.StallEvery == 0 || m.Stall[1] > 0 && m.StallEvery >= 1, "%s needs both stall_ms and a stall_every_ms of 1 or more, or neither", name)
	for _, fault := range p.w.Faults {
		p.need(fault.Kind != OldDisk || !slices.ContainsFunc(m.Operators, fault.Hits),
			"%s names an operator with an old_disk, which must be held still while that is copied", name)
	}
}
