package sim

import (
	"testing"

	"tidewater/internal/net/peer"
	"tidewater/internal/replica"
)

func mustBreak(t *testing.T, rule string, s Scenario, script func(*world)) {
	t.Helper()
	w := newWorld(s, nil)
	w.startsSafely = true
	if v := w.guard(func() { w.begin(); script(w); w.runUntil(w.Storm) }).Violation; v == nil || v.Rule != rule {
		t.Errorf("want %q broken, got %v", rule, v)
	}
}

func TestTheJudgeSeesAJoinThatLeavesOutWhatWasCommitted(t *testing.T) {
	t.Parallel()
	mustBreak(t, RuleKept, busyStory(12*second), func(w *world) {
		m := w.machines[1]
		w.runUntil(5 * second)
		owed := m.process.debts
		m.befall(Fault{Kind: EmptyDisk, For: second}, w.emptyBackup())
		w.judge.debts[m.disk] = owed
	})
}

func TestTheJudgeSeesAnOfferThatCannotBeServed(t *testing.T) {
	t.Parallel()
	mustBreak(t, RuleOffered, busyStory(12*second), func(w *world) {
		joiner := w.machines[1]
		var offers []byte
		w.network.loses = func(_, _ int, message []byte) bool {
			if len(offersIn(message)) > 0 {
				offers = message
			}
			return asksForBodies(message)
		}
		w.runUntil(3 * second)
		joiner.end(Kill, 6*second)
		w.runUntil(w.Storm - 100*ms)
		joiner.process.Send(0, peer.Bulk, offers)
	})
}

func TestTheJudgeSeesAQuorumThatWaitsInTheStorm(t *testing.T) {
	t.Parallel()
	mustBreak(t, RuleGoingOn, story(15*second), func(w *world) {
		w.judge.watchesHalts = true
		w.runUntil(2 * second)
		w.network.loses = func(_, _ int, message []byte) bool { return message[0] == replica.TagConsensus }
	})
}
