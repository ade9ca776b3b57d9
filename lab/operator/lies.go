package operator

import (
	"slices"

	"tidewater/lab/liar"
	"tidewater/lab/workload"
)

// NotRun lists what a workload asks of operators that Run does not play.
func NotRun(w *workload.Workload) []string {
	var missing []string
	for _, fault := range w.Faults {
		for _, what := range liar.Unknown(fault) {
			missing = append(missing, fault.Kind+": "+what)
		}
	}
	slices.Sort(missing)
	return slices.Compact(missing)
}
