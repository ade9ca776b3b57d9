package sim

import (
	"fmt"
	"slices"
	"testing"
)

func TestStretchedSeeds(t *testing.T) {
	for seed := range uint64(32) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			mustPass(t, Stretch(Draw(seed)))
		})
	}
}

// An operator is long away, and a crash at the cue strikes it or its peers. Then the quorum needs it.
func TestACrashAtEachStepOfACheckpointAndAJoinLosesNothing(t *testing.T) {
	for _, cue := range slices.Compact(slices.Concat(checkpointCues, joinCues)) {
		t.Run(string(cue), func(t *testing.T) {
			t.Parallel()
			s := story(13 * second)
			s.Hasty, s.Scale, s.Aims = true, Scale{Shrink: 32, Payload: 4096}, []Aim{
				{After: 2 * second, Cue: StoresCheckpoint, Kind: Kill, Target: Itself, For: 7 * second},
				{After: 7 * second, Cue: cue, Kind: PowerCut, Target: Everybody, For: 100 * ms, Spread: second},
				{Cue: Jumps, Kind: Death, Target: NotTheFirst}}
			outcome := mustPass(t, s)
			mustSee(t, outcome, "aimed at one that "+string(cue), 1)
			mustSee(t, outcome, string(PowerCut), s.Operators)
			mustSee(t, outcome, string(Death), 1)
		})
	}
}
