// Package solo measures one real operator under a whole network's load. Operator 0 is the product's own program on
// cores of its own, and package standin plays the others. lab/README.md says what that shows and what it does not.
package solo

import (
	"errors"
	"fmt"
	"slices"

	"tidewater/lab/workload"
)

// Leader picks who leads: the stand-in that is first in the succession and never dies, unless the workload names one.
// It fails for a workload that stand-ins cannot play.
func Leader(w *workload.Workload) (int, error) {
	for _, fault := range w.ClientFaults {
		if fault.Kind != workload.ConnectStorm && fault.Kind != workload.Retry {
			return 0, fmt.Errorf("of client_faults solo plays only connect_storm and retry, and the workload has %s", fault.Kind)
		}
	}
	for _, fault := range w.Faults {
		switch {
		case fault.Kind == workload.Pause && slices.Equal(fault.Operators, []int{0}):
		case fault.Kind != workload.Kill && fault.Kind != workload.LieReverse && fault.Kind != workload.LieScatter:
			return 0, fmt.Errorf("stand-ins play only kill, lie_reverse and lie_scatter, and the workload has %s", fault.Kind)
		case fault.Hits(0) || fault.Door != nil:
			return 0, fmt.Errorf("a %s hits operator 0 or a door, and solo can only pause those", fault.Kind)
		case fault.BeyondF:
			return 0, fmt.Errorf("a %s is beyond_f, and stand-ins cannot resume after an outage", fault.Kind)
		}
	}
	if slices.ContainsFunc(w.Machines, func(m workload.Machine) bool { return slices.Max(m.Operators) > 0 }) {
		return 0, errors.New("machines names a stand-in, and only operator 0 has a machine")
	}
	dies := func(operator int) bool {
		return slices.ContainsFunc(w.Faults, func(f workload.Fault) bool { return f.Kind == workload.Kill && f.Hits(operator) })
	}
	if w.Leader != nil {
		if dies(*w.Leader) {
			return 0, fmt.Errorf("the leader, operator %d, is killed, and stand-ins never change the view", *w.Leader)
		}
		return *w.Leader, nil
	}
	for _, operator := range w.Succession() {
		if operator != 0 && !dies(operator) {
			return operator, nil
		}
	}
	return 0, nil
}
