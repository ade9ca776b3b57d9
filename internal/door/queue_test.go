package door_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/protocol"
)

// trial plays random events on a few ordered streams.
type trial struct {
	*rig
	wires    [4]*wire
	senders  map[protocol.ID]*wire // of the calls that are not listed
	calls    []protocol.Tx
	lastOf   map[*wire]uint64
	abandons map[*wire]bool
}

func (t *trial) step(random *rand.Rand) {
	at := random.IntN(len(t.wires))
	w, call := t.wires[at], t.Sign(uint64(1+len(t.calls)), 8)
	recent := slices.Concat(t.calls[max(len(t.calls)-8, 0):], []protocol.Tx{call})
	switch event := random.IntN(16); event {
	case 0:
		w.Closed(nil)
		t.abandons[w], t.wires[at] = true, t.dialOrdered()
	case 1, 2:
		t.desk.SetRoom(random.IntN(4))
	case 3, 4:
		w.release(recent...)
	case 5:
		t.desk.Relayed(t.ID(recent[0]))
	case 6, 7:
		t.wait(time.Duration(random.IntN(4)) * protocol.Heartbeat)
	default:
		t.calls, t.senders[t.ID(call)] = append(t.calls, call), w
		if event == 8 {
			w.submitInVain(call)
		} else {
			w.submit(call)
		}
	}
	t.checkOrder()
}

func (t *trial) checkOrder() {
	t.run()
	t.take()
	for _, frame := range t.drafted {
		item := frame.Items[0]
		if !frame.Admitted(0) {
			continue
		}
		w := t.senders[item.ID]
		if w == nil || item.Body.Tx().Nonce() < t.lastOf[w] {
			t.Fatalf("call %d is listed twice, or after call %d", item.Body.Tx().Nonce(), t.lastOf[w])
		}
		t.lastOf[w] = item.Body.Tx().Nonce()
		delete(t.senders, item.ID)
	}
	t.drafted = nil
}

func TestEveryCallOfAnOpenStreamIsListedInOrderOrRefused(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		tr := &trial{rig: newRig(t, nil), senders: map[protocol.ID]*wire{}, lastOf: map[*wire]uint64{}, abandons: map[*wire]bool{}}
		for i := range tr.wires {
			tr.wires[i] = tr.dialOrdered()
		}
		for range 150 {
			tr.step(random)
		}
		tr.wait(3 * time.Second)
		tr.checkOrder()
		tr.wait(protocol.Heartbeat) // in which the door writes the last refusals
		for _, w := range tr.wires {
			for _, frame := range heard[*protocol.Refusals](w) {
				for _, refusal := range frame.Items {
					delete(tr.senders, refusal.ID)
				}
			}
		}
		for id, w := range tr.senders {
			if !tr.abandons[w] {
				t.Fatalf("seed %d: %v has no answer", seed, id)
			}
		}
	}
}
