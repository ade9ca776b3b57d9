package sim

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/internal/knownbug"
	"tidewater/internal/replica"
	"tidewater/protocol"
)

var floodSeeds = flag.Uint64("flood-seeds", 2, "on how many maps a client tries to get an honest lane put out")

// overload slows the order, and has send deliver many frames, each with its reverse.
func (w *world) overload(send func(frame, backwards []pool.Item)) {
	for _, m := range w.machines {
		m.slowStage[replica.Order] = spell{until: w.now + 2*second, delay: 400 * ms}
	}
	for range 150 {
		frame := make([]pool.Item, 400)
		for i := range frame {
			frame[i] = w.fresh(4 * second)
		}
		send(frame, backwardsOf(frame))
		w.runUntil(w.now + 2*ms)
	}
}

func backwardsOf[T any](frame []T) []T {
	backwards := slices.Clone(frame)
	slices.Reverse(backwards)
	return backwards
}

// breaker is an author that breaks up frames, into single transactions or by listing each backwards.
type breaker struct {
	replica.Faithful
	singly bool
	self   int
	tick   protocol.Stamp
}

// Propose keeps the other lanes a tick behind its own. Its replica soon refuses the frames
// and only relays them, a tick later, and reports of what is out already break nothing.
func (b breaker) Propose(lanes *lane.Lanes, parent []consensus.Tip) ([]consensus.Tip, bool) {
	freshest, ok := lanes.Propose(parent)
	if !ok {
		return nil, false
	}
	return lanes.ProposeUpTo(parent, func(lane int) protocol.Stamp {
		if lane == b.self {
			return protocol.MaxStamp
		}
		return freshest[b.self].Frontier - b.tick*3/2
	})
}

func (b breaker) List(w *lane.Writer, run *pool.Run, stamp protocol.Stamp) {
	txs, length := backwardsOf(run.Txs), len(run.Txs)
	if b.singly {
		length = 1
	}
	for part := range slices.Chunk(txs, length) {
		w.List(pool.NewRun(part), stamp)
	}
}

// flood hands the replicas 40,000 transactions a second, past the doors, which would shed some. Each gets what
// framed makes of a frame, and always from another trusted connection, so that none can be singled out.
func (w *world) flood(length time.Duration, framed func(operator int, frame []pool.Item) [][]pool.Item) {
	for end := w.now + length; w.now < end; w.runUntil(w.now + 10*ms) {
		frame := make([]pool.Item, 400)
		for i := range frame {
			frame[i] = w.freshOf(4*second, 1)
		}
		for _, m := range w.machines {
			for _, items := range framed(m.operator, frame) {
				if p := m.process; p != nil {
					p.arrive(replica.Frame{Stamp: p.clock.Now(), Source: &pool.Source{Credit: 1 << 20}, Items: items})
				}
			}
		}
	}
}

// breakFrames has an operator break up a flood's frames.
func (w *world) breakFrames(liar int, singly bool, length time.Duration) {
	// Reports cost the order nothing once their transactions are out, and peers must fetch a backward frame first.
	// So the liar is near them all.
	w.centreOn(liar)
	r := w.machines[liar].process.replica
	r.Author = breaker{singly: singly, self: liar, tick: protocol.SpanOf(w.Tick)}
	w.flood(length, func(_ int, frame []pool.Item) [][]pool.Item {
		w.judge.framed(backwardsOf(frame))
		return [][]pool.Item{frame}
	})
	r.Author = replica.Faithful{}
}

func (w *world) centreOn(centre int) {
	for operator := range w.Operators {
		for _, p := range w.pairsOf(operator) {
			if p.delay = 2 * w.Tick; slices.Contains(p.operators[:], centre) {
				p.delay = ms
			}
		}
	}
}

// lagOf returns how far final blocks leave a lane behind their watermark.
func (w *world) lagOf(lane int) time.Duration {
	return (w.judge.finalTime() - w.judge.finalFrontier(lane)).Duration()
}

// A client has only the doors, and the map that the seed deals. It picks on the leader, whose reports are never late.
func TestAClientCannotGetAnHonestLanePutOutThroughTheDoors(t *testing.T) {
	t.Parallel()
	for s := story(24 * second); s.Seed < *storySeed+*floodSeeds; s.Seed++ {
		direct(t, s, func(w *world) {
			victim, others := w.genesis.Leaders[0], w.genesis.Leaders[1:]
			w.runUntil(2 * second)
			w.overload(func(frame, backwards []pool.Item) {
				w.submit(backwards, []int{victim}, 0, false)
				w.submit(frame, others, 0, false)
			})
			w.runUntil(8*second - ms)
			if lag := w.lagOf(victim); lag > second {
				t.Errorf("seed %d: over 5 s after the flood, blocks leave an honest lane %v behind", s.Seed, lag)
			}
			w.runUntil(23 * second)
			if lag := (w.trueTime() - w.judge.finalFrontier(victim)).Duration(); lag > 2*second {
				t.Errorf("seed %d: the lane is %v late", s.Seed, lag)
			}
		})
	}
}

