package door_test

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/door/admit"
	"tidewater/protocol"
)

var cutting = admit.Level{Usual: 1, Rest: 1, Advice: admit.AccountLimit, Cut: 0.5, Salt: 7}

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
	one, other := newShedder(t, cutting), newShedder(t, cutting)
	chains, w := one.chains(40, 5), one.dial(1)
	w.send(slices.Concat(chains...)...)
	for _, chain := range slices.Backward(chains) {
		other.dial(2).send(chain...)
	}
	one.pass(time.Second)
	other.pass(time.Second)
	counts, whole := one.served(chains), 0
	for _, count := range counts {
		if whole += count / 5; count%5 != 0 {
			t.Fatalf("chains are served in part: %v", counts)
		}
	}
	if others := other.served(chains); whole < 10 || whole > 30 || !slices.Equal(counts, others) || w.refused(protocol.CodeBusy) != 5*(40-whole) {
		t.Errorf("one door serves %v and refuses %d bundles, and another serves %v", counts, w.refused(protocol.CodeBusy), others)
	}
}

func TestWhatFollowsACutIsRefusedUncheckedButNotForEver(t *testing.T) {
	s := newShedder(t, admit.Level{Usual: 1, Rest: 1, Advice: admit.AccountLimit, Cut: 1, Salt: 7})
	w, root := s.dial(1), s.sign(1, 1, nil)
	w.send(root)
	s.level = calm
	s.pass(time.Second)
	next := s.sign(1, 1, root)
	w.send(altered(next, -1), root) // no check would pass the first
	s.pass(time.Second)
	if s.expectTaken(); w.refused(protocol.CodeBusy) != 3 || w.closed {
		t.Fatalf("the client heard %v", w.heard)
	}
	s.dial(2).send(next)
	s.expectTaken(next)
	s.pass(7 * time.Second)
	alive := s.sign(1, 1, next)
	w.send(alive)
	s.expectTaken(alive)
}

func TestTrapAResentBundleOfADeadChainDrawsNoNewLot(t *testing.T) {
	s := newShedder(t, cutting)
	w := s.dial(1)
	for _, chain := range s.chains(20, 2) {
		w.send(chain[1])
	}
	s.expectTaken()
}

func TestAnAccountOverItsLimitHoldsUpNoOtherChainOfItsStream(t *testing.T) {
	s := newShedder(t, calm)
	w, heavy, light, waited := s.dial(1), s.sign(1, 1, nil), s.sign(2, 1, nil), false
	for range 40 {
		for range 2 {
			heavy = s.sign(1, 1000, heavy)
			w.send(heavy)
		}
		s.pass(admit.Interval)
		_, held := s.taken()
		waited = waited || len(held) > 0
		light = s.sign(2, 20, light)
		w.send(light)
		if admitted, _ := s.taken(); !slices.Contains(admitted, idOf(light)) {
			t.Fatalf("the light chain waits at %v", s.now)
		}
	}
	if !waited {
		t.Error("the heavy chain never waited")
	}
}
