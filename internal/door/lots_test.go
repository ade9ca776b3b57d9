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

var halved = admit.Level{Rest: 0.5, Advice: admit.AccountLimit, Salt: 7}

func (s *shedder) chains(count, length int) (chains [][]protocol.Bundle) {
	for account := range uint64(count) {
		chains = append(chains, s.chain(account+1, length, 1, nil))
	}
	return chains
}

// served returns how many bundles of each chain have been admitted since the last look. They must be its first.
func (s *shedder) served(chains [][]protocol.Bundle) (counts []int) {
	s.Helper()
	admitted, held := s.taken()
	for _, chain := range chains {
		lost := func(b protocol.Bundle) bool { return !slices.Contains(admitted, idOf(b)) }
		count := len(slices.DeleteFunc(slices.Clone(chain), lost))
		if counts = append(counts, count); slices.ContainsFunc(chain[:count], lost) || len(held) > 0 {
			s.Fatalf("a chain has a hole, or %d bundles were checked in vain", len(held))
		}
	}
	return counts
}

func TestDoorsServeTheSameChainsWholeAndRefuseTheRest(t *testing.T) {
	one, other := newShedder(t, halved), newShedder(t, halved)
	chains, w := one.chains(200, 5), one.dial(1)
	for _, chain := range chains {
		w.send(chain...)
		one.take()
	}
	for _, chain := range slices.Backward(chains) {
		other.dial(2).send(chain...)
		other.take()
	}
	one.pass(time.Second)
	other.pass(time.Second)
	counts, whole := one.served(chains), 0
	for _, count := range counts {
		if whole += count / 5; count%5 != 0 {
			t.Fatalf("chains are served in part: %v", counts)
		}
	}
	if others := other.served(chains); whole < 60 || whole > 150 || !slices.Equal(counts, others) || w.refused(protocol.CodeBusy) != 5*(200-whole) {
		t.Errorf("one door serves %v and refuses %d bundles, and another serves %v", counts, w.refused(protocol.CodeBusy), others)
	}
}

func TestAChainThatIsSentAgainFromItsHoleDrawsAnewAndAlikeAtAllDoors(t *testing.T) {
	doors := []*shedder{newShedder(t, halved), newShedder(t, halved)}
	chains, wires := doors[0].chains(60, 3), []*wire{doors[0].dial(1), doors[1].dial(1)}
	for try := 0; len(chains) > 0; try++ {
		var counts [2][]int
		for i, s := range doors {
			wires[i].send(slices.Concat(chains...)...)
			counts[i] = s.served(chains)
		}
		if !slices.Equal(counts[0], counts[1]) || try == 40 {
			t.Fatalf("at try %d, one door serves %v and another %v", try, counts[0], counts[1])
		}
		chains = slices.DeleteFunc(chains, func([]protocol.Bundle) (served bool) {
			served, counts[0] = counts[0][0] > 0, counts[0][1:]
			return served
		})
	}
}

func TestChainsOfFreshKeysGainNothing(t *testing.T) {
	const chains, each = 2000, 2
	for name, star := range map[string]bool{"chains": false, "a star": true} {
		s := newShedder(t, flooded)
		w, root := s.dial(1), protocol.Bundle(nil)
		if star {
			root = s.sign(0, 1, nil)
		}
		for range chains {
			w.send(s.chain(0, each, 1, root)...)
			s.take()
		}
		if admitted, held := s.taken(); len(admitted) > chains*each*26/100 || len(admitted) < chains*each*16/100 || len(held) > 0 {
			t.Errorf("%s: %d bundles of %d are admitted at a chance of a fifth, and %d were checked in vain", name, len(admitted), chains*each, len(held))
		}
	}
}

func TestTrapAFloodThatSeeksOutAWinningChainIsStillHeldByTheLevel(t *testing.T) {
	const count = 1000
	for _, rest := range []float32{0.03, 0.004} {
		s := newShedder(t, admit.Level{Usual: 1, Rest: rest, Advice: admit.AccountLimit, Salt: 7})
		w, root := s.dial(1), s.sign(0, 1, nil)
		for lotOf(root) >= rest {
			root = s.sign(0, 1, nil)
		}
		for _, b := range append([]protocol.Bundle{root}, s.chain(0, count, 1, root)...) {
			w.send(b)
			s.take()
		}
		// It may get four times its share.
		if admitted, held := s.taken(); len(admitted) > int(5*rest*count)+40 || len(admitted)+len(held) > count/5 {
			t.Errorf("at a chance of %v, %d bundles of %d are admitted, and %d more checked", rest, len(admitted), count, len(held))
		}
	}
}

func TestACrowdThatIsShedGetsOneWriteASecond(t *testing.T) {
	s := newShedder(t, halved)
	for i := range 1100 {
		s.dial(byte(i))
	}
	w, last := s.dial(1), s.sign(1, 1, nil)
	for lotOf(last) < 0.6 {
		last = s.sign(1, 1, nil)
	}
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

func TestAChainThatHasLostIsServedOnceTheOverloadEnds(t *testing.T) {
	s := newShedder(t, halved)
	w, root := s.dial(1), s.sign(1, 1, nil)
	for lotOf(root) < 0.6 {
		root = s.sign(1, 1, nil)
	}
	next := s.sign(1, 1, root)
	w.send(root, altered(next, -1)) // no check would pass the second
	s.level = calm
	s.pass(500 * time.Millisecond)
	last := s.sign(1, 1, next)
	w.send(last)
	if s.expectTaken(last); w.refused(protocol.CodeBusy) != 2 {
		t.Errorf("the client heard %v", w.heard)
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

func TestAStrangersCallMakesNoHoleInAChainThatHasWon(t *testing.T) {
	s := newShedder(t, calm)
	w, _ := s.maker()
	s.level.Rest = 0.01
	s.pass(2 * protocol.Heartbeat)
	last := s.sign(1, 10, nil)
	for lotOf(last) > 0.5 {
		last = s.sign(1, 10, nil)
	}
	bundles := []protocol.Bundle{last}
	for account := range uint64(20) {
		stranger := s.sign(2+account, 1, last)
		last = s.sign(1, 10, stranger)
		bundles = append(bundles, stranger, last)
	}
	w.send(bundles...)
	s.expectTaken(bundles...)
}
