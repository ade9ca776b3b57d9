package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/internal/net/peer"
	"tidewater/internal/replica"
	"tidewater/internal/store/committees"
	"tidewater/protocol"
)

func TestSeedsWithSeams(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			mustPass(t, DrawSeams(seed))
		})
	}
}

func seamStory(storm time.Duration, change Change, faults ...Fault) Scenario {
	s := story(storm, faults...)
	s.Changes = []Change{change}
	return s
}

// runWhile runs until a condition ends, which it must within a limit.
func (w *world) runWhile(limit time.Duration, condition func() bool) {
	for end := w.now + limit; condition(); w.runUntil(w.now + ms) {
		if w.now > end {
			w.violate(RuleProgress, "the story waited %v in vain", limit)
		}
	}
}

func (w *world) inFirstTerm() bool { return w.genesis.Latest().Term() == 0 }

// seam returns the block that the first handover certifies.
func (w *world) seam() *consensus.Block {
	return w.judge.blocks[w.genesis.Handovers()[0].Certificate.Block]
}

func TestTrapPendingReferencesAndUncutEntriesCrossTheSeamInOrder(t *testing.T) {
	t.Parallel()
	direct(t, seamStory(6*second, Change{At: 3 * second, Rotate: everyone, Rules: true}), func(w *world) {
		w.clients.stopped = true
		w.runUntil(2500 * ms)
		// Every operator gets these in one order, closer together than the links' delays.
		var sent []pool.Item
		for w.now < 5*second {
			sent = append(sent, w.fresh(4*second))
			w.admit(sent[len(sent)-1], everyone...)
			w.runUntil(w.now + 10*ms)
		}
		w.runUntil(6 * second)
		w.submit(sent[:1], everyone, 0, false) // the window of IDs crosses too
		w.runUntil(7 * second)
		for position, item := range sent {
			if at, placed := w.judge.positions[item.ID]; !placed || at != uint64(position) {
				t.Fatalf("transaction %d has position %d (%t)", position, at, placed)
			}
		}
		final, whole := w.judge.readReports()
		size, pending, uncut := w.genesis.Latest().Seam().Result.Size, 0, 0
		for l, tip := range w.seam().Cut {
			if !whole || !maps.Equal(final[l], w.judge.reports[l]) {
				t.Errorf("the blocks did not take lane %d with the stamps that it first signed", l)
			}
			for _, item := range sent[size:] {
				if at := final[l][item.ID]; at <= tip.Frontier {
					pending++
				} else if at < w.judge.lastFrontier(l, 0) {
					uncut++
				}
			}
		}
		if pending == 0 || uncut == 0 || w.judge.head.Result.Size != uint64(len(sent)) {
			t.Errorf("%d reports were pending at the seam and %d uncut, and the feed has %d of %d", pending, uncut, w.judge.head.Result.Size, len(sent))
		}
	})
}

// lastFrontier returns how far an operator signed its lane with the key of a term.
func (j *judge) lastFrontier(operator, term int) (frontier protocol.Stamp) {
	for height, h := range j.signers[operator].segments {
		if lane.TermOf(height) == term {
			frontier = max(frontier, h.Frontier)
		}
	}
	return frontier
}

// commitOfSeam returns the commit in a message, if that is for a block which names a committee.
func (w *world) commitOfSeam(message []byte) *consensus.Commit {
	m, _ := consensus.Decode(message[1:])
	if commit, ok := m.(*consensus.Commit); ok && message[0] == replica.TagConsensus && w.judge.blocks[commit.Block].Next != nil {
		return commit
	}
	return nil
}

func TestTrapASeamThatIsFinalOnlyThroughADescendantHandsOver(t *testing.T) {
	t.Parallel()
	outcome := direct(t, seamStory(9*second, Change{At: 3 * second, Rotate: everyone}), func(w *world) {
		var views []uint64
		w.network.loses = func(_, _ int, message []byte) bool {
			commit := w.commitOfSeam(message)
			if commit != nil && !slices.Contains(views, commit.View) {
				views = append(views, commit.View)
			}
			return commit != nil && slices.Index(views, commit.View) < 2
		}
		w.runWhile(9*second, w.inFirstTerm)
		w.runUntil(w.now + second)
		if next := w.judge.blocks[w.judge.chain[w.seam().Height+1]]; len(views) != 3 || protocol.TermOfView(next.View) != 1 {
			t.Errorf("the seam was committed in the views %v, and is followed by a block of view %d", views, next.View)
		}
	})
	mustSee(t, outcome, "seams final through an echo", 1)
}

func TestTrapALeaverThatAloneHoldsTheHandoverPassesItOn(t *testing.T) {
	t.Parallel()
	outcome := direct(t, seamStory(8*second, Change{At: 3 * second, Rotate: everyone, Replace: []int{2}}), func(w *world) {
		// Only the leaver hears the seam's commits, and its own and its word of the handover are lost.
		w.network.loses = func(from, to int, message []byte) bool {
			return to != 2 && w.commitOfSeam(message) != nil || from == 2 && w.machines[2].process.genesis.Latest().Term() == 1
		}
		w.runWhile(5*second, w.inFirstTerm)
		for _, p := range w.pairsOf(2) {
			w.drop(p, peer.Urgent)
		}
		w.runWhile(3*second, func() bool { return protocol.TermOfView(w.judge.head.View) == 0 })
		w.network.loses = nil
	})
	mustSee(t, outcome, "newcomers", 1)
}

