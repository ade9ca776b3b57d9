package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/pool"
	"tidewater/internal/replica"
	"tidewater/protocol"
)

// Nodes hold back no call for another, so these stories run the real client, on each of its two ways to keep an order.
// The judge holds every call to that order.

// sendOne gives the client one call. It returns nil if the client holds that back.
type sendOne func(*streamer) *ticket

func (send sendOne) onceOrTwice(s *streamer) (calls []*ticket) {
	for range 1 + s.random.IntN(2) {
		calls = append(calls, send(s))
	}
	return calls
}

func eachWay(t *testing.T, test func(*testing.T, sendOne)) {
	t.Helper()
	for name, send := range map[string]sendOne{
		"in format 1":                     (*streamer).sendAlone,
		"on a stream of several accounts": (*streamer).sendUnwarned,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, send)
		})
	}
}

// whileRefusing has the first operators refuse all for two delays, and the others nothing.
func (w *world) whileRefusing(operators int, act func()) {
	for operator, m := range w.machines {
		m.process.refusing = operator < operators
	}
	act()
	w.runUntil(w.now + 2*w.Delay)
}

// awaitReceipts demands a receipt for each call within a limit.
func (s *streamer) awaitReceipts(limit time.Duration, calls ...*ticket) {
	s.runWhile(limit, func() bool { return slices.ContainsFunc(calls, func(c *ticket) bool { return !c.ordered() }) })
}

// No operator lies about the order. On even seeds, lanes also turn away what doors have admitted.
// On every second pair, operator 0 says that it has refused every call.
func TestNoCallPassesAnEarlierOneThatSomeOperatorsRefused(t *testing.T) {
	t.Parallel()
	eachWay(t, func(t *testing.T, send sendOne) {
		for seed := range uint64(8) {
			var calls []*ticket
			streamStory(t, refusalStory(seed), func(s *streamer) {
				if seed%2 == 0 {
					s.Storm, s.shedsNothing = s.now+second, false
				}
				calls = s.throughRefusals(func(s *streamer) []*ticket {
					if seed%4 >= 2 {
						s.denyAll(0)
					}
					return send.onceOrTwice(s)
				})
			})
			expectReceiptsOrTooFast(t, calls)
		}
	})
}

// denyAll has an operator say busy of each open call that has left, whatever it does with them.
func (s *streamer) denyAll(operator int) {
	var refusals []protocol.Refusal
	for _, c := range s.tickets {
		if c.outcomes == nil && s.written[c.ID] {
			refusals = append(refusals, protocol.Refusal{ID: c.ID, Code: protocol.CodeBusy})
		}
	}
	s.hear(operator, &protocol.Refusals{Items: refusals})
}

// All refuse a call, so the order behind it waits. If the liar has the cancel, it lists only that, or hands it to the others.
func TestALiarBringsNoCancelAheadOfAnOrderThatWaitsForItsTurn(t *testing.T) {
	t.Parallel()
	eachWay(t, func(t *testing.T, send sendOne) {
		for _, c := range []struct {
			refusers int
			replayed bool
		}{{0, false}, {len(everyone), false}, {0, true}} {
			streamStory(t, story(0), func(s *streamer) {
				var calls []*ticket
				for _, refusers := range []int{s.Operators, 0, c.refusers} {
					s.whileRefusing(refusers, func() { calls = append(calls, send(s)) })
				}
				s.whileRefusing(0, func() {
					switch cancel := calls[2]; {
					case !s.written[cancel.ID]:
					case c.replayed:
						s.submit([]pool.Item{cancel.Item}, everyone, 0, false)
					default:
						s.admit(cancel.Item, 1)
					}
				})
				s.awaitReceipts(2*second, calls...)
			})
		}
	})
}

// Two operators are cut off from the other three, which then refuse the first call, as when they shed for the lag.
func TestASplitSwapsNoCalls(t *testing.T) {
	t.Parallel()
	eachWay(t, func(t *testing.T, send sendOne) {
		scenario := story(9*second, Fault{Kind: Partition, Who: everyone[3:], At: 3 * second, For: 3500 * ms})
		scenario.Delay, scenario.Tick, scenario.MaxExpiry = 10*ms, 20*ms, 10*second
		streamStory(t, scenario, func(s *streamer) {
			s.runUntil(4550 * ms)
			var calls []*ticket
			for _, refusers := range []int{3, 0, 0} {
				s.whileRefusing(refusers, func() { calls = append(calls, send(s)) })
			}
			s.runUntil(6500 * ms)
			s.awaitReceipts(3*second, calls...)
		})
	})
}

// Only one lane has the order when all stop, and it expires before they are back. No peer gets its body for a
// while after the cancel is given. Within its grace the order gets a position, and later it may end as never.
func TestACallThatExpiresInABlackoutIsNotPassed(t *testing.T) {
	t.Parallel()
	for withheld, inGrace := range map[time.Duration]bool{400 * ms: true, second: false} {
		streamStory(t, story(10*second), func(s *streamer) {
			s.withholdBodies()
			var order *ticket
			s.blackOutAfter(func() { order = s.sendAlone() })
			cancel := s.sendAlone()
			s.runUntil(s.now + withheld)
			s.network.loses = nil
			s.awaitReceipts(3*second, cancel)
			if inGrace && !order.ordered() {
				t.Errorf("the order ended as %+v", order.outcomes)
			}
		})
	}
}

// blackOutAfter stops all operators once what send sends has reached only the first, and returns when they are ready again.
func (s *streamer) blackOutAfter(send func()) {
	for operator := 1; operator < s.Operators; operator++ {
		s.legs[operator].lag += second // the blackout comes first
	}
	send()
	s.runUntil(s.now + 200*ms)
	for operator, m := range s.machines {
		s.legs[operator].lag %= second
		m.end(Kill, 4*second)
	}
	unready := func(m *machine) bool { return m.process == nil || m.process.desk.Unready() != "" }
	for limit := s.now + 10*second; s.now < limit && slices.ContainsFunc(s.machines, unready); {
		s.runUntil(s.now + 10*ms)
	}
}

// All refuse an order. One operator then admits another copy of it, and is slow to say so, while the rest refuse more copies.
func TestACopyOfARefusedOrderTakesNoTurnBehindItsCancel(t *testing.T) {
	t.Parallel()
	eachWay(t, func(t *testing.T, send sendOne) {
		for copies := range 3 {
			t.Run(fmt.Sprint(copies+1, " copies"), func(t *testing.T) {
				streamStory(t, story(0), func(s *streamer) {
					var order, cancel *ticket
					s.whileRefusing(s.Operators, func() { order = send(s) })
					s.whileRefusing(0, func() { cancel = send(s) })
					s.network.loses = func(from, _ int, message []byte) bool {
						return from == s.Operators-1 && message[0] == replica.TagSegment
					}
					for range copies + 1 {
						s.whileRefusing(s.Operators-1, func() { s.submit([]pool.Item{order.Item}, everyone, 0, false) })
					}
					s.whileRefusing(0, func() { s.network.loses = nil })
					s.awaitReceipts(second, order, cancel)
				})
			})
		}
	})
}
