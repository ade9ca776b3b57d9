package sim

import (
	"flag"
	"fmt"
	"testing"

	"tidewater/internal/core/rules/rulestest"
)

var oldRuleSeeds = flag.Uint64("old-rule-seeds", 126, "among how many seeds to play the upgrades from edition 5")

// An ordinary Upgrade starts on the edition before the newest, which has bundles already.
// Seed 125 starts an operator on a damaged disk that lacks the handover.
func TestSeedsThatUpgradeFromRulesWithoutBundles(t *testing.T) {
	t.Parallel()
	for seed := range *oldRuleSeeds {
		if s := Draw(seed); s.Upgrade {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				direct(t, s, func(w *world) {
					for _, m := range w.machines {
						m.book = rulestest.Earlier(5)
					}
				})
			})
		}
	}
}
