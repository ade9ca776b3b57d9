package door_test

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/door"
	"tidewater/internal/door/admit"
	"tidewater/internal/door/desk"
	"tidewater/internal/tune"
	"tidewater/protocol"
	"tidewater/protocol/advice"
)

// sharing gives each connection 200 calls a second beyond its usual rates.
var sharing = admit.Level{Usual: 1, Share: 200}

// granted returns a stream that has been told its allowance.
func (s *shedder) granted(address byte) *wire {
	s.Helper()
	w := s.dial(address)
	w.send(s.sign(0, 12, nil))
	if s.pass(protocol.Heartbeat); w.allowance() == 0 {
		s.Fatalf("it has no allowance, and heard %v", w.heard)
	}
	s.taken()
	w.heard = slices.DeleteFunc(w.heard, func(f protocol.Frame) bool { _, is := f.(*protocol.Allowance); return !is })
	return w
}

func (w *wire) allowance() float64 {
	if told := heard[*protocol.Allowance](w); len(told) > 0 {
		return float64(told[len(told)-1].Rate)
	}
	return 0
}

func TestWhatIsGrantedIsAdmitted(t *testing.T) {
	for _, calls := range []int{1, 10, protocol.MaxBundleCalls} {
		s := newShedder(t, sharing)
		w, last, sent := s.granted(1), protocol.Bundle(nil), 0
		var bucket advice.Bucket
		for look := range 200 {
			s.level.Share = []float64{200, 120, 300, 80}[look/25%4]
			for bucket.SetRate(s.now, w.allowance()); bucket.Take(s.now, float64(calls), advice.ResendBurst); sent += calls {
				last = s.sign(0, calls, last)
				w.send(last)
				s.expectTaken(last)
			}
			s.pass(admit.Interval)
		}
		if sent < 1500 {
			t.Errorf("only %d calls were sent in bundles of %d", sent, calls)
		}
	}
}

func TestOnlyBusyStreamsHearOfAnAllowanceAndOfItsEnd(t *testing.T) {
	s := newShedder(t, sharing)
	light, busy := s.dial(2), s.granted(1)
	light.send(s.sign(0, 1, nil))
	s.level = calm
	if s.pass(2 * protocol.Heartbeat); busy.allowance() != 0 || len(heard[*protocol.Allowance](light)) > 0 {
		t.Errorf("the busy stream heard %v, and the light one %v", busy.heard, light.heard)
	}
	s.taken()
	bundles := s.chain(0, 20, 100, nil)
	busy.send(bundles...)
	s.expectTaken(bundles...)
}

// The second door reads everything 30 ms later.
func TestDoorsRefuseTheSameBundlesOfAFloodAndCheckNoneInVain(t *testing.T) {
	one, other := newShedder(t, sharing), newShedder(t, sharing)
	wires, admitted := [2]*wire{one.granted(1), other.granted(1)}, map[protocol.ID]int{}
	other.now += 30 * time.Millisecond
	for range 100 {
		for range 10 {
			b := one.sign(0, 3, nil)
			wires[0].send(b)
			wires[1].send(b)
		}
		for _, s := range []*shedder{one, other} {
			s.pass(admit.Interval)
			taken, held := s.taken()
			for _, id := range taken {
				admitted[id]++
			}
			if len(held) > 0 {
				t.Fatalf("%d bundles were checked in vain", len(held))
			}
		}
	}
	disputed := 0
	for _, doors := range admitted {
		disputed += 2 - doors
	}
	if calls := 3 * len(admitted); calls < 5*180 || calls > 6*200 || disputed > len(admitted)/10 {
		t.Errorf("in 5 s, %d calls were admitted, and %d bundles at one door only", calls, disputed)
	}
}

func TestAFloodGainsNothingByItsChoiceOfChainsOrLots(t *testing.T) {
	for name, next := range map[string]func(s *shedder, root, last protocol.Bundle) protocol.Bundle{
		"one chain":    func(s *shedder, _, last protocol.Bundle) protocol.Bundle { return s.sign(0, 10, last) },
		"a star":       func(s *shedder, root, _ protocol.Bundle) protocol.Bundle { return s.sign(0, 10, root) },
		"fresh chains": func(s *shedder, _, _ protocol.Bundle) protocol.Bundle { return s.sign(0, 10, nil) },
		"urgent marks": func(s *shedder, _, _ protocol.Bundle) protocol.Bundle { return s.urgent(0, 10, nil) },
		"the best lots": func(s *shedder, _, _ protocol.Bundle) protocol.Bundle {
			for {
				if b := s.sign(0, 10, nil); idOf(b)[31] < 16 {
					return b
				}
			}
		},
	} {
		s := newShedder(t, sharing)
		w, root := s.granted(1), s.sign(0, 1, nil)
		last, calls := root, 0
		for range 240 {
			for range 4 {
				b := next(s, root, last)
				if s.admits(w, b) {
					last, calls = b, calls+10
				}
			}
			s.pass(admit.Interval)
		}
		if calls > 13*220+256 || calls < 12*150 {
			t.Errorf("%s: %d calls are admitted in 12 s, at 200 a second", name, calls)
		}
	}
}

