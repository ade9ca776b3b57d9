package door_test

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/door"
	"tidewater/internal/door/admit"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
)

// call is a transaction of one account, and has the nonce 251 times number.
func (r *rig) call(number uint64) protocol.Tx { return r.Sign(251*number, 8) }

func (r *rig) dialOrdered() *wire {
	w := r.dial(1)
	w.SetOptions(deskapi.Ordered)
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

// idle lets time pass, in which nothing may be admitted.
func (r *rig) idle(span time.Duration) {
	r.Helper()
	for range span / protocol.Heartbeat {
		r.wait(protocol.Heartbeat)
		r.expectAdmitted()
	}
}

func TestAStreamWaitsUntilItsRefusedOrderIsReleased(t *testing.T) {
	r := newRig(t, nil)
	w, order, cancel := r.dialOrdered(), r.call(1), r.call(2)
	before, after, elsewhere := r.Sign(1, 8), r.Sign(2, 8), r.call(3)
	other := r.dial(3)
	other.SetOptions(deskapi.Ordered)
	w.submitInVain(order)
	w.submit(before)
	w.submit(cancel)
	w.submit(after)
	other.submit(elsewhere)
	r.expectAdmitted(elsewhere)
	w.release(order)
	r.expectAdmitted(before, cancel, after)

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
	r.expectAdmitted(cancel, stranger)
}

func TestARefusalThatIsNotReleasedShutsOutOnlyItsOwnAccount(t *testing.T) {
	r := newRig(t, nil)
	w, order := r.dialOrdered(), r.SignUntil(0, 8, r.clock()+20*protocol.Second)
	light := []protocol.Tx{r.Sign(1, 8), r.Sign(2, 8), r.Sign(3, 8), r.Sign(4, 8)}
	cancels := []protocol.Tx{r.call(1), r.call(2)}
	w.submitInVain(order)
	w.submit(light[0])
	w.submit(cancels[0])
	w.submit(light[1])
	r.idle(1500 * time.Millisecond)
	r.wait(time.Second)
	r.expectAdmitted(light[:2]...)
	w.submit(light[2])
	r.expectAdmitted(light[2])

	// Even now, nothing passes a call that waits.
	w.submit(cancels[1])
	w.submit(light[3])
	r.idle(time.Second)
	w.release(order, cancels[0])
	if r.expectAdmitted(cancels[1], light[3]); w.refused(protocol.CodeBusy) != 1 {
		t.Errorf("the client heard %v", w.heard)
	}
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

func TestACallWaitsForARefusalInItsOwnFrame(t *testing.T) {
	r := newRig(t, nil)
	w, order := r.dialOrdered(), r.SignUntil(0, 8, r.clock()+60*protocol.Second)
	for _, next := range []protocol.Tx{r.call(1), r.Sign(1, 8)} {
		w.submit(order, next)
		r.expectAdmitted()
		w.release(order)
		r.expectAdmitted(next)
	}
}

func TestACancelWaitsForAnOrderThatTheDoorRefusedUnchecked(t *testing.T) {
	r := newRig(t, func(_ *door.Config, c *desk.Config) {
		window := deskapi.Credit{Items: 1, Bytes: 1 << 20}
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

func TestTheBackendsRefusalRecallsWhatIsOnItsWayThoughTheStreamHasClosed(t *testing.T) {
	r := newRig(t, nil)
	w, order := r.dialOrdered(), r.call(1)
	w.submit(order)
	w.submit(r.call(2))
	w.Closed(nil)
	r.run()
	r.drafted[0].Client.Refuse([]protocol.Refusal{{ID: r.ID(order), Code: protocol.CodeBehind}})
	if !r.drafted[1].Recalled.Load() {
		t.Error("the next frame may still be listed")
	}
}

// A nearer operator may have read it in time.
func TestACancelWaitsBrieflyForAnOrderThatHasOnlyJustExpired(t *testing.T) {
	r := newRig(t, nil)
	w := r.dialOrdered()
	late := func(by protocol.Stamp) (order, cancel protocol.Tx) {
		order, cancel = r.SignUntil(0, 8, r.clock()-by), r.call(uint64(by))
		w.submit(order)
		w.submit(cancel)
		return order, cancel
	}
	order, cancel := late(20 * protocol.Millisecond)
	r.expectAdmitted()
	r.desk.Relayed(r.ID(order))
	r.wait(admit.Interval)
	r.expectAdmitted(cancel)

	_, cancel = late(30 * protocol.Millisecond)
	r.expectAdmitted()
	r.wait(2 * protocol.Heartbeat)
	r.expectAdmitted(cancel)

	_, cancel = late(300 * protocol.Millisecond)
	r.expectAdmitted(cancel)
}

// A follower forwards for strangers, any of whom could otherwise keep its stream waiting.
func TestAForwardedCallThatHasJustExpiredHoldsNothingBack(t *testing.T) {
	r := newRig(t, nil)
	w, next := r.dialOrdered(), r.call(1)
	w.say(&protocol.Submit{Forward: true, Txs: []protocol.Tx{r.SignUntil(0, 8, r.clock()-20*protocol.Millisecond)}})
	w.say(&protocol.Submit{Forward: true, Txs: []protocol.Tx{next}})
	r.expectAdmitted(next)
}

func TestNothingWaitsLongForItsTurn(t *testing.T) {
	r := newRig(t, nil)
	w, order := r.dialOrdered(), r.SignUntil(0, 8, r.clock()+4*protocol.Second)
	calls := []protocol.Tx{r.call(1), r.call(2), r.call(3)}
	w.submitInVain(order)
	w.submit(calls[0])
	r.idle(1500 * time.Millisecond)
	w.submit(calls[1])
	if r.idle(1250 * time.Millisecond); w.refused(protocol.CodeBusy) != 2 {
		t.Fatalf("the client heard %v", w.heard)
	}
	w.release(calls[:2]...)
	w.submit(calls[2])
	r.idle(time.Second)
	r.wait(600 * time.Millisecond) // in which the order expires
	r.expectAdmitted(calls[2])
}

func TestOneRefusalDoesNotHoldAClientThatReleasesNothingForEver(t *testing.T) {
	r := newRig(t, nil)
	w := r.dialOrdered()
	w.submitInVain(r.SignUntil(0, 8, r.clock()+5*protocol.Second))
	number := uint64(1)
	for end := r.clock() + r.Genesis.Params.MaxExpiry + 3*protocol.Second; r.clock() < end && !w.closed; number++ {
		w.submit(r.SignUntil(251*number, 8, r.clock()+20*protocol.Second))
		r.wait(protocol.Heartbeat)
		r.admitted()
	}
	if !w.closed {
		t.Fatal("its stream has not been ended")
	}
	last := r.SignUntil(251*number, 8, r.clock()+20*protocol.Second)
	r.dialOrdered().submit(last)
	r.expectAdmitted(last)
}

// Its client may still send it again.
func TestACallThatHasWaitedInVainKeepsItsPlaceAfterItsCauseExpires(t *testing.T) {
	r := newRig(t, nil)
	w, order, cancel := r.dialOrdered(), r.call(1), r.call(2)
	w.submitInVain(r.SignUntil(0, 8, r.clock()+3*protocol.Second))
	w.submit(order)
	r.idle(5 * time.Second)
	w.submit(cancel)
	r.expectAdmitted()
	w.submit(order)
	r.expectAdmitted(order, cancel)
}

func TestAnExpiredCallHoldsItsStreamForAsLongAsItMayBeRelayed(t *testing.T) {
	r := newRig(t, nil)
	w, cancel := r.dialOrdered(), r.call(1)
	r.lag = time.Second
	w.submit(r.SignUntil(0, 8, r.clock()-500*protocol.Millisecond))
	w.submit(cancel)
	r.wait(2 * protocol.Heartbeat)
	r.expectAdmitted()
	r.lag = 0
	r.wait(protocol.Heartbeat)
	r.expectAdmitted(cancel)
}

func TestALateFeedShortensTheWaitForATurn(t *testing.T) {
	r := newRig(t, nil)
	w := r.dialOrdered()
	w.submitInVain(r.call(1))
	w.submit(r.call(2))
	r.lag = 3 * time.Second
	r.wait(1200 * time.Millisecond)
	r.take()
	if r.expectAdmitted(); w.refused(protocol.CodeBusy) != 1 {
		t.Errorf("the client heard %v", w.heard)
	}
}

func TestARefusedAccountLeavesOthersRoomToWait(t *testing.T) {
	r := newRig(t, func(_ *door.Config, c *desk.Config) { c.Memory = 2 << 20 })
	w, light := r.dialOrdered(), r.Sign(1, 8)
	heavy := []protocol.Tx{r.call(1)}
	w.submitInVain(heavy[0])
	for number := range uint64(13) { // the last two find no room
		heavy = append(heavy, r.Sign(251*(2+number), 788))
		w.submit(heavy[1+number])
	}
	w.submit(light)
	r.expectAdmitted()
	w.release(heavy[0], heavy[12], heavy[13])
	r.expectAdmitted(append(heavy[1:12], light)...)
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

func TestAReadyNodeCutsNoWaitShort(t *testing.T) {
	r := newRig(t, nil)
	w, order, cancel := r.dialOrdered(), r.call(1), r.call(2)
	r.lag = 1900 * time.Millisecond
	w.submitInVain(order)
	w.submit(cancel)
	r.idle(1500 * time.Millisecond)
	w.release(order)
	r.expectAdmitted(cancel)
}

// The limits are a 64th of the usual ones, and so is the stream's rate of 40,000 a second.
func TestABusyStreamHasRoomForTheLongestWait(t *testing.T) {
	r := newRig(t, func(_ *door.Config, c *desk.Config) { c.Memory = 4 << 30 / 64 })
	w, order, calls := r.dialOrdered(), r.call(0), signMany(r.sequencer, 1, 2*40_000/64, 100)
	w.submitInVain(order)
	for frame := range slices.Chunk(calls, 40) {
		w.submit(frame...)
	}
	r.expectAdmitted()
	w.release(order)
	r.expectAdmitted(calls...)
}

func TestNoCallStaysQueuedOnceItsClientHasEndedIt(t *testing.T) {
	r := newRig(t, nil)
	w, order, later := r.dialOrdered(), r.call(0), r.call(5)
	whole, part := []protocol.Tx{r.call(1), r.call(2)}, []protocol.Tx{r.call(3), r.call(4)}
	w.submitInVain(order)
	w.submit(whole...)
	w.submit(whole...)
	w.submit(part...)
	w.submit(later)
	w.release(whole[0], whole[1], part[1])
	w.release(order)
	r.idle(time.Second) // others may have admitted part[0]
	if w.refused(protocol.CodeBusy) != 2*len(whole)+len(part) {
		t.Errorf("the client heard %v", w.heard)
	}
	r.desk.Relayed(r.ID(part[0]))
	r.wait(protocol.Heartbeat)
	r.expectAdmitted(later)
}

// No receipt could have let the client release its order, and the node tells it not to send here anyway.
func TestNoAccountPassesARefusalWhileTheNodeIsNotReady(t *testing.T) {
	r := newRig(t, nil)
	w, order, other, next := r.dialOrdered(), r.call(1), r.Sign(1, 8), r.Sign(2, 8)
	w.submitInVain(order)
	w.submit(other)
	r.lag = 2200 * time.Millisecond
	if r.idle(2500 * time.Millisecond); w.refused(protocol.CodeBusy) != 1 {
		t.Fatalf("the client heard %v", w.heard)
	}
	r.lag = 0
	r.idle(3 * time.Second)
	w.release(other)
	w.submit(next)
	r.idle(1500 * time.Millisecond)
	r.wait(time.Second)
	r.expectAdmitted(next) // once it is ready, one account shuts out no other
}

// The client's release, or a relay, comes some time after the first block.
func TestNoAccountPassesARefusalJustAfterTheNodeIsReadyAgain(t *testing.T) {
	r := newRig(t, nil)
	w, order, other := r.dialOrdered(), r.call(1), r.Sign(1, 8)
	w.submitInVain(order)
	w.submit(other)
	r.lag = 2200 * time.Millisecond
	r.idle(500 * time.Millisecond)
	r.lag = 0
	if r.idle(2 * time.Second); w.refused(protocol.CodeBusy) != 1 {
		t.Errorf("the client heard %v", w.heard)
	}
	r.expectAdmitted()
}
