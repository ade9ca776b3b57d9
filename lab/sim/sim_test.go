package sim

import (
	"fmt"
	"maps"
	"strings"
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
	seeds := []uint64{0, 1, 2, 3, 4, 5, 1053, 1109, 1292} // the last three crowd a door
	histories := map[uint64]bool{}
	for _, seed := range seeds {
		var told, retold strings.Builder
		first, second := Run(Draw(seed), &told), Run(Draw(seed), &retold)
		if first.History != second.History || !maps.Equal(first.Seen, second.Seen) || told.String() != retold.String() {
			t.Errorf("seed %d gave two histories", seed)
		}
		histories[first.History] = true
	}
	if len(histories) != len(seeds) {
		t.Error("two seeds gave one history")
	}
}

func BenchmarkSeed(b *testing.B) {
	for seed := uint64(0); b.Loop(); seed++ {
		Run(Draw(seed), nil)
	}
}
