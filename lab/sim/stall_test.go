package sim

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"tidewater/internal/core/pool"
	"tidewater/internal/door"
	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
)

// linkedDoor stands for a separate door with one client. It goes on reading while its core takes nothing from its link.
type linkedDoor struct {
	*doorLink
	door     *door.Door
	client   *wire
	refusals map[protocol.ID]protocol.Code
}

func (p *process) linkDoor() *linkedDoor {
	d := &linkedDoor{door: door.New(p.doorConfig()), client: p.dial(0), refusals: map[protocol.ID]protocol.Code{}}
	d.client.hear = func(refusal protocol.Refusal) { d.refusals[refusal.ID] = refusal.Code }
	d.doorLink = p.link(d.door)
	for range p.allWires { // the last has the name by which the process finds its wire
		d.client.stream = d.door.Open(d.client, netip.IPv6Loopback(), 0, true)
	}
	var tick func()
	tick = func() {
		d.door.Tick()
		d.door.Flush()
		p.world.after(5*ms, tick)
	}
	tick()
	return d
}

func (d *linkedDoor) read(item pool.Item) {
	d.client.submit([]pool.Item{item}, false)
	if batch, _ := d.door.Next(); batch != nil {
		d.door.Finish(batch)
	}
}

// Every operator reads A at one door, and B 10 ms later at another. A is held up on its way to the lane.
func TestNoStallOfADoorOrACoreLetsALaterTransactionPass(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		stall time.Duration
		core  bool // it is paused, and then reads the second door's link first
	}{{200 * ms, false}, {900 * ms, false}, {1500 * ms, false}, {200 * ms, true}, {900 * ms, true}, {1500 * ms, true}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			direct(t, story(0), func(w *world) {
				w.clients.stopped = true
				w.runUntil(2 * second)
				var doors [][2]*linkedDoor
				for _, m := range w.machines {
					doors = append(doors, [2]*linkedDoor{m.process.linkDoor(), m.process.linkDoor()})
				}
				w.runUntil(3 * second)
				a, b := w.fresh(4*second), w.fresh(4*second)
				for i, pair := range doors {
					if pair[0].heldUntil = w.now + c.stall + 50*ms; c.core {
						pair[1].heldUntil = w.now + c.stall
						w.machines[i].process.pause(c.stall)
					}
					pair[0].read(a)
				}
				w.runUntil(w.now + 10*ms)
				for _, pair := range doors {
					pair[1].read(b)
				}
				w.runUntil(w.now + 4*second)
				if c.core || c.stall < deskapi.MaxHold {
					w.expectOwnOrder(t, []pool.Item{a, b})
				} else {
					for lane, pair := range doors {
						if _, listed := w.judge.reports[lane][a.ID]; listed || pair[0].refusals[a.ID] != protocol.CodeBehind {
							t.Errorf("operator %d lists it (%t), or answers %v", lane, listed, pair[0].refusals)
						}
					}
				}
				w.Storm = w.now // only now, since doors shed in a storm
			})
		})
	}
}

// Every operator reads A, and then B at another door. All but the first are held up with A for longer than
// the lane waits, and relay it behind B before their own copies come.
func TestWhatIsRelayedWhileItsDoorStallsKeepsItsPlaceOrIsRefused(t *testing.T) {
	t.Parallel()
	direct(t, story(0), func(w *world) {
		w.clients.stopped = true
		w.runUntil(2 * second)
		var doors [][2]*linkedDoor
		for _, m := range w.machines {
			doors = append(doors, [2]*linkedDoor{m.process.linkDoor(), m.process.linkDoor()})
		}
		w.runUntil(3 * second)
		for _, pair := range doors[1:] {
			pair[0].heldUntil = w.now + 2500*ms
		}
		w.runUntil(w.now + 1500*ms)
		a, b := w.fresh(4*second), w.fresh(4*second)
		for _, pair := range doors {
			pair[0].read(a)
		}
		w.runUntil(w.now + ms)
		for _, pair := range doors {
			pair[1].read(b)
		}
		w.runUntil(w.now + 4*second)
		first, firstOrdered := w.judge.positions[a.ID]
		second, secondOrdered := w.judge.positions[b.ID]
		if !firstOrdered || !secondOrdered {
			t.Error("they are not both ordered")
		}
		for i, pair := range doors[1:] {
			if _, refused := pair[0].refusals[a.ID]; !refused && second < first {
				t.Errorf("B passed A, which operator %d did not refuse", i+1)
			}
		}
		w.Storm = w.now
	})
}
