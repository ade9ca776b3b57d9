package sim

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/rules/rulestest"
	"tidewater/internal/replica"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// Operator 1 lists a bundle that nobody else gets, and loses it. Then operator 2 goes down.
func TestABodyThatIsLostHoldsNoProofBack(t *testing.T) {
	t.Parallel()
	wipe := Fault{Kind: EmptyDisk, Who: []int{1}, At: 3 * second, For: 200 * ms}
	restart := Fault{Kind: Kill, Who: []int{1}, At: 4 * second, For: 200 * ms}
	down := Fault{Kind: Kill, Who: []int{2}, At: 13 * second, For: 8 * second}
	for name, s := range map[string]Scenario{
		"an empty disk":   story(22*second, wipe, down),
		"two restarts":    story(22*second, wipe, restart, down),
		"a replaced seat": seamStory(22*second, Change{At: 3 * second, Replace: []int{1}}, down),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s.MaxExpiry = 15 * second
			direct(t, s, func(w *world) {
				w.clients.stopped = true
				w.runUntil(2 * second)
				w.network.loses = func(_, _ int, message []byte) bool { return message[0] == replica.TagSupply }
				bundle := w.signBundle(protocol.ID{}, 12*second, 1, 8, protocol.KeyFromSeed([32]byte{7}))
				w.admit(bundle, 1)
				w.runUntil(19 * second)
				if _, listed := w.judge.reports[1][bundle.ID]; !listed || len(w.judge.positions) > 0 {
					t.Fatal("the set-up failed")
				}
				if pinned := w.judge.pinned(bundle.ID.UnitExpiry() + 1); pinned != "" {
					t.Error("the network", pinned)
				}
				w.network.loses = nil
			})
		})
	}
}

// marker signs marks whatever the rules.
type marker struct{ replica.Faithful }

func (marker) Seal(w *lane.Writer, now protocol.Stamp, acks []uint64) *lane.Segment {
	w.Mark(lane.Marks{Lost: 1}, 0)
	return w.Seal(now, acks)
}

// The last release could read neither such a block, nor a log with such a segment.
func TestNoMarkIsTakenBeforeItsEdition(t *testing.T) {
	t.Parallel()
	w := newWorld(story(20*second), nil)
	var marked [][]byte // signatures
	outcome := w.guard(func() {
		w.begin()
		for _, m := range w.machines {
			m.book = rulestest.Earlier(6)
		}
		w.runUntil(2 * second)
		liar, began := w.status(0).Consensus.Leader, w.trueTime()
		w.machines[liar].process.replica.Author = marker{}
		w.judge.signers[liar].swaps++ // which excuses the mark
		joiner := w.machines[(liar+1)%w.Operators]
		joiner.end(Kill, 10*ms)
		joiner.disk, joiner.stale, joiner.staleSince = disk.NewMemory(1), true, w.now
		w.judge.swapped(joiner, 0)
		w.network.loses = func(from, to int, message []byte) bool {
			if from == liar && message[0] == replica.TagSegment {
				if h := lane.ReadHeader(protocol.NewReader(message[1:]), w.genesis); h.Marked() {
					marked = append(marked, h.Signature[:])
				}
			}
			return to == joiner.operator && message[0] == replica.TagConsensus && w.now < 4*second
		}
		w.runUntil(12 * second)
		log := joiner.process.log
		if err := log.Scan(log.First(), func(record wal.Record) error {
			if slices.ContainsFunc(marked, func(signature []byte) bool { return bytes.Contains(record.Data, signature) }) {
				return errors.New("an operator with an empty disk stored a marked segment")
			}
			return nil
		}); err != nil {
			t.Error(err)
		}
		if late := began + protocol.Second; w.judge.finalFrontier(liar) > late || w.judge.finalTime() < late {
			t.Error("a block took a marked segment, or the network stopped")
		}
	})
	if outcome.Violation != nil {
		t.Fatal(outcome.Violation)
	}
}

// No block then becomes final again to tell the rules, and none is proposed until the lanes are read.
func TestOperatorsThatAllRestartAtACheckpointTakeMarks(t *testing.T) {
	t.Parallel()
	s := story(10 * second)
	s.Delay, s.Tick = 2*ms, 100*ms
	direct(t, s, func(w *world) {
		w.clients.stopped = true
		for w.runUntil(second); !w.judge.head.Result.HasCheckpoint(); {
			w.runUntil(w.now + ms)
		}
		leader := w.status(0).Consensus.Leader
		w.machines[leader].end(Kill, time.Hour)
		w.network.loses = func(int, int, []byte) bool { return true }
		w.runUntil(w.now + second)
		stopped := w.judge.head.Result
		for _, m := range w.machines {
			if m.operator != leader {
				m.end(Kill, 10*ms)
			}
		}
		w.network.loses = nil
		if w.runUntil(w.now + 5*second); !stopped.HasCheckpoint() || w.judge.head.Result == stopped {
			t.Errorf("the network stopped at block %d, and is at %d", stopped.Height, w.judge.head.Result.Height)
		}
	})
}
