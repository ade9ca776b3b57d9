package sim

import (
	"fmt"
	"slices"
	"testing"

	"tidewater/internal/core/pool"
	"tidewater/internal/replica"
	"tidewater/internal/set"
)

// expectCallsInOrder lets the maker's calls end, and demands that every lane keeps their order.
func (m *maker) expectCallsInOrder(t *testing.T) {
	t.Helper()
	m.network.loses = nil
	m.runUntil(m.now + 3*second)
	var items []pool.Item
	for _, c := range m.calls {
		items = append(items, c.Item)
	}
	m.expectOwnOrder(t, items)
	m.Storm = m.now
}

func TestACallThatExpiresInABlackoutIsNotPassed(t *testing.T) {
	t.Parallel()
	expireInABlackout(t, 0, func(m *maker) { m.expectCallsInOrder(t) })
}

func TestACallThatExpiresInABlackoutIsNotPassedThoughItsRelayIsSlow(t *testing.T) {
	t.Parallel()
	expireInABlackout(t, 1, func(m *maker) {
		m.network.loses = nil
		m.runUntil(m.now + 4*second)
		if order, cancel := m.judge.positions[m.calls[0].ID], m.judge.positions[m.calls[1].ID]; cancel < order {
			t.Errorf("the order has position %d, and its cancel %d", order, cancel)
		}
		m.Storm = m.now
	})
}

// expireInABlackout stops all operators while only one lane has an order, which expires before they are back.
// The client replays it, and then its cancel. No body comes from a peer, so strangers' calls ahead of it hold up its relay.
func expireInABlackout(t *testing.T, strangers int, then func(*maker)) {
	t.Helper()
	direct(t, story(10*second), func(w *world) {
		w.clients.stopped, w.shedsNothing, w.startsSafely = true, true, true
		w.runUntil(3 * second)
		w.network.loses = func(_, _ int, message []byte) bool { return message[0] == replica.TagSupply }
		for range strangers {
			w.machines[0].process.write([]pool.Item{w.fresh(second)}, 0, false)
		}
		order := &call{Item: w.fresh(second)}
		w.machines[0].process.write([]pool.Item{order.Item}, 0, false)
		w.runUntil(w.now + 200*ms)
		for _, m := range w.machines {
			m.end(Kill, 4*second)
		}
		unready := func(m *machine) bool { return m.process == nil || m.process.desk.Unready() != "" }
		for limit := w.now + 10*second; w.now < limit && slices.ContainsFunc(w.machines, unready); {
			w.runUntil(w.now + 10*ms)
		}
		m := w.newMaker(set.Set{})
		m.calls = []*call{order}
		for operator := range w.Operators {
			m.send(m.calls, operator)
		}
		m.call(1)
		w.runUntil(w.now + second)
		then(m)
	})
}

// One operator admits the order, and is slow to say so. The others refuse it, and get more copies while its cancel waits.
func TestACallThatIsSentAgainTakesNoTurnBehindLaterOnes(t *testing.T) {
	t.Parallel()
	for _, refused := range [][]bool{{true}, {false, true}, {false, false}} {
		t.Run(fmt.Sprint(refused), func(t *testing.T) {
			direct(t, story(0), func(w *world) {
				w.clients.stopped = true
				w.runUntil(3 * second)
				m := w.newMaker(set.Set{})
				w.network.loses = func(from, _ int, message []byte) bool { return from == 0 && message[0] == replica.TagSegment }
				step := func(refusing bool, act func()) {
					for _, machine := range w.machines[1:] {
						machine.process.refusing = refusing
					}
					act()
					w.runUntil(w.now + 2*w.Delay)
				}
				step(true, func() { m.call(1); m.call(1) })
				step(false, func() { m.call(1) })
				for _, refusing := range refused {
					step(refusing, func() {
						for operator := range w.Operators {
							m.send(m.calls[1:2], operator)
						}
					})
				}
				step(false, func() {})
				m.expectCallsInOrder(t)
			})
		})
	}
}
