package sim

import (
	"testing"

	"tidewater/internal/core/consensus"
	"tidewater/internal/net/peer"
	"tidewater/internal/replica"
	"tidewater/protocol"
)

// The judge once saw only the votes that found a link, and so took a repeated commit for a new one.
func TestVotesAreJudgedInTheOrderSignedThoughLinksAreDown(t *testing.T) {
	t.Parallel()
	type step struct {
		vote   consensus.Message
		linked bool
	}
	commit := &consensus.Commit{Commit: protocol.Commit{Result: protocol.Result{Height: 1000}}}
	prepare := &consensus.Prepare{Name: consensus.Name{Rank: consensus.Rank{Height: 1000}}}
	timeout := func(high uint64) consensus.Message {
		return &consensus.Timeout{Pledge: consensus.Pledge{Next: 1, High: consensus.Rank{Height: high}}, Certificate: &consensus.Prepared{}}
	}
	for name, c := range map[string]struct {
		steps    []step
		conflict bool
	}{
		"an unsent commit repeated after a timeout":  {[]step{{commit, false}, {timeout(1000), true}, {commit, true}}, false},
		"a new commit after a timeout":               {[]step{{timeout(1000), true}, {commit, true}}, true},
		"a new commit after an unsent timeout":       {[]step{{timeout(1000), false}, {commit, false}}, true},
		"an unsent prepare repeated after a timeout": {[]step{{prepare, false}, {timeout(1000), true}, {prepare, true}}, false},
		"a new prepare after a timeout":              {[]step{{timeout(1000), true}, {prepare, true}}, true},
		"a timeout below an unsent commit":           {[]step{{commit, false}, {timeout(999), true}}, true},
	} {
		w := newWorld(story(5*second), nil)
		outcome := w.guard(func() {
			w.begin()
			w.runUntil(second)
			p, l := w.machines[0].process, &w.network.pairs[0][1].links[peer.Urgent]
			ends := l.ends
			for _, s := range c.steps {
				if l.ends = ends; !s.linked {
					l.ends = [2]*process{}
				}
				p.Send(1, peer.Urgent, consensus.Encode([]byte{replica.TagConsensus}, s.vote))
			}
		})
		if v := outcome.Violation; (v != nil) != c.conflict || v != nil && v.Rule != RuleConflict {
			t.Errorf("%s: the judge says %v", name, v)
		}
	}
}

func TestATimeoutBelowAForgottenCommitNeedsAQuorumThatLeftWithoutIt(t *testing.T) {
	t.Parallel()
	timeout := func(next, high uint64) *consensus.Timeout {
		return &consensus.Timeout{Pledge: consensus.Pledge{Next: next, High: consensus.Rank{View: 1, Height: high}}}
	}
	for name, c := range map[string]struct {
		exposed  bool
		last     *consensus.Timeout // of the fourth peer; three have left naming 33
		conflict bool
	}{
		"a quorum left without it":        {true, timeout(2, 33), false},
		"the disk was never lost":         {false, timeout(2, 33), true},
		"one of the quorum is still in":   {true, timeout(1, 33), true},
		"one of the quorum named it":      {true, timeout(2, 35), true},
		"one of the quorum named a lower": {true, timeout(2, 34), true},
	} {
		w := newWorld(story(5*second), nil)
		outcome := w.guard(func() {
			w.begin()
			w.judge.vote(w.machines[0], &consensus.Commit{Commit: protocol.Commit{View: 1, Result: protocol.Result{Height: 35}}})
			if c.exposed {
				w.judge.rejoined(w.machines[0], true)
			}
			for _, m := range w.machines[1:4] {
				w.judge.vote(m, timeout(2, 33))
			}
			w.judge.vote(w.machines[4], c.last)
			w.judge.vote(w.machines[0], timeout(7, 33))
		})
		if v := outcome.Violation; (v != nil) != c.conflict || v != nil && v.Rule != RuleConflict {
			t.Errorf("%s: the judge says %v", name, v)
		}
	}
}

// A new member got an empty disk before its key had signed anything. It then signed, and restarted on that same disk.
func TestTheJudgeAsksOnlyOnceWhetherADiskIsFoundOut(t *testing.T) {
	t.Parallel()
	mustPass(t, Stretch(DrawSeams(330020859)))
}
