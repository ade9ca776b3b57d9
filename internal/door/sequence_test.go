package door_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/internal/door"
	"tidewater/internal/door/admit"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/seam"
	"tidewater/internal/knownbug"
	"tidewater/protocol"
)

// call is a transaction of one account, and has the nonce 251 times number.
func (r *rig) call(number uint64) protocol.Tx { return r.Sign(251*number, 8) }

func (r *rig) dialOrdered() *wire {
	w := r.dial(1)
	w.SetOptions(seam.Ordered)
	return w
}

// submitInVain has the desk refuse a frame.
func (w *wire) submitInVain(txs ...protocol.Tx) {
	w.behind = "starting"
	w.submit(txs...)
	w.run()
	w.behind = ""
}

func (w *wire) release(txs ...protocol.Tx) {
	var release protocol.Release
	for _, tx := range txs {
		release.IDs = append(release.IDs, w.ID(tx))
	}
	w.say(&release)
}

// expectAdmitted fails unless just these have been admitted since the last call, in this order.
func (r *rig) expectAdmitted(txs ...protocol.Tx) {
	r.Helper()
	if err := r.checkAdmitted(txs...); err != nil {
		r.Fatal(err)
	}
}

func (r *rig) checkAdmitted(txs ...protocol.Tx) error {
	r.run()
	r.take()
	var got, want []uint64
	for _, frame := range r.drafted {
		for i, item := range frame.Items {
			if frame.Admitted(i) {
				got = append(got, item.Body.Nonce())
			}
		}
	}
	for _, tx := range txs {
		want = append(want, tx.Nonce())
	}
	if r.drafted = nil; !slices.Equal(got, want) {
		return fmt.Errorf("nonces %v are admitted, want %v", got, want)
	}
	return nil
}

func TestACancelWaitsUntilItsRefusedOrderIsReleased(t *testing.T) {
	r := newRig(t, nil)
	w, order, cancel, stranger := r.dialOrdered(), r.call(1), r.call(2), r.Sign(1, 8)
	w.submitInVain(order)
	w.submit(cancel)
	w.submit(stranger)
	r.expectAdmitted(stranger)
	w.release(order)
	r.expectAdmitted(cancel)

	plain := r.dial(2)
	plain.submitInVain(order)
	plain.submit(cancel)
	r.expectAdmitted(cancel)
}

func TestAnotherAccountPassesNoCallThatWaits(t *testing.T) {
	r := newRig(t, nil)
	w, order, cancel, stranger := r.dialOrdered(), r.call(1), r.call(2), r.Sign(1, 8)
	w.submitInVain(order)
	w.submit(cancel)
	w.submit(stranger)
	w.release(order)
	knownbug.Always(t, r.checkAdmitted(cancel, stranger))
}

func TestACancelWaitsOnlyUntilItsRefusedOrderIsRelayed(t *testing.T) {
	r := newRig(t, nil)
	w, order, cancel := r.dialOrdered(), r.call(1), r.call(2)
	w.submitInVain(order)
	w.submit(cancel)
	r.expectAdmitted()
	r.desk.Relayed(r.ID(order))
	r.wait(admit.Interval)
	r.expectAdmitted(cancel)
}

func TestAnotherCopyOfARefusedOrderTakesItsPlace(t *testing.T) {
	r := newRig(t, nil)
	w, first, second, cancel := r.dialOrdered(), r.call(1), r.call(2), r.call(3)
	w.submitInVain(first)
	w.submitInVain(second)
	w.submit(cancel)
	w.submit(second)
	r.expectAdmitted()
	w.submit(first)
	r.expectAdmitted(first, second, cancel)
}

func TestACancelWaitsForAnOrderInItsOwnFrame(t *testing.T) {
	r := newRig(t, nil)
	w, order, cancel := r.dialOrdered(), r.SignUntil(0, 8, r.clock()+60*protocol.Second), r.call(1)
	w.submit(order, cancel)
	r.expectAdmitted()
	w.release(order)
	r.expectAdmitted(cancel)
}

