package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// Every door reads A, which takes 15 ms to reach the core, and B 20 ms later. A's expiry is near the limit.
func TestAnExpiryIsJudgedByTheStampThatTheLaneSigns(t *testing.T) {
	t.Parallel()
	for _, over := range []time.Duration{-8 * ms, 8 * ms} {
		t.Run(fmt.Sprint(over), func(t *testing.T) {
			t.Parallel()
			direct(t, story(0), func(w *world) {
				w.clients.stopped = true
				w.runUntil(2 * second)
				var doors []*linkedDoor
				for _, m := range w.machines {
					doors = append(doors, m.process.linkDoor())
				}
				read := func(item pool.Item, wait time.Duration) {
					for _, d := range doors {
						d.heldUntil = w.now + 15*ms
						d.read(item)
					}
					w.runUntil(w.now + wait)
				}
				w.runUntil(3 * second)
				a, b := w.fresh(w.MaxExpiry+over), w.fresh(2*second)
				read(a, 20*ms)
				read(b, 2*second)
				order := []pool.Item{a, b}
				if over > 0 {
					for lane, d := range doors {
						if _, listed := w.judge.reports[lane][a.ID]; listed || d.refusals[a.ID] != protocol.CodeExpiryTooFar {
							t.Errorf("operator %d lists it (%t), or answers %v", lane, listed, d.refusals)
						}
					}
					read(a, second)
					order = []pool.Item{b, a}
				}
				w.expectOwnOrder(t, order)
				w.Storm = w.now
			})
		})
	}
}
