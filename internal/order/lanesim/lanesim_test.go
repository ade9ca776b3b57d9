package lanesim

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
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
			outcome := traffic.Run(order.New(Params()))()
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
// A change of digest is a change of the rule, or of the traffic.
func TestLargeScenariosKeepTheirOutput(t *testing.T) {
	for name, want := range map[string]string{
		"skew-silent5":                  "e146144c7d070b09",
		"skew-scramble5":                "8f8760cd1103910b",
		"skew":                          "498c2689917f5b13",
		"scramble5-loss1":               "732fac2d9ed749d1",
		"liars1-ring1":                  "899b619ae02710ee",
		"silent5-loss0.1-frames10-400k": "b1afa9e4e861e12c",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			outcome := Generate(scenario(name, 0.3)).Run(order.New(Params()))()
			sum := sha256.Sum256(fmt.Append(nil, outcome.Positions, outcome.Alone))
			if got := hex.EncodeToString(sum[:8]); got != want {
				t.Errorf("the output's digest is %s, want %s", got, want)
			}
		})
	}
}
