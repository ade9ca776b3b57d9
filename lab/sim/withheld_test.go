package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/consensus"
)

func TestLiarsThatWithheldVotesThroughAHaltLeadOnlyBrieflyAfterIt(t *testing.T) {
	t.Parallel()
	// The liars' blocks reach only the first few leaders.
	for _, c := range []struct {
		n, few int
		halt   time.Duration
	}{{5, 0, 25 * second}, {9, 0, 25 * second}, {9, 5, 200 * second}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			s := story(time.Hour)
			s.Operators, s.Tick, s.Delay, s.Gap = c.n, 20*ms, 10*ms, second
			s.Seed++
			w := newWorld(s, nil)
			liars, away := w.genesis.Leaders[c.n-w.genesis.F():], w.genesis.Leaders[1]
			seen := func() consensus.Status { return w.status(w.genesis.Leaders[0]).Consensus }
			outcome := w.guard(func() {
				w.begin()
				w.runUntil(2 * second)
				w.network.loses = func(from, to int, m []byte) bool {
					if !slices.Contains(liars, from) {
						return false
					}
					if carries[*consensus.Proposal](m) || carries[*consensus.Blocks](m) || carries[*consensus.Opening](m) {
						return !slices.Contains(w.genesis.Leaders[:c.few], to)
					}
					return carries[*consensus.Prepare](m) || carries[*consensus.Prepared](m) || carries[*consensus.Commit](m) || carries[*consensus.Finalized](m)
				}
				w.machines[away].end(Kill, s.Storm)
				w.runUntil(w.now + c.halt)
				w.runWhile(5*time.Minute, func() bool { return !slices.Contains(liars, seen().Leader) })
				w.machines[away].downUntil = w.now
				w.machines[away].boot()
				back, view := w.trueTime(), seen().View
				late := func() bool { return w.judge.head.Result.Time < back }
				for end := w.now + 5*second; w.now < end && late(); {
					w.runUntil(w.now + 50*ms)
				}
				if seen().Certified.View <= view || late() {
					t.Errorf("nothing new is final after 5 s: %+v", seen())
				}
			})
			if outcome.Violation != nil {
				t.Error(outcome.Violation)
			}
		})
	}
}
