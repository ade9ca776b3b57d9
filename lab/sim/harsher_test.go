package sim

import (
	"fmt"
	"testing"

	"tidewater/internal/knownbug"
)

// These play surges without two easings of the model: see journal/changed-tests-7.md.

func TestASurgeCollapsesNothingThoughWorkIsDear(t *testing.T) {
	t.Parallel()
	const from, to = 5 * second, 13 * second
	for seed := *storySeed; seed < *storySeed+16; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := story(to, Fault{Kind: Surge, Who: everyone[:1], At: from, For: to - from})
			s.Seed, s.Slowness, s.MaxExpiry = seed, crowdSlowness, 12*second
			w := newWorld(s, nil)
			w.dearWork = true
			if outcome := w.guard(func() { w.begin(); w.runUntil(to + orderWithin) }); outcome.Violation != nil {
				t.Fatal(outcome.Violation)
			}
			if _, ordered := w.crowd.served(to-6*second, to, orderWithin); ordered*callsEach/6 < usualRate {
				t.Errorf("it carried %d a second, and %d before the surge", ordered*callsEach/6, usualRate)
			}
		})
	}
}

// In these surges, desks once held admitted calls, and more than f lanes listed them after their expiry.
func TestWhatIsAdmittedInASurgeIsListedByItsExpiryAndOrdered(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{505000671, 700000806} {
		mustPass(t, Draw(seed))
	}
}

// breachOf plays a seed, which may break only the given rule.
func breachOf(t *testing.T, seed uint64, rule string) error {
	t.Helper()
	violation := Run(Draw(seed), nil).Violation
	if violation == nil {
		return nil
	}
	if violation.Rule != rule {
		t.Fatal(violation)
	}
	return violation
}

// Two of nine are dead, and links are cut until the surge ends.
func TestTheUsualLoadIsCarriedThreeSecondsAfterASurgeOnCutLinks(t *testing.T) {
	t.Parallel()
	knownbug.Sometimes(t, breachOf(t, 404000359, RuleLoad))
}

func TestAnImpatientSurgeIsFinalInTimeWithOneDeadAndOneSlow(t *testing.T) {
	t.Parallel()
	const from, to = 4 * second, 11 * second
	s := story(to, Fault{Kind: Surge, Who: everyone[:1], At: from, For: to - from}, Fault{Kind: Kill, Who: []int{4}, At: from, For: to - from})
	s.Slowness, s.MaxExpiry = 7, 12*second
	var seen error
	for ; seen == nil && s.Seed < *storySeed+8; s.Seed++ {
		direct(t, s, func(w *world) {
			w.impatient = true
			w.runUntil(from)
			slow := w.machines[3].process
			for slow.processor.rivals = 8; w.now < to; w.runUntil(w.now + 10*ms) {
				if lag := (w.trueTime() - w.judge.finalTime()).Duration(); lag > orderWithin {
					seen = fmt.Errorf("seed %d: the feed trailed by %v", s.Seed, lag)
				}
			}
			slow.processor.rivals = 0
		})
	}
	knownbug.Sometimes(t, seen)
}
