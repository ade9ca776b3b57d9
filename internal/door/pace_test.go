package door_test

import (
	"testing"
	"time"

	"tidewater/protocol"
)

func TestFramesWaitForRoomInTheLaneAndGoOldestFirst(t *testing.T) {
	r := newRig(t, nil)
	wires := []*wire{r.dialOrdered(), r.dialOrdered(), r.dialOrdered()}
	var calls []protocol.Tx
	send := func(wire int) {
		calls = append(calls, r.call(uint64(len(calls))))
		wires[wire].submit(calls[len(calls)-1])
		r.run()
		r.now += time.Millisecond
	}
	r.desk.SetRoom(1)
	for _, wire := range []int{0, 1, 0, 0, 1} {
		send(wire)
	}
	r.expectAdmitted(calls[0])
	r.desk.SetRoom(2)
	send(2) // a newcomer takes no room from those that wait
	r.expectAdmitted(calls[1:3]...)
	r.idle(time.Second)
	r.desk.SetRoom(100)
	r.expectAdmitted(calls[3:]...)
	for _, w := range wires {
		if len(heard[*protocol.Refusals](w)) > 0 {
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
	w.submit(call)
	r.idle(1500 * time.Millisecond)
	r.wait(time.Second)
	r.expectAdmitted(call)
}

func TestAStreamWithNoQueueTakesNoRoomFromFramesThatWait(t *testing.T) {
	r := newRig(t, nil)
	ordered, plain, call := r.dialOrdered(), r.dial(2), r.call(0)
	r.desk.SetRoom(0)
	ordered.submit(call)
	r.expectAdmitted()
	r.desk.SetRoom(1)
	plain.submit(r.call(1))
	r.expectAdmitted(call)
	if plain.refused(protocol.CodeBusy) != 1 {
		t.Errorf("its client heard %v", plain.heard)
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
			w.submit(r.call(0))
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
	w.submit(order)
	w.submit(cancel)
	r.run()
	client := r.drafted[0].Client
	r.expectAdmitted(order)
	client.Refuse([]protocol.Refusal{{ID: r.ID(order), Code: protocol.CodeBusy}})
	r.desk.SetRoom(100)
	r.expectAdmitted()
	w.release(order)
	r.expectAdmitted(cancel)
}
