package door_test

import (
	"slices"
	"testing"

	"tidewater/internal/door"
	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
)

// call is a transaction of one account, and has the nonce 251 times number.
func (r *rig) call(number uint64) protocol.Tx { return r.Sign(251*number, 8) }

// submitInVain has the desk refuse a frame.
func (w *wire) submitInVain(txs ...protocol.Tx) {
	w.behind = "starting"
	w.submit(txs...)
	w.run()
	w.behind = ""
}

// expectAdmitted fails unless just these have been admitted since the last call, in this order.
func (r *rig) expectAdmitted(txs ...protocol.Tx) {
	r.Helper()
	r.run()
	r.take()
	var got, want []uint64
	for _, frame := range r.drafted {
		for i, item := range frame.Items {
			if frame.Admitted(i) {
				got = append(got, item.Body.Tx().Nonce())
			}
		}
	}
	for _, tx := range txs {
		want = append(want, tx.Nonce())
	}
	if r.drafted = nil; !slices.Equal(got, want) {
		r.Fatalf("nonces %v are admitted, want %v", got, want)
	}
}

func TestNoFrameWaitsBehindARefusedOrExpiredOne(t *testing.T) {
	r := newRig(t, nil)
	w := r.dial(1)
	w.submitInVain(r.call(1))
	w.submit(r.call(2))
	r.expectAdmitted(r.call(2))
	w.submit(r.SignUntil(0, 8, r.clock()-20*protocol.Millisecond), r.call(3))
	r.expectAdmitted(r.call(3))
}

func TestAReleaseFrameOfAnEarlierClientIsIgnored(t *testing.T) {
	r := newRig(t, nil)
	w, id := r.dial(1), r.ID(r.call(1))
	w.submit(r.call(1))
	w.Read(append([]byte{4, 0, 0, 0, 1}, id[:]...), r.now)
	w.submit(r.call(2))
	r.expectAdmitted(r.call(1), r.call(2))
	if len(w.heard) > 0 || w.closed {
		t.Errorf("the client heard %v", w.heard)
	}
}

// A door of release 0.6.0 flags an ordered stream's events, and hands over its Releases and the door's own refusals.
func TestTheDeskKeepsNoOrderForAnEarlierDoor(t *testing.T) {
	const ordered, answered deskapi.Flags = 16, 32
	r := newRig(t, nil)
	final := r.call(9)
	r.seal(final)
	link := &tappedLink{tap: func(b *deskapi.Batch) {
		if len(b.Events) == 0 {
			return
		}
		stream := b.Events[0].Stream
		b.Events = slices.Insert(b.Events, 0, deskapi.Event{Stream: stream, Kind: deskapi.Release, Count: 1},
			deskapi.Event{Stream: stream, Kind: deskapi.Decline, Flags: answered, Count: 1})
		b.IDs = slices.Insert(b.IDs, 0, r.ID(r.call(0)), r.ID(r.call(1)))
		for i := range b.Events {
			b.Events[i].Flags |= ordered
		}
	}}
	r.door = door.New(r.config)
	link.line = r.desk.Attach(r.door.Join(link))
	w := r.dial(1)
	w.submit(r.call(2))
	w.say(&protocol.Watch{IDs: []protocol.ID{r.ID(final)}})
	r.expectAdmitted(r.call(2))
	if receipts := heard[*protocol.Receipts](w); len(receipts) != 1 || receipts[0].Entries[0].ID != r.ID(final) {
		t.Errorf("the client heard %v", w.heard)
	}
}
