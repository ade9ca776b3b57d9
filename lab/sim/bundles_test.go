package sim

import (
	"errors"
	"fmt"
	"testing"

	"tidewater/client/sender"
	"tidewater/internal/core/pool"
	"tidewater/internal/replica"
	"tidewater/protocol"
)

// streamStory has a streamer alone on a network that has begun. The judge holds its calls to their order and their outcomes.
func streamStory(t *testing.T, s Scenario, script func(*streamer)) Outcome {
	t.Helper()
	return direct(t, s, func(w *world) {
		w.clients.stopped, w.shedsNothing, w.startsSafely = true, true, true
		trader := w.newStreamer(w.bundlers.accounts...)
		w.runUntil(3 * second)
		script(trader)
		w.Storm = w.now
	})
}

func (t *ticket) ordered() bool { return t != nil && t.outcomes != nil && t.outcomes[0].Err == nil }

// The twin of TestALiarBringsNoCallAheadOfOneThatSomeOperatorsRefused.
func TestOnAStreamALiarBringsNoCallAheadOfOneThatSomeOperatorsRefused(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			calls := tradeThroughRefusals(t, seed, func(s *streamer) []*ticket { return []*ticket{s.send(1+s.random.IntN(2), nil)} })
			expectReceiptsOrTooFast(t, calls)
		})
	}
}

// The twin of TestACallThatExpiresInABlackoutIsNotPassedThoughItsRelayIsSlow.
func TestOnAStreamACallThatExpiresInABlackoutIsNotPassedThoughItsRelayIsSlow(t *testing.T) {
	t.Parallel()
	var order, cancel *ticket
	streamStory(t, story(10*second), func(s *streamer) {
		s.network.loses = func(_, _ int, message []byte) bool { return message[0] == replica.TagSupply }
		s.machines[0].process.write([]pool.Item{s.fresh(second)}, 0, false)
		s.blackOutAfter(func() { order = s.send(1, nil) })
		s.chain.Lifetime = 5 * second
		cancel = s.send(1, order)
		s.runUntil(s.now + second)
		s.network.loses = nil
	})
	if !cancel.ordered() || order.ordered() && order.outcomes[0].Entry.Position > cancel.outcomes[0].Entry.Position {
		t.Errorf("the order ended as %+v, and its cancel as %+v", order, cancel)
	}
}

// sendUnread sends two calls, of which no copy is read before they expire.
func (s *streamer) sendUnread() *ticket {
	call := s.send(2, nil)
	for ; s.trueTime() < call.ID.UnitExpiry(); s.runUntil(s.now + ms) {
		for _, l := range s.legs {
			if l.wire != nil {
				l.wire.stopped = true
			}
		}
	}
	for operator := range s.legs {
		s.Cut(operator)
	}
	return call
}

func TestACallThatNobodyReadsEndsAsNeverWithinThreeSecondsOfItsExpiry(t *testing.T) {
	t.Parallel()
	scenario := story(0)
	scenario.Liars = []int{2}
	streamStory(t, scenario, func(s *streamer) {
		s.machines[2].liar.bundleLies = bundleLies{bodiless: 1}
		call := s.sendUnread()
		s.runUntil(call.ID.UnitExpiry().Time().Sub(epoch) + 3*second)
		if call.outcomes == nil {
			t.Fatal("it has no outcome")
		}
		if never, ok := errors.AsType[*sender.NeverError](call.outcomes[1].Err); !ok || never.Proof.Verify(s.genesis) != nil {
			t.Errorf("it ended with %v", call.outcomes[1].Err)
		}
	})
}

func TestTrapALiarsRingCannotSwapAChain(t *testing.T) {
	t.Parallel()
	scenario := story(0)
	scenario.Liars, scenario.Delay = []int{3}, 5*ms
	outcome := streamStory(t, scenario, func(s *streamer) {
		s.machines[3].liar.bundleLies = bundleLies{}
		for range 20 {
			order := s.bundlers.sign(protocol.ID{}, 2*second, 1)
			s.bundlers.ring(order, s.bundlers.sign(order.ID, 2*second, 1))
			s.runUntil(s.now + 170*ms)
		}
	})
	mustSee(t, outcome, "bundles ordered after another", 20)
	mustSee(t, outcome, "lies: a ring", 100)
}

// The watermark has passed its expiry, and the horizon has not.
func TestACallStaysOpenWhileTheNetworkStandsStill(t *testing.T) {
	t.Parallel()
	scenario := story(20 * second)
	scenario.Liars = []int{2}
	outcome := streamStory(t, scenario, func(s *streamer) {
		liar := s.machines[2].liar
		liar.bundleLies, liar.omit = bundleLies{bodiless: 1}, 0
		call := s.sendUnread()
		for s.judge.finalTime() < call.ID.UnitExpiry()+200*protocol.Millisecond {
			s.runUntil(s.now + 10*ms)
		}
		s.network.loses = func(_, _ int, message []byte) bool { return message[0] == replica.TagConsensus }
		s.runUntil(s.now + 14*second)
		s.network.loses = nil
		for _, m := range s.machines {
			m.flake(s.now + second)
		}
		s.runUntil(s.now + second)
	})
	mustSee(t, outcome, "outcomes: never", 1)
}
