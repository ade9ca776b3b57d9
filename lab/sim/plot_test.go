package sim

import (
	"fmt"
	"testing"
)

func TestSeedsWithPlots(t *testing.T) {
	for seed := range uint64(48) {
		if s := Conspire(Stretch(Draw(seed))); s.Plot != (Plot{}) {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				mustPass(t, s)
			})
		}
	}
}

// The padding is as long as a leader may inherit, so voters take it.
func TestALaggardIsNeededAfterLiarsPadAViewAndWithholdCommitsAndAWindow(t *testing.T) {
	t.Parallel()
	laggard := []int{1}
	s := story(16*second, Fault{Kind: Kill, Who: laggard, At: 2 * second, For: 11 * second}, Fault{Kind: Cloister, Who: laggard, At: 13 * second, For: 3 * second})
	s.Liars, s.Scale.ShrinkBlocks = []int{0}, 8
	s.Plot = Plot{From: 9 * second, Laggard: 1, Withholds: OfAllBlocks, Hides: Windows, Pad: 8}
	outcome := mustPass(t, s)
	for _, lie := range []string{"a padded view is certified", "a commit withheld", "a window withheld"} {
		mustSee(t, outcome, "lies: "+lie, 1)
	}
}
