package door_test

import (
	"testing"
	"time"

	"tidewater/internal/door/admit"
	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
)

func TestALateDoorThinsNothingThatOtherOperatorsAdmit(t *testing.T) {
	for _, peersAdmit := range []bool{false, true} {
		r := newRig(t, nil)
		r.peersAdmit = peersAdmit
		r.wait(admit.Interval)
		w := r.dial(1)
		r.prove(w)
		r.slowToCheck(w, signMany(r.sequencer, 0, 512, 8))
		for i := range 5 { // that is 500 ms of work
			w.submit(signMany(r.sequencer, 1000*(i+1), 1024, 8)...)
			r.now += 100 * millisecond
		}
		if r.door.Flush(); w.refused(protocol.CodeBusy) == 0 != peersAdmit {
			t.Errorf("that peers admit them is %t, and it refused %d", peersAdmit, w.refused(protocol.CodeBusy))
		}
	}
}

// The client sends 0.4 s worth of its old allowance, which the door reads only after a cut to a tenth.
func TestWhatALateDoorLeftInASocketIsHeldToTheAllowanceOfThatTime(t *testing.T) {
	for name, c := range map[string]struct {
		doorWait, reading time.Duration
		whole             bool
	}{
		"the door is late":           {2 * deskapi.MaxTrail, 0, true},
		"only the socket is":         {0, 0, false},
		"the socket is never caught": {2 * deskapi.MaxTrail, deskapi.MaxHold, false},
	} {
		s := newShedder(t, admit.Level{Usual: 1, Share: 2000})
		s.peersAdmit = true
		w := s.granted(1)
		last := s.sign(0, 10, nil)
		w.send(last)
		s.level.Share = 200
		s.pass(protocol.Heartbeat)
		s.taken()
		s.dial(2).say(&protocol.SubmitBundle{Bundle: s.sign(1, 1, nil)}) // it waits to be checked
		w.unread, s.now = time.Second, s.now+c.doorWait
		chain := s.chain(0, 80, 10, last)
		w.send(chain[0])
		s.pass(c.reading)
		w.send(chain[1:]...)
		if listed, _ := s.taken(); len(listed) == 1+len(chain) != c.whole {
			t.Errorf("%s, and %d of its bundles were listed", name, len(listed))
		}
	}
}

// The budget falls a little, and nearly a second later by far more.
func TestALaterCutWaitsForALateDoorToo(t *testing.T) {
	s := newShedder(t, admit.Level{Usual: 1, Share: 2400})
	s.peersAdmit = true
	w := s.granted(1)
	var last protocol.Bundle
	sendLate := func(bundles int) {
		s.dial(2).say(&protocol.SubmitBundle{Bundle: s.sign(1, 1, nil)})
		s.now += 2 * deskapi.MaxTrail
		chain := s.chain(0, bundles, 10, last)
		last = chain[bundles-1]
		w.send(chain...)
	}
	sendLate(1)
	w.unread, s.level.Share = time.Second, 2000
	s.pass(protocol.Heartbeat)
	sendLate(1)
	s.level.Share = 200
	s.pass(deskapi.MaxHold)
	s.taken()
	sendLate(80)
	if listed, _ := s.taken(); len(listed) != 1+80 {
		t.Errorf("%d bundles were listed", len(listed))
	}
}