func TestLittleBehindAHoleIsCheckedAndAResendMendsIt(t *testing.T) {
	s := newShedder(t, sharing)
	w, chain := s.granted(1), s.chain(0, 200, 10, nil)
	w.send(chain...)
	admitted, held := s.taken()
	hole := len(admitted)
	if !slices.EqualFunc(admitted, chain[:hole], func(id protocol.ID, b protocol.Bundle) bool { return id == idOf(b) }) || hole < 10 || hole > 30 || len(held) < 60 || len(held) > 70 {
		t.Fatalf("%d bundles are admitted, and %d held", hole, len(held))
	}
	s.pass(400 * time.Millisecond)
	if s.admits(w, s.sign(0, 1, chain[len(chain)-1])) {
		t.Error("a bundle behind the hole is admitted")
	}
	s.pass(400 * time.Millisecond)
	w.send(chain[hole : hole+5]...)
	s.expectTaken(chain[hole : hole+5]...)
}

// The others admit all.
func TestAChainThatOnlyThisDoorRefusesIsNotFetchedForLong(t *testing.T) {
	s := newShedder(t, sharing)
	w, chain := s.granted(1), s.chain(0, 40, 10, nil)
	w.send(chain...)
	s.taken()
	last := chain[len(chain)-1]
	for range 100 {
		last = s.sign(1, 1, last)
		w.send(last)
		s.pass(admit.Interval)
	}
	if admitted, held := s.taken(); len(admitted)+len(held) < 100 {
		t.Errorf("only %d bundles of 100 reached the replica, which must fetch the rest", len(admitted)+len(held))
	}
}

func TestADoorThatMeetsAChainMidwayPassesItOnAtOnce(t *testing.T) {
	s := newShedder(t, flooded)
	w, last := s.dial(1), s.sign(0, 1, nil)
	for range 100 {
		last = s.sign(1, 1, last)
		w.send(last)
		s.pass(20 * admit.Interval)
	}
	if admitted, held := s.taken(); len(admitted)+len(held) < 100 {
		t.Errorf("only %d bundles of 100 reached the replica, which must fetch the rest", len(admitted)+len(held))
	}
}

func TestNewConnectionsGainNothing(t *testing.T) {
	const rounds, calls = 500, 10
	s := newShedder(t, flooded)
	for range rounds {
		s.dial(1).send(s.sign(0, calls, nil))
		s.pass(admit.Interval)
	}
	if admitted, _ := s.taken(); float64(len(admitted)*calls) > 1.25*rounds*flooded.Share || len(admitted) < rounds/10 {
		t.Errorf("%d bundles are admitted", len(admitted))
	}
}

// flood sends the same bundle, of the most calls, until the door stops reading or so many are sent. Refusing it needs no check.
func (s *shedder) flood(w *wire, most int) {
	frame := (&protocol.SubmitBundle{Bundle: s.sign(0, protocol.MaxBundleCalls, nil)}).AppendFrame(nil)
	for sent := 0; sent < most && !w.paused; sent++ {
		w.Read(frame, s.now)
	}
}

func TestAFloodIsReadForItsCancelsUntilRefusalsTakeTooMuchOfTheDoor(t *testing.T) {
	s := newShedder(t, sharing)
	wires := make([]*wire, 3+tune.Cores()/2) // each has a budget of its own too
	for i := range wires {
		wires[i] = s.dial(byte(i))
		wires[i].send(s.sign(0, 12, nil))
	}
	s.pass(protocol.Heartbeat)
	s.taken()
	first, modest, others := wires[0], wires[1], wires[2:]
	s.flood(first, 100)
	cancel := s.urgent(0, 1, nil)
	if first.paused || !s.admits(first, cancel) {
		t.Fatal("an idle door did not take a cancel from behind a flood")
	}
	for _, w := range others {
		s.flood(w, 12_000)
	}
	if s.flood(first, 100); !first.paused {
		t.Fatal("the door reads any amount")
	}
	modest.send(s.chain(0, 90, 10, nil)...)
	if s.run(); modest.refused(protocol.CodeBusy) == 0 {
		t.Fatal("900 calls at once are within an allowance of 200")
	}
	s.taken()
	if modest.paused || !s.admits(modest, s.urgent(0, 1, nil)) {
		t.Error("a stream at under five times its allowance lost its cancel")
	}
	if s.pass(2 * time.Second); first.paused {
		t.Error("a stream that has stopped flooding is not read")
	}
}

// The overload is there from the new desk's first moment.
func TestAMakerKeepsItsUsualRateThroughARestart(t *testing.T) {
	before := newShedder(t, calm)
	_, last := before.maker()
	s := &shedder{level: flooded, nonce: before.nonce}
	s.rig = newRigOn(before.sequencer, t, func(_ *door.Config, c *desk.Config) {
		c.Admission = admit.Config{Seed: 2, Level: func() admit.Level { return s.level }}
	})
	s.began += protocol.SpanOf(before.now)
	s.pass(protocol.Heartbeat)
	w := s.dial(1)
	for range 40 {
		bundles := s.chain(1, 10, 10, last)
		last = bundles[len(bundles)-1]
		w.send(bundles...)
		s.expectTaken(bundles...)
		s.pass(admit.Interval)
	}
}

func TestALateDoorKeepsToTheAllowanceAloneWhileItsPeersAdmit(t *testing.T) {
	const sent = 40
	for _, peersAdmit := range []bool{false, true} {
		s := newShedder(t, sharing)
		s.peersAdmit = peersAdmit
		w := s.granted(1)
		w.unread = time.Second
		for range sent {
			w.send(s.sign(0, 1, nil))
			s.pass(admit.Interval)
		}
		if listed, _ := s.taken(); len(listed) == sent != peersAdmit {
			t.Errorf("that peers admit it is %t, and it took %d of %d", peersAdmit, len(listed), sent)
		}
	}
}
