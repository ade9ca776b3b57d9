package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"tidewater/internal/core/pool"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/seam"
	"tidewater/internal/knownbug"
	"tidewater/protocol"
)

// linkedDoor stands for a separate door with one client. It goes on reading while its core takes nothing from its link.
type linkedDoor struct {
	client    *wire
	stream    seam.Stream
	line      *desk.Line
	heldUntil time.Duration
	onTheWay  []*seam.Batch
	refusals  map[protocol.ID]protocol.Code
}

func (p *process) linkDoor() *linkedDoor {
	d := &linkedDoor{client: p.dial(0), refusals: map[protocol.ID]protocol.Code{}}
	d.client.hear = func(refusal protocol.Refusal) { d.refusals[refusal.ID] = refusal.Code }
	d.stream, d.line = seam.Stream(len(p.allWires)), p.desk.Attach(d)
	var pulse func()
	pulse = func() {
		d.hand(&seam.Batch{})
		p.world.after(5*ms, pulse)
	}
	pulse()
	return d
}

func (d *linkedDoor) hand(batch *seam.Batch) {
	batch.Sent = d.client.since()
	if d.onTheWay = append(d.onTheWay, batch); d.client.now >= d.heldUntil {
		for _, batch := range d.onTheWay {
			d.line.Hand(batch)
		}
		d.onTheWay = nil
	}
}

func (d *linkedDoor) read(item pool.Item) {
	d.client.frames = append(d.client.frames, []pool.Item{item})
	d.hand(&seam.Batch{Events: []seam.Event{{Stream: d.stream, Kind: seam.Submit, Count: 1}}, Items: []seam.Item{{Body: item.Body, ID: item.ID, Ref: item.Ref}}})
}

func (d *linkedDoor) Backlog() int { return 0 }

func (d *linkedDoor) Deliver(delivery *seam.Delivery) {
	for _, send := range delivery.Sends {
		d.client.Send(delivery.Frames[send.Frame])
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
				if c.core || c.stall < seam.MaxHold {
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
		var passed error
		if _, refused := doors[1][0].refusals[a.ID]; !refused && second < first {
			passed = errors.New("B passed A, which was not refused")
		}
		knownbug.Always(t, passed)
		w.Storm = w.now
	})
}
