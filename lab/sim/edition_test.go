package sim

import (
	"flag"
	"fmt"
	"testing"

	"tidewater/internal/core/rules"
	"tidewater/internal/core/rules/rulestest"
)

var editionSeeds = flag.Uint64("edition-seeds", 12, "how many scenarios TestSeedsWithNewRules draws")

// checkEditions demands that the final blocks name the release's edition up to the first seam, and the later one after it.
func (w *world) checkEditions(t *testing.T) {
	for height, hash := range w.judge.chain[1:] {
		want := rules.Known.Newest()
		if !w.inFirstTerm() && uint64(height) >= w.seam().Height {
			want++
		}
		if b := w.judge.blocks[hash]; b.Edition != want {
			t.Fatalf("block %d names edition %d, want %d", b.Height, b.Edition, want)
		}
	}
}

func playNewRules(t *testing.T, s Scenario) Outcome {
	s.Upgrade, s.Changes[0].Edition = false, rulestest.Later().Newest()
	var played *world
	outcome := direct(t, s, func(w *world) {
		played = w
		w.upgradeOnceBegun(rulestest.Later())
	})
	played.checkEditions(t)
	return outcome
}

func TestSeedsWithNewRules(t *testing.T) {
	t.Parallel()
	var crossed uint64
	for seed := range *editionSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if playNewRules(t, DrawSeams(seed)).Seen["handovers"] > 0 {
				crossed++
			}
		})
	}
	t.Logf("%d scenarios crossed a seam", crossed)
	if crossed == 0 {
		t.Error("the rules never changed")
	}
}

func TestNewRulesOutlastABlackoutAnEmptyDiskAndTheNextCommittee(t *testing.T) {
	t.Parallel()
	s := seamStory(22*second, Change{At: 4 * second},
		Fault{Kind: PowerCut, Who: everyone, At: 8 * second, For: 500 * ms},
		Fault{Kind: EmptyDisk, Who: []int{2}, At: 19 * second, For: 500 * ms})
	s.Changes = append(s.Changes, Change{At: 12 * second, Rotate: everyone})
	outcome := playNewRules(t, s)
	mustSee(t, outcome, "handovers", 2)
	mustSee(t, outcome, "joins", 1)
}
