package door_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"tidewater/internal/door/deskapi"
	"tidewater/internal/knownbug"
	"tidewater/protocol"
)

// slowToCheck shows the door that checking a frame takes 200 ms.
func (r *rig) slowToCheck(w *wire, frame []protocol.Tx) {
	w.submit(frame...)
	slow := r.next()
	r.now += 200 * millisecond
	r.door.Finish(slow)
}

func TestADoorThatFallsBehindShedsAWholeFloodAtOnce(t *testing.T) {
	r := newRig(t, nil)
	flood, light, frame := []*wire{r.dial(1), r.dial(1), r.dial(1), r.dial(1)}, r.dial(2), signMany(r.sequencer, 0, 512, 8)
	r.prove(append(flood, light)...)
	r.slowToCheck(flood[0], frame)
	for _, w := range flood {
		w.submit(frame...)
	}
	r.now += 60 * millisecond
	flood[0].submit(frame...)
	light.submit(r.Sign(1000, 8))
	if r.door.Flush(); len(light.heard) > 0 {
		t.Fatalf("the light client heard %v", light.heard)
	}
	var seen error
	if refused := flood[0].refused(protocol.CodeBusy); refused != len(frame) {
		seen = fmt.Errorf("%d of the flood's %d were refused", refused, len(frame))
	}
	knownbug.Always(t, seen)
}

func TestAStarvedDoorShedsAsSoonAsItTrails(t *testing.T) {
	r := newRig(t, nil)
	w := r.dial(1)
	r.slowToCheck(r.dial(2), signMany(r.sequencer, 0, 2048, 8))
	w.submit(signMany(r.sequencer, 3000, 1500, 8)...)
	r.now += deskapi.MaxTrail
	w.submit(r.Sign(5000, 8))
	var seen error
	if r.door.Flush(); w.refused(protocol.CodeBusy) != 1 {
		seen = errors.New("it took a call that can only be late")
	}
	knownbug.Always(t, seen)
}

func TestNoSignatureIsCheckedInVain(t *testing.T) {
	r := overloaded(t)
	for _, tx := range r.unreserved(1000) {
		r.dial(1).submit(tx)
	}
	r.run()
	var seen error
	if inVain := len(slices.DeleteFunc(r.admitted(), func(was bool) bool { return was })); inVain > 0 {
		seen = fmt.Errorf("%d of 1,000 were checked and then refused", inVain)
	}
	knownbug.Always(t, seen)
}

func TestNoBundleThatFollowsAHoleIsAdmittedInAnOverload(t *testing.T) {
	s := newShedder(t, halved)
	w := s.dial(1)
	for range 60 {
		w.send(s.chain(0, 2, 1, nil)[1])
	}
	var seen error
	if admitted, _ := s.taken(); len(admitted) > 0 {
		seen = fmt.Errorf("%d of 60 are admitted", len(admitted))
	}
	knownbug.Always(t, seen)
}
