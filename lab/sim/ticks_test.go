package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/core/pool"
	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
)

// calmWorld starts five operators with no clients.
func calmWorld(tick, delay time.Duration) *world { return seededCalmWorld(1, tick, delay) }

func seededCalmWorld(seed uint64, tick, delay time.Duration) *world {
	w := newWorld(Scenario{Seed: seed, Operators: 5, Tick: tick, MaxExpiry: 10 * second, Delay: delay, Gap: second, Storm: time.Hour}, nil)
	w.begin()
	w.clients.stopped = true
	return w
}

// Where links are short, a transaction waits for the next multiple of the tick, and for no other timer.
func TestATransactionWaitsForOneTick(t *testing.T) {
	const tick = 200 * ms
	leader := func(w *world) *machine { return w.machines[w.status(0).Consensus.Leader] }
	other := func(w *world) *machine { return w.machines[(leader(w).operator+1)%w.Operators] }
	for name, trouble := range map[string]func(*world){
		"none":          func(*world) {},
		"a dead lane":   func(w *world) { other(w).end(Kill, time.Hour) },
		"a dead leader": func(w *world) { leader(w).end(Kill, time.Hour) },
		"a far lane":    func(w *world) { other(w).slowLinks = spell{time.Hour, 150 * ms} },
		"a slow disk":   func(w *world) { other(w).slowDisk = spell{time.Hour, 150 * ms} },
		"a hung door":   func(w *world) { other(w).process.desk.Attach(hungDoor{}).Hand(&deskapi.Batch{}) },
		"a wrong clock": func(w *world) { leader(w).suffer(Fault{Kind: WrongClock, Amount: 70 * ms}, nil) },
		// Its blocks come late, and then two at once.
		"a stall": func(w *world) { leader(w).suffer(Fault{Kind: Pause, For: 350 * ms}, nil) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := calmWorld(tick, 2*ms)
			w.runUntil(6 * second)
			trouble(w)
			w.runUntil(9 * second)
			waits := w.waits(3 * second)
			// The simulator adds up to a tenth of a tick to each pass. One that a tick splits from its blockers waits for a second.
			if p50, worst := waits[len(waits)/2], waits[len(waits)-1]; len(waits) != 150 || p50 > tick*7/5 || worst > tick*5/2 {
				t.Errorf("%d transactions waited %v at the median, and %v at most", len(waits), p50, worst)
			}
		})
	}
}

// Were a block to go with the first n-f lanes, five liars that seal early would always be 5 of only 16.
func TestABlockTakesTheLanesThatComeJustAfterAQuorum(t *testing.T) {
	t.Parallel()
	w := calmWorld(100*ms, 2*ms)
	w.runUntil(6 * second)
	w.waits(second)
	for range 10 {
		w.waits(100 * ms)
		for lane := range w.Operators {
			if lag := w.lagOf(lane); lag > w.Tick/2 {
				t.Fatalf("at %v a block leaves lane %d %v behind", w.now, lane, lag)
			}
		}
	}
}

func TestAnIdleNetworkMakesFewBlocksAndGivesItsLeaderNoSlack(t *testing.T) {
	t.Parallel()
	w := calmWorld(20*ms, 100*ms)
	w.runUntil(20 * second) // the slack of the start has gone
	before := w.status(0).Consensus
	for end := w.now + 10*second; w.now < end; w.runUntil(w.now + 10*ms) {
		status := w.status(0)
		// The settled time takes a second agreement, on the news that the first is final.
		const agreement = 800 * protocol.Millisecond
		if lag := w.trueTime() - status.Result.Time; lag > agreement {
			t.Fatalf("at %v the watermark trails by %v", w.now, lag.Duration())
		}
		if settled := status.Result.Settled(); settled != 0 && status.Result.Time-settled > agreement {
			t.Fatalf("at %v the settled time trails the watermark by %v", w.now, (status.Result.Time - settled).Duration())
		}
		if least := 500*ms + w.machines[0].process.nearest()*5/4; status.Consensus.Allowance > least+w.Tick {
			t.Fatalf("at %v the leader may trail by %v, and by %v on a busy network", w.now, status.Consensus.Allowance, least)
		}
	}
	if after := w.status(0).Consensus; after.View != before.View || after.Final-before.Final > 51 || after.Final-before.Final < 49 {
		t.Errorf("10 s made %d blocks and %d views", after.Final-before.Final, after.View-before.View)
	}
}

func (p *process) nearest() time.Duration {
	trip := time.Hour
	for peer := range p.Operators {
		trip = min(trip, p.clock.RoundTrip(peer))
	}
	return trip
}

// breakQuietSpell ends spell i with a transaction for some operators, and runs until that has its position.
func (w *world) breakQuietSpell(i, reached int) (sent time.Duration) {
	w.Storm = 0 // in which doors refuse at random
	w.runUntil(time.Duration(i+2)*3*second + time.Duration(i)*27*ms)
	item, sent := w.fresh(second), w.now
	for _, m := range w.machines[:reached] {
		m.process.write([]pool.Item{item}, 0, true)
	}
	for _, done := w.judge.positions[item.ID]; !done && w.now < sent+second; _, done = w.judge.positions[item.ID] {
		w.runUntil(w.now + ms)
	}
	return sent
}

func TestTheFirstTransactionAfterAQuietSpellWaitsForNoIdleTimer(t *testing.T) {
	for _, reached := range []int{5, 1} {
		t.Run(fmt.Sprint("sent to ", reached), func(t *testing.T) {
			t.Parallel()
			w := calmWorld(10*ms, ms)
			for i := range 8 {
				sent := w.breakQuietSpell(i, reached)
				if took := w.now - sent; took > 6*w.Tick {
					t.Errorf("at %v it took %v", sent, took)
				}
				// A venue's delay of a taker ends as soon as on a busy network.
				ends, settled := w.judge.finalTime()+200*protocol.Millisecond, protocol.Stamp(0)
				if w.runUntil(w.now + 200*ms + 4*w.Tick); w.status(0).Result.Time < ends {
					t.Errorf("at %v the watermark is %v short", w.now, (ends - w.status(0).Result.Time).Duration())
				}
				for end := w.now + 2*w.Tick; w.now < end; w.runUntil(w.now + ms) {
					settled = max(settled, new(w.status(0).Result).Settled())
				}
				if settled < ends {
					t.Errorf("at %v the settled time is %v short", w.now, (ends - settled).Duration())
				}
			}
		})
	}
}