// Without the leaver, the rest commit the seam again if they are a quorum. If they are not, only it can end the halt.
func TestABlackoutLeavesTheHandoverWithTheLeaverAlone(t *testing.T) {
	t.Parallel()
	for _, anotherDies := range []bool{false, true} {
		direct(t, seamStory(20*second, Change{At: 3 * second, Rotate: everyone, Replace: []int{2}}), func(w *world) {
			w.startsSafely = true
			leaver := w.machines[2]
			w.network.loses = func(_, to int, message []byte) bool { return to != 2 && w.commitOfSeam(message) != nil }
			w.runUntil(2 * second)
			w.runWhile(5*second, func() bool { return leaver.process.genesis.Latest().Term() == 0 })
			leaver.process.noteCommittee()
			for _, m := range w.machines {
				m.end(PowerCut, 100*ms)
			}
			w.network.loses = nil
			if leaver.bootAfter(8 * second); anotherDies {
				w.machines[4].lose()
			}
			handedOver := func() bool { return w.machines[0].process.genesis.Latest().Term() == 1 }
			if w.runUntil(leaver.downUntil - ms); handedOver() == anotherDies {
				t.Errorf("another died: %t; the rest went on without the leaver: %t", anotherDies, handedOver())
			}
			w.runWhile(5*second, func() bool { return protocol.TermOfView(w.judge.head.View) == 0 })
		})
	}
}

func TestTrapAnOldDiskFromBeforeTheSeamDoesNotVoteTwiceAfterIt(t *testing.T) {
	t.Parallel()
	for _, rotate := range [][]int{nil, everyone} {
		outcome := direct(t, seamStory(12*second, Change{At: 3 * second, Rotate: rotate}), func(w *world) {
			w.runUntil(2 * second)
			leader := w.machines[w.genesis.Leaders[0]]
			old := &backup{leader.disk.Copy(), w.now}
			w.runUntil(9 * second)
			leader.suffer(Fault{Kind: OldDisk, For: 10 * ms}, old)
		})
		mustSee(t, outcome, "stale disks exposed", 1)
	}
}

func TestAnOperatorThatMissesSeveralSeamsComesBack(t *testing.T) {
	t.Parallel()
	s := seamStory(10*second, Change{At: 2 * second, Rotate: []int{0, 1, 2, 3}}, Fault{Kind: Kill, Who: []int{4}, At: second, For: 9 * second})
	s.Changes = append(s.Changes, Change{At: 4 * second, Rotate: everyone, Rules: true}, Change{At: 6 * second, Rules: true})
	mustSee(t, mustPass(t, s), "handovers", 3)
}

func TestALeaderThatIgnoresAChangeIsReplaced(t *testing.T) {
	t.Parallel()
	direct(t, story(8*second), func(w *world) {
		w.Changes = []Change{{}} // for the judge to look out for handovers
		w.runUntil(2 * second)
		leader := w.status(0).Consensus.Leader
		w.network.loses = func(_, to int, message []byte) bool { return to == leader && carries[*consensus.Change](message) }
		p := w.machines[(leader+1)%5].process
		p.post(p.replica.Offer(w.approve(Change{Rotate: []int{leader}})))
		w.runWhile(4*second, w.inFirstTerm)
	})
}

func TestARetiredKeyCanNeitherLengthenNorSmearItsLane(t *testing.T) {
	t.Parallel()
	direct(t, seamStory(8*second, Change{At: 2 * second, Rotate: []int{3}}), func(w *world) {
		w.runWhile(4*second, w.inFirstTerm)
		w.runUntil(w.now + 200*ms)
		tip := w.seam().Cut[3]
		for _, frontier := range []protocol.Stamp{w.trueTime(), w.trueTime() + 1} {
			for _, h := range []lane.Header{{Height: tip.Height + 1, Parent: tip.Hash}, {Height: lane.LeastHeight(w.genesis.Latest(), 3) - 1}} {
				h.Lane, h.Frontier, h.Acks = 3, frontier, make([]uint64, 5)
				stolen := lane.Sign(w.genesis, w.keys[3], h, nil)
				for _, to := range []int{0, 1, 2, 4} {
					w.deliver(3, to, stolen.Pack([]byte{replica.TagSegment}, nil))
				}
			}
		}
		w.runUntil(8 * second)
		for _, hash := range w.judge.chain[w.seam().Height:] {
			if taken := w.judge.blocks[hash].Cut[3]; taken != tip && lane.TermOf(taken.Height) == 0 {
				t.Fatalf("a block takes the retired key's segment %d", taken.Height)
			}
		}
		if forked := w.status(0).Forked; len(forked) > 0 {
			t.Errorf("the lanes %v count as forked", forked)
		}
	})
}

