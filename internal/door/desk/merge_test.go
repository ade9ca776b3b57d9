package desk

import (
	"testing"
	"time"

	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
)

type quietDoor struct{ deskapi.Door }

func (quietDoor) Renew(deskapi.Lease) {}

func TestTheVoterIsWokenOnlyOnceEveryDoorHasPassedWhatItAwaits(t *testing.T) {
	const ms = time.Millisecond
	var d Desk
	var queues [2]queue
	m := &d.merge
	m.handed, m.framed = make(chan struct{}, 1), make(chan struct{}, 1)
	hand := func(door int, sent, complete time.Duration) {
		m.add(&queues[door], 0, &deskapi.Batch{Sent: sent, Pending: sent - complete}, nil, deskapi.Credit{}, new(deskapi.Delivery))
	}
	for door := range queues {
		m.join(&queues[door], 0, &Line{door: quietDoor{}}, Limits{})
		hand(door, 10*ms, 2*ms)
	}
	m.take(11*ms, protocol.Second)
	handed := d.Handed(8 * ms)
	for _, step := range []struct {
		door           int
		sent, complete time.Duration
		woken          int
	}{{0, 12 * ms, 5 * ms, 0}, {0, 13 * ms, 11 * ms, 0}, {1, 14 * ms, 9 * ms, 0}, {1, 15 * ms, 10 * ms, 1}} {
		if hand(step.door, step.sent, step.complete); len(handed) != step.woken {
			t.Fatalf("%+v: woken %d times", step, len(handed))
		}
	}
	if len(d.Handed(8*ms)) == 0 {
		t.Error("what was handed over during a pass wakes nobody")
	}
	if m.take(16*ms, 2*protocol.Second); len(d.Handed(0)) > 0 {
		t.Error("the voter is woken with nothing new")
	}
}
