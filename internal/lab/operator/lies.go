package operator

import (
	"slices"

	"tidewater/internal/lab/workload"
)

// NotRun lists what a workload asks of operators that Run does not play: every way of lying.
// A lie is played by changing the node.Config in Run, and is then left out here.
func NotRun(w *workload.Workload) []string {
	var missing []string
	for _, fault := range w.Faults {
		if fault.Lying() {
			missing = append(missing, fault.Kind)
		}
	}
	for _, fault := range w.ClientFaults {
		if len(fault.AlliedWith) > 0 {
			missing = append(missing, fault.Kind+": allied_with")
		}
	}
	slices.Sort(missing)
	return slices.Compact(missing)
}
