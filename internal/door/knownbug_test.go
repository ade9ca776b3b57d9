package door_test

import (
	"fmt"
	"testing"

	"tidewater/internal/door/admit"
	"tidewater/internal/knownbug"
	"tidewater/protocol"
)

// rootWith returns a stranger's bundle whose lot is in a range.
func (s *shedder) rootWith(least, most float32) protocol.Bundle {
	for {
		if root := s.sign(0, 1, nil); lotOf(root) >= least && lotOf(root) < most {
			return root
		}
	}
}

func TestAChainOfFreshKeysThatHasWonGainsNothing(t *testing.T) {
	const rounds, each, calls = 60, 20, 10
	s := newShedder(t, flooded)
	w, last := s.dial(1), s.rootWith(0, flooded.Rest)
	w.send(last)
	for range rounds {
		for range each {
			last = s.sign(0, calls, last)
			w.send(last)
		}
		s.pass(admit.Interval)
	}
	var seen error
	if admitted, _ := s.taken(); len(admitted) > int(flooded.Rest*rounds*each)+3 {
		seen = fmt.Errorf("%d bundles of %d are admitted at a chance of a fifth", len(admitted), rounds*each)
	}
	knownbug.Sometimes(t, seen)
}

func TestAResentBundleOfADeadChainGainsNothing(t *testing.T) {
	s := newShedder(t, halved)
	w := s.dial(1)
	for _, chain := range s.chains(60, 2) {
		w.send(chain[1])
	}
	var seen error
	if admitted, _ := s.taken(); len(admitted) > 0 {
		seen = fmt.Errorf("%d of 60 are admitted, though they follow a hole", len(admitted))
	}
	knownbug.Always(t, seen)
}

// The others admit all, as they may if this door began to read the chain from its middle.
func TestAChainThatOnlyThisDoorRefusesIsNotFetchedForLong(t *testing.T) {
	s := newShedder(t, flooded)
	w, last := s.dial(1), s.rootWith(0.5, 1)
	for range 100 {
		w.send(last)
		s.desk.Relayed(idOf(last))
		s.pass(admit.Interval)
		last = s.sign(1, 1, last)
	}
	var seen error
	if admitted, held := s.taken(); len(admitted)+len(held) < 100 {
		seen = fmt.Errorf("only %d bundles of 100 reached the replica, which must fetch the rest", len(admitted)+len(held))
	}
	knownbug.Always(t, seen)
}
