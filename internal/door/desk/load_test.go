package desk

import (
	"testing"
	"time"

	"tidewater/internal/door/admit"
)

func TestProcessorsAreAmpleUnlessThisProcessOrAnotherKeepsThemBusy(t *testing.T) {
	for name, c := range map[string]struct {
		busy float64
		late time.Duration
		want bool
	}{
		"they are mostly idle":      {0.2, 0, true},
		"it uses most of them":      {0.7, 0, false},
		"other processes take them": {0.2, 3 * lateLook, false},
	} {
		var processors crowding
		for range 20 {
			processors.observe(processors.last+admit.Interval+c.late, c.busy, false)
		}
		if processors.ample() != c.want {
			t.Errorf("%s, and ample is %t", name, !c.want)
		}
	}
}