func TestAClientThatKeepsFramingOtherwiseForOneOperatorGetsNoLanePutOut(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		frameLength int
		length      time.Duration
	}{{1, 1500 * ms}, {pool.MaxRun, 5 * second}} {
		direct(t, story(c.length+5*second), func(w *world) {
			victim := w.genesis.Leaders[0]
			w.runUntil(2 * second)
			w.centreOn(victim)
			w.flood(c.length, func(operator int, frame []pool.Item) [][]pool.Item {
				if operator != victim {
					return [][]pool.Item{frame}
				}
				return slices.Collect(slices.Chunk(backwardsOf(frame), c.frameLength))
			})
			w.runUntil(w.now + 2*second)
			if lag, leader := w.lagOf(victim), w.status(victim).Consensus.Leader; lag > second || leader != victim {
				t.Errorf("with frames of %d the lane of leader %d is %v behind, and operator %d leads", c.frameLength, victim, lag, leader)
			}
		})
	}
}

// breakAsLeader fails unless a leader that breaks up frames for some time is deposed, and its lane left out.
func breakAsLeader(t *testing.T, seed uint64, singly bool, length time.Duration) (seen error) {
	t.Helper()
	s := story(14 * second)
	s.Seed = seed
	direct(t, s, func(w *world) {
		liar, last := w.genesis.Leaders[0], w.genesis.Leaders[4]
		w.clients.stopped = true
		w.runUntil(2 * second)
		w.breakFrames(liar, singly, length)
		w.runUntil(w.now + 2*second)
		if lag, leader := w.lagOf(liar), w.status(last).Consensus.Leader; lag < second || leader == liar {
			seen = fmt.Errorf("singly %v: blocks take the lane of operator %d, %v behind, and operator %d leads", singly, liar, lag, leader)
		}
		w.machines[last].end(Kill, 3*second)
		w.runUntil(w.now + 3*second - ms)
		if lag := (w.trueTime() - w.judge.finalTime()).Duration(); lag > 2*second {
			t.Fatalf("singly %v: after a crash the feed trails by %v", singly, lag)
		}
	})
	return seen
}

func TestALeaderThatBreaksUpFramesIsDeposedAndItsLaneLeftOutUntilItIsNeeded(t *testing.T) {
	t.Parallel()
	if err := errors.Join(breakAsLeader(t, *storySeed, true, 1200*ms), breakAsLeader(t, *storySeed, false, 5*second)); err != nil {
		t.Error(err)
	}
}

func TestALeaderThatListsFramesBackwardsIsOutInFourSeconds(t *testing.T) {
	t.Parallel()
	var seen error
	for seed := *storySeed; seen == nil && seed < *storySeed+16; seed++ {
		seen = breakAsLeader(t, seed, false, 4*second)
	}
	knownbug.Always(t, seen)
}

// Operator 3 is put out and then behaves, while in most runs operator 4 runs twice and lies. The
// judge holds the run to every promise, and the lane is back after its first term.
func TestALaneThatIsPutOutBesideALiarCostsNoPromise(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		s := story(30 * second)
		if s.Lying = seed > 0; s.Lying {
			s.Seed, s.Twins = seed, []int{4}
		}
		direct(t, s, func(w *world) {
			// Single transactions are no offence while they are usual.
			w.runUntil(2 * second)
			w.flood(100*ms, func(_ int, frame []pool.Item) [][]pool.Item { return [][]pool.Item{frame} })
			w.runUntil(8 * second)
			w.breakFrames(3, true, 1200*ms)
			w.runUntil(14 * second)
			if lag := (w.trueTime() - w.judge.finalFrontier(3)).Duration(); !s.Lying && lag < second {
				t.Fatalf("the lane was not put out, and is %v late", lag)
			}
			w.runUntil(29 * second)
			if lag := (w.trueTime() - w.judge.finalFrontier(3)).Duration(); lag > 2*second {
				t.Errorf("seed %d: the lane is still %v late", seed, lag)
			}
		})
	}
}