func TestACancelWaitsForAnOrderThatTheDoorRefusedUnchecked(t *testing.T) {
	r := newRig(t, func(_ *door.Config, c *desk.Config) {
		window := seam.Credit{Items: 1, Bytes: 1 << 20}
		c.Limits = desk.Limits{FirstWindow: window, Window: window, Watches: 100, MailBytes: 1 << 20}
	})
	w, filler, order, cancel := r.dialOrdered(), r.call(1), r.call(2), r.call(3)
	w.submit(filler)
	w.submit(order)
	r.expectAdmitted(filler)
	w.submit(cancel)
	if r.expectAdmitted(); w.refused(protocol.CodeBusy) != 1 {
		t.Fatalf("the client heard %v", w.heard)
	}
	w.release(order)
	r.expectAdmitted(cancel)
}

func TestTheBackendsRefusalRecallsWhatIsOnItsWay(t *testing.T) {
	r := newRig(t, nil)
	w, order, cancel := r.dialOrdered(), r.call(1), r.call(3)
	w.submit(order)
	w.submit(r.call(2))
	r.run()
	r.drafted[0].Client.Refuse([]protocol.Refusal{{ID: r.ID(order), Code: protocol.CodeBehind}})
	if !r.drafted[1].Recalled.Load() {
		t.Error("the next frame may still be listed")
	}
	r.admitted()
	w.submit(cancel)
	r.expectAdmitted()
	w.release(order)
	r.expectAdmitted(cancel)
}

func TestNothingWaitsLongForItsTurn(t *testing.T) {
	r := newRig(t, nil)
	w, order := r.dialOrdered(), r.SignUntil(0, 8, r.clock()+4*protocol.Second)
	idle := func(span time.Duration) {
		for range span / protocol.Heartbeat {
			r.wait(protocol.Heartbeat)
			r.expectAdmitted()
		}
	}
	calls := []protocol.Tx{r.call(1), r.call(2), r.call(3)}
	w.submitInVain(order)
	w.submit(calls[0])
	idle(1500 * time.Millisecond)
	w.submit(calls[1])
	if idle(1250 * time.Millisecond); w.refused(protocol.CodeBusy) != 2 {
		t.Fatalf("the client heard %v", w.heard)
	}
	w.release(calls[:2]...)
	w.submit(calls[2])
	idle(time.Second)
	r.wait(600 * time.Millisecond) // in which the order expires
	r.expectAdmitted(calls[2])
}

func TestOneRefusalDoesNotHoldAClientThatReleasesNothingForEver(t *testing.T) {
	r := newRig(t, nil)
	w := r.dialOrdered()
	w.submitInVain(r.SignUntil(0, 8, r.clock()+5*protocol.Second))
	for number := range uint64(32) {
		w.submit(r.SignUntil(251*(1+number), 8, r.clock()+20*protocol.Second))
		r.wait(protocol.Heartbeat)
		r.admitted()
	}
	last := r.SignUntil(251*33, 8, r.clock()+20*protocol.Second)
	w.submit(last)
	r.expectAdmitted(last)
}

func TestALateFeedShortensTheWaitForATurn(t *testing.T) {
	r := newRig(t, nil)
	w := r.dialOrdered()
	r.lag = 1500 * time.Millisecond
	w.submitInVain(r.call(1))
	w.submit(r.call(2))
	r.wait(1200 * time.Millisecond)
	r.take()
	if r.expectAdmitted(); w.refused(protocol.CodeBusy) != 1 {
		t.Errorf("the client heard %v", w.heard)
	}
}

func TestAStreamThatReleasesNothingIsClosed(t *testing.T) {
	r := newRig(t, func(_ *door.Config, c *desk.Config) { c.Memory = 1 << 20 })
	w := r.dialOrdered()
	for number := range uint64(30) {
		w.submitInVain(r.call(number))
	}
	w.submit(r.call(30))
	if r.expectAdmitted(); !w.closed {
		t.Error("it is still open")
	}
}
