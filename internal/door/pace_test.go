package door_test

import (
	"testing"
	"time"

	"tidewater/protocol"
)

// submitHeld has each call wait behind a refusal, which it then releases.
func (w *wire) submitHeld(calls ...protocol.Tx) {
	refused := w.call(1000)
	w.submitInVain(refused)
	for _, call := range calls {
		w.submit(call)
	}
	w.release(refused)
	w.run()
}

func TestHeldFramesGoOldestFirstAsTheLaneHasRoom(t *testing.T) {
	r := newRig(t, nil)
	wires := []*wire{r.dialOrdered(), r.dialOrdered()}
	var calls []protocol.Tx
	r.desk.SetRoom(1)
	for number, wire := range []int{0, 1, 0, 0, 1} {
		calls = append(calls, r.call(uint64(number)))
		wires[wire].submitHeld(calls[number])
		r.now += time.Millisecond
	}
	r.expectAdmitted(calls[0])
	r.desk.SetRoom(2)
	r.expectAdmitted(calls[1:3]...)
	r.idle(time.Second)
	r.desk.SetRoom(100)
	r.expectAdmitted(calls[3:]...)
	r.wait(protocol.Heartbeat)
	for _, w := range wires {
		if w.refused(protocol.CodeBusy) > 0 {
			t.Errorf("a client heard %v", w.heard)
		}
	}
}

func TestAReleaseLetsNoMoreGoThanTheLaneHasRoomFor(t *testing.T) {
	r := newRig(t, nil)
	w, order, calls := r.dialOrdered(), r.call(0), []protocol.Tx{r.call(1), r.call(2), r.call(3)}
	w.submitInVain(order)
	for _, call := range calls {
		w.submit(call)
	}
	r.desk.SetRoom(2)
	w.release(order)
	r.expectAdmitted(calls[:2]...)
}

// The lane then refuses it, as it does a frame of any other stream.
func TestNothingWaitsLongForRoom(t *testing.T) {
	r := newRig(t, nil)
	w, call := r.dialOrdered(), r.call(0)
	r.desk.SetRoom(0)
	w.submitHeld(call)
	r.idle(1500 * time.Millisecond)
	r.wait(time.Second)
	r.expectAdmitted(call)
}

// Another door's frames, or a liar's, would pass it, and its client would not know.
func TestTrapNoFrameWaitsForRoomUnlessARefusalHasHeldIt(t *testing.T) {
	r := newRig(t, nil)
	w, fresh := r.dialOrdered(), r.call(0)
	r.desk.SetRoom(0)
	w.submit(fresh)
	r.expectAdmitted(fresh)
	w.submitHeld(r.call(1))
	w.submit(r.call(2))
	r.wait(protocol.Heartbeat)
	if w.refused(protocol.CodeBusy) != 1 {
		t.Errorf("behind a frame that waits only for room, the client heard %v", w.heard)
	}
}

func TestRoomComesBackAfterTheFrameThatWaitedForItHasGone(t *testing.T) {
	for name, end := range map[string]func(*rig, *wire){
		"its stream closed": func(r *rig, w *wire) { w.Closed(nil); r.run() },
		"its wait ran out":  func(r *rig, _ *wire) { r.wait(3 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, nil)
			w, next := r.dialOrdered(), r.call(1)
			r.desk.SetRoom(0)
			w.submitHeld(r.call(0))
			r.expectAdmitted()
			end(r, w)
			r.admitted()
			r.desk.SetRoom(100)
			r.dialOrdered().submit(next)
			r.expectAdmitted(next)
		})
	}
}

func TestAFrameThatWaitsForRoomDoesNotPassOneThatTheLaneRefuses(t *testing.T) {
	r := newRig(t, nil)
	w, order, cancel := r.dialOrdered(), r.call(0), r.call(1)
	r.desk.SetRoom(1)
	w.submitHeld(order, cancel)
	client := r.drafted[0].Client
	r.expectAdmitted(order)
	client.Refuse([]protocol.Refusal{{ID: r.ID(order), Code: protocol.CodeBusy}})
	r.desk.SetRoom(100)
	r.expectAdmitted()
	w.release(order)
	r.expectAdmitted(cancel)
}
