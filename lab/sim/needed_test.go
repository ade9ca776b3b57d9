package sim

import (
	"testing"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/ledger"
)

// committing returns the commit that a message is, or nil.
func committing(message []byte) *consensus.Commit {
	commit, _ := agreementIn(message).(*consensus.Commit)
	return commit
}

// longStory has enough blocks to pass what an operator keeps for its peers, and what it fetches from them.
func longStory(storm time.Duration) Scenario {
	s := story(storm)
	s.Tick, s.Delay = 10*ms, 10*ms
	return s
}

// A start once forgot how many checkpoints had no certificate, and dropped the blocks since the last that had one.
func TestALaggardIsNeededAfterRestartsAmongCheckpointsWithoutCertificates(t *testing.T) {
	t.Parallel()
	for _, restarts := range []int{0, 3} {
		direct(t, longStory(44*second), func(w *world) {
			liar, absent := w.machines[0], w.machines[1]
			w.startsSafely = true
			w.runUntil(second)
			absent.end(Kill, w.Storm-w.now)
			w.runUntil(5 * second)
			w.network.loses = func(_, _ int, message []byte) bool {
				commit := committing(message)
				return commit != nil && commit.Result.HasCheckpoint()
			}
			for range restarts {
				w.runUntil(w.now + 12*second)
				for _, m := range w.machines[2:] {
					m.end(Kill, 0)
				}
			}
			w.runUntil(w.Storm - 100*ms)
			if final := w.judge.finalTime(); (w.trueTime() - final).Duration() < 15*second {
				t.Errorf("with %d restarts, blocks are final long after the last checkpoint that has a certificate", restarts)
			}
			w.network.loses = nil
			liar.lose()
		})
	}
}

// Only a liar has the certificates of the last blocks, and a laggard hears of no checkpoint but the liar's. The other peers
// cannot supply the end of its window until they have that certificate, which the laggard once kept to itself.
func TestALaggardThatIsNeededPassesOnTheCertificateOfALiarsCheckpoint(t *testing.T) {
	t.Parallel()
	for _, lands := range []bool{false, true} {
		direct(t, longStory(26*second), func(w *world) {
			liar, absent := w.genesis.Leaders[3], w.genesis.Leaders[4]
			w.startsSafely = true
			w.runUntil(second)
			w.machines[absent].end(Kill, 21*second)
			w.runUntil(17 * second)
			w.network.loses = func(from, to int, message []byte) bool {
				switch {
				case from == liar:
					return committing(message) != nil || carries[*consensus.Finalized](message) || carries[*consensus.Blocks](message)
				case to == liar:
					return !lands && asksForEntries(message)
				}
				return from == absent && (message[0] == tagCatchup || lands && carries[*consensus.Finalized](message))
			}
			w.runUntil(w.Storm - 100*ms)
			if lands {
				if w.status(absent).Counts.Joins == 0 {
					t.Fatal("the laggard has not joined")
				}
				w.machines[absent].end(Kill, 0)
			}
			w.machines[liar].lose()
			w.network.loses = nil
		})
	}
}

// Each checkpoint's certificate reaches one honest operator, and the keys that signed it are then retired. The laggard
// may take such a checkpoint only from f+1 peers, who once had no way to offer the same one.
func TestALaggardIsNeededAfterALiarDealtOutCertificatesAndKeysWereRetired(t *testing.T) {
	t.Parallel()
	const liar, absent = 0, 4
	for _, restart := range []bool{false, true} {
		direct(t, seamStory(34*second, Change{At: 26500 * ms, Rotate: []int{1, 2, 3}}), func(w *world) {
			w.startsSafely = true
			w.runUntil(second)
			w.machines[absent].end(Kill, w.Storm-w.now)
			w.network.loses = func(from, to int, message []byte) bool {
				if commit := committing(message); from == liar && commit != nil && commit.Result.HasCheckpoint() {
					return !w.inFirstTerm() || to != 1+int(commit.Result.Time/ledger.CheckpointInterval)%3
				}
				return from == liar && carries[*consensus.Finalized](message)
			}
			w.runWhile(30*second, w.inFirstTerm)
			w.runUntil(w.Storm - 100*ms)
			w.machines[liar].lose()
			if w.network.loses = nil; restart {
				for _, m := range w.machines[liar+1 : absent] {
					m.end(PowerCut, 0)
				}
			}
		})
	}
}
