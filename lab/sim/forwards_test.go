package sim

import (
	"testing"
	"time"

	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
	"tidewater/internal/replica"
	"tidewater/protocol"
	"tidewater/protocol/advice"
)

type refusalCounter struct{ busy int }

func (c *refusalCounter) Confirm() {}

func (c *refusalCounter) Refuse(refusals []protocol.Refusal) {
	for _, refusal := range refusals {
		if refusal.Code == protocol.CodeBusy {
			c.busy++
		}
	}
}

// Long calls go to one operator, each on a new connection, while no peer gets a body. They are far too few to crowd its lane by their count.
func TestWhatOnlyOneLaneListsIsBoundedInBytes(t *testing.T) {
	t.Parallel()
	const payload, length, gap, calls = 4096, 16, 5 * ms, 16_000
	const each = payload / advice.UnitBytes
	for name, forward := range map[string]bool{"forwarded": true, "with no word of that": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := story(time.Minute)
			s.MaxExpiry = 30 * second
			w := newWorld(s, nil)
			outcome := w.guard(func() {
				w.begin()
				w.clients.stopped = true
				w.runUntil(2 * second)
				w.withholdBodies()
				var client refusalCounter
				p := w.machines[3].process
				send := func() {
					frame := replica.Frame{Stamp: p.clock.Now(), Source: new(pool.Source), Forward: forward, Client: &client}
					for range length {
						frame.Items = append(frame.Items, w.freshOf(29*second, payload))
					}
					p.arrive(frame)
					w.runUntil(w.now + gap)
				}
				for range calls / length {
					send()
				}
				most := int(w.status(3).Window.Forwards.Bound) / each
				if !forward { // they show only once they are overdue
					most = ledger.MaxLonely(w.genesis)/2/each + length*int(3*second/2/gap)
				}
				if pending := calls - client.busy - int(w.judge.head.Result.Size); pending > most || pending < most/2 {
					t.Errorf("%d calls are pending, where the bound is %d", pending, most)
				}
				w.network.loses = nil
				w.runUntil(w.now + 10*second)
				refused := client.busy
				send()
				if w.runUntil(w.now + second); client.busy > refused || int(w.judge.head.Result.Size) < calls-refused {
					t.Errorf("%d more were refused once peers had the bodies, and %d of %d are ordered", client.busy-refused, w.judge.head.Result.Size, calls-refused)
				}
			})
			if outcome.Violation != nil {
				t.Fatal(outcome.Violation)
			}
		})
	}
}
