package sim

import (
	"fmt"
	"maps"
	"testing"
)

func mustPass(t *testing.T, s Scenario) Outcome {
	t.Helper()
	outcome := Run(s, nil)
	if outcome.Violation != nil {
		t.Fatalf("%v\n%v", outcome.Violation, s)
	}
	return outcome
}

func TestSeeds(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			mustPass(t, Draw(seed))
		})
	}
}

func TestField18OneSeedGivesOneHistory(t *testing.T) {
	t.Parallel()
	histories := map[uint64]bool{}
	for seed := range uint64(6) {
		first, second := Run(Draw(seed), nil), Run(Draw(seed), nil)
		if first.History != second.History || !maps.Equal(first.Seen, second.Seen) {
			t.Errorf("seed %d gave two histories", seed)
		}
		histories[first.History] = true
	}
	if len(histories) != 6 {
		t.Error("two seeds gave one history")
	}
}

func BenchmarkSeed(b *testing.B) {
	for seed := uint64(0); b.Loop(); seed++ {
		Run(Draw(seed), nil)
	}
}
