package sim

import (
	"testing"

	"tidewater/internal/set"
)

// All refuse an order, so its cancel waits. Then one operator admits another copy of the order, and the rest relay that.
func TestACopyOfARefusedOrderTakesNoTurnBehindItsCancel(t *testing.T) {
	t.Parallel()
	direct(t, story(0), func(w *world) {
		w.clients.stopped = true
		w.runUntil(3 * second)
		m := w.newMaker(set.Set{})
		whileRefusing := func(operators int, send func()) {
			for operator, machine := range w.machines {
				machine.process.refusing = operator < operators
			}
			send()
			w.runUntil(w.now + 2*w.Delay)
		}
		whileRefusing(w.Operators, func() { m.call(1) })
		whileRefusing(0, func() { m.call(1) })
		whileRefusing(w.Operators-1, func() {
			for operator := range w.Operators {
				m.send(m.calls[0].frame, operator)
			}
		})
		whileRefusing(0, func() { w.runUntil(w.now + second) })
		order, placed := w.judge.positions[m.calls[0].ID]
		if cancel := w.judge.positions[m.calls[1].ID]; !placed || cancel <= order {
			t.Errorf("the order has position %d, and its cancel %d", order, cancel)
		}
		w.Storm = w.now
	})
}
