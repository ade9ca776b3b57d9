package main

import (
	"fmt"
	"slices"
	"testing"

	"tidewater/internal/knownbug"
)

func playOnce(oldRule bool, settingName, attackName string) result {
	return game{oldRule: oldRule}.playOnce(settingName, attackName)
}

func (g game) playOnce(settingName, attackName string) result {
	all := settings()
	s := all[slices.IndexFunc(all, func(s setting) bool { return s.name == settingName })]
	known := slices.Concat(attacks, attacksOnTheDelay)
	a := known[slices.IndexFunc(known, func(a attack) bool { return a.name == attackName })]
	g.hop, g.rate, g.races, g.seed = fetched, 3000, 70, 1
	return g.play(s.Scenario, a)
}

// The old rule shows that each attack bites.
func TestOneLiarOverturnsNoLeadOfMoreThan3Milliseconds(t *testing.T) {
	for _, attack := range []string{"pump", "snake"} {
		t.Run(attack, func(t *testing.T) {
			t.Parallel()
			old, now := playOnce(true, "one-frankfurt/calm", attack), playOnce(false, "one-frankfurt/calm", attack)
			if old.longest < 4 || now.longest > 3 {
				t.Errorf("the longest lead overturned is %.1f ms, and was %.1f under the old rule", now.longest, old.longest)
			}
		})
	}
}

func TestClientsAloneOpenTheValveAndOverturnNothing(t *testing.T) {
	t.Parallel()
	if got := playOnce(false, "clients/loss", "pump"); got.floor == 0 || got.longest > 0 {
		t.Errorf("the floor reached %.2f ms, and a lead of %.2f ms was overturned", got.floor, got.longest)
	}
}

// No operator should be able to push its own trade ahead. With planted cycles, liars win the closest races.
func TestLiarsOverturnNoLead(t *testing.T) {
	for _, setting := range []string{"one-frankfurt/calm", "five-spread/calm"} {
		t.Run(setting, func(t *testing.T) {
			t.Parallel()
			var seen error
			if got := playOnce(false, setting, "pump"); got.longest > 0 {
				seen = fmt.Errorf("a lead of %.1f ms at every honest operator was overturned", got.longest)
			}
			knownbug.Always(t, seen)
		})
	}
}

func TestTheDelaySavesEveryCancelThatWasSentBeforeItsTaker(t *testing.T) {
	for _, attack := range []string{"sparse", "instant-sparse"} {
		t.Run(attack, func(t *testing.T) {
			t.Parallel()
			if got := playOnce(false, "five-spread/starved", attack); slices.Max(got.won) == 0 || got.beaten > 0 {
				t.Errorf("thieves won %v%% of the positions, and beat %.0f%% of the cancels, which needed %.0f ms", got.won, got.beaten, got.needed)
			}
		})
	}
}

// The settled time of edition 6 shows that the attack bites.
func TestNoLeaderChoosesItsTakerAfterTheCancel(t *testing.T) {
	t.Parallel()
	for edition, g := range map[int]game{6: {unheld: true}, 7: {}} {
		prompt, stalled := g.playOnce("one-virginia/calm", "option-sparse"), g.playOnce("one-virginia/stalled", "option-sparse")
		if g.unheld && prompt.needed == 0 || prompt.beaten > 0 || stalled.needed > 600 {
			t.Errorf("edition %d: twins call for a delay of %.0f ms, and with a stall %.0f ms", edition, prompt.needed, stalled.needed)
		}
		if (stalled.beaten > 0) != g.unheld {
			t.Errorf("edition %d: with a stall, twins beat %.0f%% of the cancels", edition, stalled.beaten)
		}
	}
}
