package door_test

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/door"
	"tidewater/internal/door/admit"
	"tidewater/internal/door/desk"
	"tidewater/protocol"
)

func TestACrowdThatIsShedGetsOneWriteASecond(t *testing.T) {
	s := newShedder(t, halved)
	for i := range 1100 {
		s.dial(byte(i))
	}
	w, last := s.dial(1), s.sign(1, 1, nil)
	w.say(&protocol.Watch{IDs: []protocol.ID{idOf(last)}})
	s.pass(2100 * time.Millisecond) // it is then refused whatever its lot
	writes := 0
	for range 16 {
		before := len(w.heard)
		w.send(last)
		if s.pass(protocol.Heartbeat); len(w.heard) > before {
			writes++
		}
	}
	if s.pass(time.Second); writes > 5 || w.refused(protocol.CodeBusy) != 16 {
		t.Errorf("in 4 s it got %d writes, and in the end %d refusals", writes, w.refused(protocol.CodeBusy))
	}
}

func TestAMakerLosesNoCancelAndNothingToANewConnectionInAFlood(t *testing.T) {
	s := newShedder(t, calm)
	w, last := s.maker()
	s.level = flooded
	for round := range 40 {
		if round%4 == 0 {
			w = s.dial(1)
		}
		bundles := s.chain(1, 9, 10, last)
		last, bundles = bundles[8], append(bundles, s.sign(1, 1, bundles[round%9]))
		w.send(bundles...)
		s.expectTaken(bundles...)
		s.pass(admit.Interval)
	}
}

func TestAnAccountOverItsLimitHoldsUpNoOtherChainOfItsStream(t *testing.T) {
	s := newShedder(t, calm)
	w, heavy, light, refused := s.dial(1), s.sign(1, 1, nil), s.sign(2, 1, nil), false
	for range 40 {
		for range 2 {
			heavy = s.sign(1, 1000, heavy)
			w.send(heavy)
		}
		s.pass(admit.Interval)
		_, held := s.taken()
		refused = refused || len(held) > 0
		light = s.sign(2, 20, light)
		w.send(light)
		if admitted, _ := s.taken(); !slices.Contains(admitted, idOf(light)) {
			t.Fatalf("the light chain waits at %v", s.now)
		}
	}
	if !refused {
		t.Error("the heavy chain was never refused")
	}
}

func TestAnOutletThatIsBehindWritesToEachStreamOnce(t *testing.T) {
	r := newRig(t, nil)
	wires := []*wire{r.dial(1), r.dial(2), r.dial(3)}
	r.run()
	before := wires[0].writes
	for range 1500 {
		for _, w := range wires {
			w.Read(new(protocol.Watch).AppendFrame(nil), r.now)
		}
	}
	if r.run(); wires[0].writes != before+1 || len(heard[*protocol.Head](wires[0])) < 1500 {
		t.Errorf("%d writes brought %d frames", wires[0].writes-before, len(wires[0].heard))
	}
}

func TestACrowdBehindALateFeedGetsOneHeadASecond(t *testing.T) {
	s := newShedder(t, calm)
	var w *wire
	watch := &protocol.Watch{IDs: []protocol.ID{idOf(s.sign(1, 1, nil))}}
	for i := range 1100 {
		w = s.dial(byte(i))
		w.say(watch)
	}
	s.pass(time.Second)
	before := len(heard[*protocol.Head](w))
	s.pass(3 * time.Second)
	w.say(new(protocol.Watch)) // a probe, whose answer must not promise a quick heartbeat
	s.run()
	if heads := heard[*protocol.Head](w)[before:]; len(heads) != 3+1 || !heads[3].Slow || len(heard[*protocol.Advice](w)) != 1 {
		t.Errorf("in 3 s it got %v", heads)
	}
}

func TestACrowdThatIsShedGetsItsStatementsWithItsRefusals(t *testing.T) {
	n := &notary{remembers: true}
	n.rig = newRig(t, func(outer *door.Config, c *desk.Config) {
		halving(outer, c)
		n.rig, c.Backend = c.Backend.(*rig), n
	})
	for i := range 1100 {
		n.dial(byte(i))
	}
	n.wait(time.Second)
	w := n.dialNever(1)
	before := w.writes
	for nonce := range uint64(16) {
		b, id := n.expiring(nonce, -time.Second)
		n.horizon = n.clock()
		w.send(b.Bundle())
		w.say(&protocol.Watch{IDs: []protocol.ID{id}})
		n.wait(protocol.Heartbeat)
	}
	n.wait(time.Second)
	if w.expectDenied(16); w.writes-before > 6 {
		t.Errorf("in 5 s it got %d writes", w.writes-before)
	}
}

func TestAStrangersCallMakesNoHoleInAMakersChain(t *testing.T) {
	s := newShedder(t, calm)
	w, _ := s.maker()
	s.level.Share = 0.08
	s.pass(2 * protocol.Heartbeat)
	last := s.sign(1, 10, nil)
	bundles := []protocol.Bundle{last}
	for account := range uint64(20) {
		stranger := s.sign(2+account, 1, last)
		last = s.sign(1, 10, stranger)
		bundles = append(bundles, stranger, last)
	}
	w.send(bundles...)
	s.expectTaken(bundles...)
}
