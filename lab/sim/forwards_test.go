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

// A plain POST is forwarded. The flood does not ask for that, so it has no allowance, and fills the bound on what is lonely.
func TestAFloodToOneOperatorLeavesRoomForWhatItForwards(t *testing.T) {
	t.Parallel()
	s := story(time.Minute)
	s.MaxExpiry = 30 * second
	w := newWorld(s, nil)
	outcome := w.guard(func() {
		w.begin()
		w.clients.stopped = true
		w.runUntil(2 * second)
		w.withholdBodies()
		var flood, trader refusalCounter
		p := w.machines[3].process
		send := func(client *refusalCounter, calls int) {
			frame := replica.Frame{Stamp: p.clock.Now(), Source: new(pool.Source), Forward: client == &trader, Client: client}
			for range calls {
				frame.Items = append(frame.Items, w.freshOf(29*second, 4096))
			}
			p.arrive(frame)
			w.runUntil(w.now + 5*ms)
		}
		for flood.busy == 0 && w.now < 10*second {
			send(&flood, 16)
		}
		send(&trader, 1)
		if w.runUntil(w.now + second); flood.busy == 0 || trader.busy > 0 {
			t.Errorf("%d calls of the flood were refused, and %d of the trader", flood.busy, trader.busy)
		}
	})
	if outcome.Violation != nil {
		t.Fatal(outcome.Violation)
	}
}
