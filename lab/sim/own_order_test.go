package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/pool"
	"tidewater/internal/door/deskapi"
	"tidewater/internal/set"
)

// hungDoor says one word to its desk, and no more.
type hungDoor struct{}

func (hungDoor) Deliver(*deskapi.Delivery) {}
func (hungDoor) Renew(deskapi.Lease)       {}
func (hungDoor) Backlog() int              { return 0 }

// expectOwnOrder demands that every call has a position, and that no lane has two the wrong way round.
func (w *world) expectOwnOrder(t *testing.T, calls []pool.Item) {
	t.Helper()
	for i, b := range calls[1:] {
		a := calls[i]
		first, known := w.judge.positions[a.ID]
		if second := w.judge.positions[b.ID]; !known || second < first {
			t.Fatalf("calls %d and %d have positions %d and %d", i, i+1, first, second)
		}
		for lane, report := range w.judge.reports {
			if stamp, listed := report[b.ID]; listed && stamp < report[a.ID] {
				t.Fatalf("lane %d lists call %d before call %d", lane, i+1, i)
			}
		}
	}
}

// A door hangs at every operator, so relays wait 100 ms, and each checkpoint finds some for its sweep.
// The client is at those doors but for a few, until it moves and sends all that has no position again.
func TestAClientKeepsItsOrderWhileDoorsHang(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ operators, reached int }{{5, 1}, {5, 2}, {9, 2}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			scenario := story(0)
			scenario.Operators, scenario.Tick, scenario.Delay = c.operators, 10*ms, ms
			direct(t, scenario, func(w *world) {
				w.clients.stopped = true
				w.runUntil(3 * second)
				for _, m := range w.machines {
					m.process.desk.Attach(hungDoor{}).Hand(&deskapi.Batch{})
				}
				var calls []pool.Item
				for reached := c.reached; w.now < 8*second; w.runUntil(w.now + 10*ms) {
					if w.now > 6*second && reached < c.operators && w.oneIn(8) {
						for _, call := range calls {
							if _, ended := w.judge.positions[call.ID]; !ended {
								w.machines[reached].process.write([]pool.Item{call}, 0, false)
							}
						}
						reached++
					}
					calls = append(calls, w.fresh(3*second))
					for _, m := range w.machines[:reached] {
						m.process.write(calls[len(calls)-1:], 0, false)
					}
				}
				w.runUntil(w.now + 2*second)
				w.expectOwnOrder(t, calls)
				w.Storm = w.now // only now, since doors shed in a storm
			})
		})
	}
}

// A client loses and regains operators at random, and may frame its calls otherwise when it sends them again.
func TestAClientKeepsItsOrderWhomeverItReaches(t *testing.T) {
	t.Parallel()
	for seed, delay := range []time.Duration{ms, 10 * ms, 60 * ms, 140 * ms} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			scenario := story(0)
			scenario.Seed, scenario.Tick, scenario.Delay = uint64(seed), 20*ms, delay
			direct(t, scenario, func(w *world) {
				w.clients.stopped = true
				w.runUntil(3 * second)
				var lags []time.Duration
				for _, m := range w.machines {
					if lags = append(lags, w.upTo(delay)); !w.oneIn(4) {
						m.process.desk.Attach(hungDoor{}).Hand(&deskapi.Batch{})
					}
				}
				send := func(operator int, frame []pool.Item) {
					p := w.machines[operator].process
					p.after(lags[operator], func() { p.write(frame, 0, false) })
				}
				ended := func(call pool.Item) bool { _, ok := w.judge.positions[call.ID]; return ok }
				var calls []pool.Item
				for reached := set.Of(0); w.now < 7*second; w.runUntil(w.now + 15*ms) {
					switch operator := w.random.IntN(w.Operators); {
					case reached.Has(operator) && reached.Len() > 1 && w.oneIn(12):
						reached = reached.Without(set.Of(operator))
					case !reached.Has(operator) && w.oneIn(24):
						reached.Add(operator)
						for frame := range slices.Chunk(slices.DeleteFunc(slices.Clone(calls), ended), 1+w.random.IntN(3)) {
							send(operator, frame)
						}
					}
					calls = append(calls, w.fresh(4*second), w.fresh(4*second))
					for operator := range reached.All() {
						send(operator, calls[len(calls)-2:])
					}
				}
				w.runUntil(w.now + 3*second)
				w.expectOwnOrder(t, calls)
				w.Storm = w.now
			})
		})
	}
}