func TestASeamPausesTheFeedBriefly(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s := seamStory(8*second, Change{At: 3 * second, Rotate: [][]int{{0}, everyone}[seed%2], Replace: [][]int{nil, {1}}[seed/2]})
		s.Seed, s.Tick, s.Delay = seed, 20*ms, 150*ms
		outcome := direct(t, s, func(w *world) {
			w.runUntil(2500 * ms)
			var longest time.Duration
			for w.now < 7*second {
				began, at := w.now, w.judge.finalTime()
				w.runWhile(1500*ms, func() bool { return w.judge.finalTime() == at })
				longest = max(longest, w.now-began)
			}
			t.Logf("%v: the longest pause is %v", s.Changes[0], longest)
		})
		mustSee(t, outcome, "handovers", 1)
	}
}

func TestAnOperatorWhoseStoredHandoversAreDamagedLearnsThemAgain(t *testing.T) {
	t.Parallel()
	s := seamStory(8*second, Change{At: 2 * second, Rotate: everyone})
	s.Changes = append(s.Changes, Change{At: 4500 * ms, Rules: true})
	direct(t, s, func(w *world) {
		w.runWhile(8*second, func() bool { return w.genesis.Latest().Term() < 2 })
		w.runUntil(w.now + 300*ms)
		m := w.machines[0]
		m.end(Stop, 100*ms)
		m.disk.Corrupt(dataDirectory+"/"+committees.File, 0)
	})
}

func TestAllMayStopAtASeamThatTakesACheckpoint(t *testing.T) {
	t.Parallel()
	direct(t, seamStory(14*second, Change{At: 4 * second, Rotate: everyone}), func(w *world) {
		// The first block after a long silence takes a checkpoint.
		w.runUntil(2 * second)
		w.network.loses = func(_, _ int, message []byte) bool {
			return message[0] == replica.TagConsensus && !carries[*consensus.Change](message)
		}
		w.runUntil(5 * second)
		w.network.loses = nil
		for _, m := range w.machines {
			m.slowStage[replica.Serve] = spell{until: 8 * second, delay: time.Hour}
		}
		w.runUntil(8 * second)
		if head := w.judge.head; w.judge.blocks[head.Block].Next == nil || head.Result.Checkpoint == (protocol.Hash{}) || !w.inFirstTerm() {
			t.Fatalf("the story did not stop at a seam with a checkpoint, before the handover was stored: %+v", head.Commit)
		}
		for _, m := range w.machines {
			m.end(PowerCut, 100*ms)
		}
		w.runWhile(4*second, w.inFirstTerm)
	})
}

func TestAShorterTickDoesNotMakeOperatorsThinkThemselvesFarBehind(t *testing.T) {
	t.Parallel()
	s := story(12 * second)
	s.Tick, s.Upgrade = 500*ms, true // the newest rules would shorten it
	direct(t, s, func(w *world) {
		w.Changes = []Change{{}} // for the judge to look out for handovers
		w.runUntil(4 * second)
		change := &protocol.Change{Committee: w.genesis.Successor()}
		change.Committee.Params.Tick = 20 * protocol.Millisecond
		for _, key := range w.keys[:w.genesis.Quorum()] {
			vote, err := change.Committee.Approve(w.genesis, key)
			if err != nil {
				t.Fatal(err)
			}
			change.Approvals = append(change.Approvals, vote)
		}
		p := w.machines[1].process
		p.post(p.replica.Offer(change))
		w.runWhile(4*second, w.inFirstTerm)
		w.runUntil(w.now + second)
		w.machines[3].slowStage[replica.Order] = spell{until: 12 * second, delay: 1500 * ms}
		w.runUntil(12 * second)
		if joins := w.status(3).Counts.Joins; joins > 0 {
			t.Errorf("an operator that was a little late joined from a checkpoint %d times", joins)
		}
	})
}

func TestKeysThatComeAfterTheSeamAreTakenWithNoRestart(t *testing.T) {
	t.Parallel()
	for name, late := range map[string][]int{"one": {1}, "more than f": {1, 2}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			direct(t, seamStory(12*second, Change{At: 2 * second, Rotate: everyone}), func(w *world) {
				w.runWhile(3*second, func() bool { return len(w.machines[0].ring) == 1 })
				rings := map[int][]*protocol.PrivateKey{}
				for _, seat := range late {
					rings[seat], w.machines[seat].ring = w.machines[seat].ring, w.machines[seat].ring[:1]
				}
				w.runWhile(5*second, w.inFirstTerm)
				w.runUntil(w.now + 5*second)
				for _, seat := range late {
					m := w.machines[seat]
					if behind := w.status(seat).Behind; !strings.Contains(behind, "lacks the key") {
						t.Fatalf("without its key, operator %d is behind for the reason %q", seat, behind)
					}
					m.ring = rings[seat]
					m.process.post(m.process.replica.SeekKey)
					w.redial(seat)
				}
			})
		})
	}
}
