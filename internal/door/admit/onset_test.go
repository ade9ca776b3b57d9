package admit

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/core/backlog"
	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
)

// slowDoor is an operator whose checks are the limit, so nothing queues behind its desk. It reads a
// frame only when it has room in hand, and the rest of a surge waits unseen in its sockets.
type slowDoor struct {
	*bench
	sockets, hand, listed []heldFrame
	time                  float64 // that its processor has left, in admissions
	speed                 float64
	outage                time.Duration // more lag
	wishes                []Wish
	window                backlog.Window
	streams               [50]stream
	admitted, refused     int
}

type heldFrame struct {
	items []deskapi.Item
	at    time.Duration // when it was sent, and then when it was read
	from  *stream
}

const (
	frameLength = 10
	refusalCost = 0.08 // of an admission, half of which is the check
	handFrames  = capacity / frameLength / 6
)

func newSlowDoor() *slowDoor {
	d := &slowDoor{bench: newBench(open), speed: 1, wishes: []Wish{{Budget: unlimited}, {Budget: unlimited}}}
	for i := range d.streams {
		d.streams[i].ends[0] = Connection{Door: d, Stream: deskapi.Stream(i)}
	}
	d.Controller = New(Config{Seed: 1, Agree: func(wish Wish) (heard Wish) {
		heard, d.wishes = d.wishes[0], append(d.wishes[1:], wish)
		return heard
	}})
	return d
}

// run offers a multiple of the capacity, and returns the multiple that was admitted.
func (d *slowDoor) run(length time.Duration, load float64) float64 {
	d.admitted, d.refused = 0, 0
	for end := d.now + length; d.now < end; {
		d.now += step
		for range int(load * capacity * step.Seconds() / frameLength) {
			account := d.random.IntN(len(d.streams))
			d.sockets = append(d.sockets, heldFrame{d.frame(frameLength, body(uint64(account), 200)), d.now, &d.streams[account]})
		}
		d.time = min(d.time, 0)
		d.time += d.speed * capacity * step.Seconds()
		for d.time > 0 && len(d.sockets)+len(d.hand) > 0 {
			if len(d.sockets) > 0 && len(d.hand) < handFrames {
				d.read()
			} else {
				d.check()
			}
		}
		if d.now%Interval == 0 {
			d.observe()
		}
	}
	return float64(d.admitted) / capacity / length.Seconds()
}

func (d *slowDoor) read() {
	f := d.sockets[0]
	d.sockets = d.sockets[1:]
	if f.from.backlog = d.age(d.sockets); !f.from.takes(d.now, 0, f.items) {
		d.time, d.refused = d.time-refusalCost*frameLength, d.refused+frameLength
	} else {
		d.hand = append(d.hand, heldFrame{f.items, d.now, f.from})
	}
}

func (d *slowDoor) check() {
	f, codes := d.hand[0], make([]protocol.Code, frameLength)
	d.hand, d.time = d.hand[1:], d.time-frameLength/2
	d.Judge(d.now, f.items, []Frame{{End: frameLength, Age: d.now - f.at, From: &f.from.ends[0], Backlogged: d.age(d.sockets) > deskapi.MaxTrail/2}}, codes)
	if codes[0] == 0 {
		d.time -= frameLength / 2
		d.window.List(frameLength, 1)
		d.listed, d.admitted = append(d.listed, f), d.admitted+frameLength
	} else {
		d.refused += frameLength
	}
}

func (d *slowDoor) age(frames []heldFrame) time.Duration {
	if len(frames) == 0 {
		return 0
	}
	return d.now - frames[0].at
}

func (d *slowDoor) observe() {
	load := Load{Lag: 400*time.Millisecond + d.age(d.hand) + d.outage}
	for ; d.age(d.listed) > load.Lag; d.listed = d.listed[1:] {
		for _, it := range d.listed[0].items {
			d.Ordered(protocol.SpanOf(d.listed[0].at), []protocol.Unit{it.Body})
		}
	}
	d.window.Mark(protocol.SpanOf(d.now))
	d.window.Pass(protocol.SpanOf(d.now-load.Lag), protocol.SpanOf(d.now))
	load.Window = d.window.State()
	before := d.level
	if d.Observe(d.now, load); d.now%protocol.Heartbeat == 0 || d.level.Sheds() && !before.Sheds() {
		for i := range d.streams {
			d.streams[i].doors[0].allowance = 0
		}
		for _, grant := range d.Grants(d) {
			d.streams[grant.Stream].doors[0].allowance = grant.Rate
		}
	}
}

func TestASurgeThatHidesInTheSocketsIsMetAtOnce(t *testing.T) {
	t.Parallel()
	for _, load := range []float64{2, 5} {
		t.Run(fmt.Sprint(load), func(t *testing.T) {
			t.Parallel()
			d := newSlowDoor()
			if d.run(5*second, 0.95); d.refused > 0 {
				t.Fatalf("%d were refused below the capacity", d.refused)
			}
			d.run(550*time.Millisecond, load)
			asBefore(t, prompt, d.refused > 0, "nothing is refused yet")
			if d.run(200*time.Millisecond, load); d.refused == 0 {
				t.Error("nothing is refused yet")
			}
			d.run(1800*time.Millisecond, load)
			asBefore(t, shortQueue, d.age(d.sockets) <= deskapi.MaxTrail, d.age(d.sockets))
			if d.run(1200*time.Millisecond, load); d.age(d.sockets) > deskapi.MaxTrail {
				t.Errorf("frames still wait %v in the sockets", d.age(d.sockets))
			}
			left := (1 - load*refusalCost) / (1 - refusalCost)
			if carried := d.run(10*second, load); carried < 0.85*left {
				t.Errorf("it carried %.2f of its capacity, where refusing leaves %.2f", carried, left)
			}
			d.run(2*second, 0.5)
			if d.run(2*second, 0.5); d.refused > 0 {
				t.Errorf("%d were refused over 2 s after the surge", d.refused)
			}
		})
	}
}

// An operator that has just started is slow, and its clients have saved up retries.
func TestAColdStartsLowCapacityIsSoonForgotten(t *testing.T) {
	d := newSlowDoor()
	d.outage = 7 * second
	d.run(second, 0)
	d.outage, d.speed = 0, 0.15
	d.run(second, 1)
	d.speed = 1
	d.run(3*second, 0.5)
	if d.run(2*second, 0.5); d.refused > 0 {
		t.Errorf("%d were refused by an idle operator", d.refused)
	}
}

func TestDoorsThatAreTooLateToReadASurgeDoNotOpenTheLevel(t *testing.T) {
	t.Parallel()
	d := newSlowDoor()
	d.run(5*time.Second, 0.95)
	d.run(3*time.Second, 3)
	d.speed = 0.02
	d.run(second, 3)
	for end := d.now + 2*second; d.now < end; {
		if d.run(Interval, 3); d.budget > capacity {
			t.Fatalf("frames wait %v, and the budget is %.0f", d.Status().DoorWait, d.budget)
		}
	}
}
