package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/replica"
	"tidewater/protocol"
)

// The others go on acknowledging the liar's lane, so every cut owes it. A leader that must fetch it makes long blocks.
// Meanwhile the liar lists bundles that it gives to nobody, and each holds the horizon for its grace.
func TestALaneThatTheLeaderLacksDelaysNoProofOfNever(t *testing.T) {
	t.Parallel()
	for name, forges := range map[string]bool{"the leader has put it out": true, "it is kept from the leader": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := story(time.Minute)
			s.Tick, s.Bundles = 100*ms, true
			var told strings.Builder
			w := newWorld(s, &told)
			outcome := w.guard(func() {
				w.begin()
				w.setDelays(99 * ms)
				w.clients.stopped = true
				leader, liar := w.genesis.Leaders[0], w.genesis.Leaders[2]
				if w.runUntil(3 * second); forges {
					w.supplyForgery(liar, leader)
				}
				w.network.loses = func(from, to int, message []byte) bool {
					return from == liar && (message[0] == replica.TagSupply || !forges && to == leader && message[0] == replica.TagSegment)
				}
				var watermark, horizon time.Duration // their longest lags
				for end := w.now + 20*second; w.now < end; w.runUntil(w.now + 100*ms) {
					w.admit(w.bundlers.sign(protocol.ID{}, 100*ms, 1), liar)
					status := w.status(leader)
					watermark, horizon = max(watermark, (w.trueTime()-status.Result.Time).Duration()), max(horizon, (w.trueTime()-status.Horizon).Duration())
				}
				t.Logf("the watermark trailed by up to %v, and the horizon by %v", watermark, horizon)
				if ignored := strings.Contains(told.String(), "it supplies badly signed bundles"); ignored != forges || w.status(leader).Consensus.Leader != leader {
					t.Error("the set-up failed")
				}
				if horizon >= neverWithin || forges && watermark > 600*ms {
					t.Error("that is too long")
				}
			})
			if outcome.Violation != nil {
				t.Error(outcome.Violation)
			}
		})
	}
}

// The leader makes its blocks as long as it can without losing its seat, and lists bundles that nobody has.
func TestALeaderThatMakesLongBlocksDelaysNoProofOfNever(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ tick, delay, dawdle time.Duration }{{20 * ms, 10 * ms, 400 * ms}, {20 * ms, 80 * ms, 500 * ms}, {100 * ms, 99 * ms, 700 * ms}} {
		s := story(time.Minute)
		s.Tick, s.Bundles = c.tick, true
		w := newWorld(s, nil)
		outcome := w.guard(func() {
			w.begin()
			w.setDelays(c.delay)
			w.clients.stopped = true
			m, honest := w.machines[w.genesis.Leaders[0]], w.genesis.Leaders[2]
			m.twin, m.liar = true, &liar{machine: m}
			w.runUntil(3 * second)
			m.liar.dawdle, m.liar.bodiless = c.dawdle, 1
			w.clients.exposed = append(w.clients.exposed, w.bundlers.sign(protocol.ID{}, second, 1).Body.Bundle())
			var lag time.Duration
			for end := w.now + 10*second; w.now < end; w.runUntil(w.now + 20*ms) {
				lag = max(lag, (w.trueTime() - w.status(honest).Horizon).Duration())
			}
			if leader := w.status(honest).Consensus.Leader; lag < second || lag >= neverWithin || leader != m.operator {
				t.Errorf("with %+v the horizon trailed by %v, and operator %d leads", c, lag, leader)
			}
		})
		if outcome.Violation != nil {
			t.Error(outcome.Violation)
		}
	}
}

func (w *world) setDelays(delay time.Duration) {
	for operator := range w.Operators {
		for _, p := range w.pairsOf(operator) {
			p.delay = delay
		}
	}
}

// supplyForgery has an operator list a bundle, and give one peer a badly signed copy.
func (w *world) supplyForgery(liar, victim int) {
	w.network.loses = func(from, to int, message []byte) (forged bool) {
		if from != liar || to != victim || message[0] != replica.TagSupply {
			return false
		}
		message = slices.Clone(message)
		for bundle := range bundlesIn(message, w.genesis.Network()) {
			bundle[len(bundle)-1] ^= 1
			forged = true
		}
		if forged {
			w.after(0, func() { w.deliver(from, to, message) })
		}
		return forged
	}
	w.admit(w.bundlers.sign(protocol.ID{}, 4*second, 1), liar)
	w.runUntil(w.now + 2*second)
}
