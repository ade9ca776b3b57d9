package lanesim

import (
	"slices"
	"testing"

	"tidewater/internal/order"
)

func scenario(name string, seconds float64) Scenario {
	all := Scenarios()
	s := all[slices.IndexFunc(all, func(s Scenario) bool { return s.Name == name })]
	s.Seconds = seconds
	return s
}

func TestValveStaysShutWithoutCycles(t *testing.T) {
	for _, name := range []string{"healthy", "silent1", "target5", "reverse5", "scramble5", "skew", "skew-silent1"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			traffic := Generate(scenario(name, 0.5))
			outcome := traffic.Run(order.New(Params(1)))()
			if outcome.HighestFloor > 0 || outcome.Alone < len(traffic.Sent)*99/100 {
				t.Errorf("floor %d, %d of %d alone", outcome.HighestFloor, outcome.Alone, len(traffic.Sent))
			}
			for _, race := range traffic.Races {
				if outcome.Positions[race.Thief] < outcome.Positions[race.Victim] {
					t.Errorf("liars won %+v", race)
				}
			}
		})
	}
}

// These are large enough for a deep index, rebuilds, long lists of suspects and an open valve.
func TestWorkersDoNotChangeTheOutput(t *testing.T) {
	for _, name := range []string{"skew-silent5", "scramble5-loss1", "liars1-ring1"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			traffic := Generate(scenario(name, 0.3))
			one, three := traffic.Run(order.New(Params(1)))(), traffic.Run(order.New(Params(3)))()
			if one.HighestFloor == 0 {
				t.Error("the valve never opened")
			}
			if !slices.Equal(one.Positions, three.Positions) || one.Alone != three.Alone {
				t.Error("the outputs differ")
			}
		})
	}
}
