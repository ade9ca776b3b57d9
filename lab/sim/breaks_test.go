package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/pool"
	"tidewater/internal/core/replica"
	"tidewater/internal/knownbug"
)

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
		backwards := slices.Clone(frame)
		slices.Reverse(backwards)
		send(frame, backwards)
		w.runUntil(w.now + 2*ms)
	}
}

// breakFrames overloads the order. One operator gets every frame back to front, and so lists it as a liar would.
func (w *world) breakFrames(victim int) {
	// Reports cost the order nothing once their transactions are out, and peers must fetch the victim's frames first.
	// So it is near them all.
	for operator := range w.Operators {
		for _, p := range w.pairsOf(operator) {
			if p.delay = 2 * w.Tick; slices.Contains(p.operators[:], victim) {
				p.delay = ms
			}
		}
	}
	w.overload(func(frame, backwards []pool.Item) {
		// Past the doors, which would shed a third and leave the lane near its limit.
		for index, m := range w.machines {
			if p, items := m.process, frame; p != nil {
				if index == victim {
					items = backwards
				}
				p.arrive(replica.Frame{Stamp: p.clock.Now(), Source: &p.sources[0], Items: items})
			}
		}
	})
}

// The other stories are arranged. Here a client has only the doors, and the map that the seed deals. It picks on
// the leader, whose reports are never late, and succeeds on about five maps of eight. Every attempt is judged.
func TestAClientCanGetAnHonestLanePutOutThroughTheDoors(t *testing.T) {
	t.Parallel()
	var seen error
	for s := story(24 * second); seen == nil && s.Seed <= 16; s.Seed++ {
		direct(t, s, func(w *world) {
			victim, others := w.genesis.Leaders[0], w.genesis.Leaders[1:]
			lag := func() time.Duration { return (w.trueTime() - w.judge.finalFrontier(victim)).Duration() }
			w.runUntil(2 * second)
			w.overload(func(frame, backwards []pool.Item) {
				w.submit(backwards, []int{victim}, 0, false)
				w.submit(frame, others, 0, false)
			})
			w.runUntil(8 * second)
			if lag() > 3*second && (w.trueTime()-w.judge.finalTime()).Duration() < second {
				seen = fmt.Errorf("seed %d: over 5 s after the flood, blocks leave an honest lane %v behind", s.Seed, lag())
			}
			if w.runUntil(23 * second); lag() > 2*second {
				t.Errorf("seed %d: the lane is still %v late", s.Seed, lag())
			}
		})
	}
	knownbug.Always(t, seen)
}

func TestALaneThatOverloadsTheOrderIsLeftOutUntilItIsNeeded(t *testing.T) {
	t.Parallel()
	direct(t, story(8*second), func(w *world) {
		w.clients.stopped = true
		w.runUntil(2 * second)
		w.breakFrames(3)
		w.runUntil(5 * second)
		if lag := (w.trueTime() - w.judge.finalFrontier(3)).Duration(); lag < second {
			t.Fatalf("blocks still take the lane, %v late", lag)
		}
		w.machines[2].end(Kill, 3*second)
		w.runUntil(8*second - ms)
		if lag := (w.trueTime() - w.judge.finalTime()).Duration(); lag > 2*second {
			t.Fatalf("after a crash the feed trails by %v", lag)
		}
	})
}

// A client gets honest operator 3 put out, while in most runs operator 4 runs twice and lies. The
// judge holds the run to every promise, and the honest lane is back within its first term.
func TestAnHonestLaneThatAClientGetsPutOutCostsNoPromise(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		s := story(24 * second)
		if s.Lying = seed > 0; s.Lying {
			s.Seed, s.Twins = seed, []int{4}
		}
		direct(t, s, func(w *world) {
			w.runUntil(2 * second)
			w.breakFrames(3)
			w.runUntil(8 * second)
			if lag := (w.trueTime() - w.judge.finalFrontier(3)).Duration(); !s.Lying && lag < second {
				t.Fatalf("the lane was not put out, and is %v late", lag)
			}
			w.runUntil(23 * second)
			if lag := (w.trueTime() - w.judge.finalFrontier(3)).Duration(); lag > 2*second {
				t.Errorf("seed %d: the lane is still %v late", seed, lag)
			}
		})
	}
}
