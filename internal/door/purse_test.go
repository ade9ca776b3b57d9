package door_test

import (
	"slices"
	"testing"

	"tidewater/internal/door/admit"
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
	for name, star := range map[string]bool{"a chain": false, "a star": true} {
		for _, connections := range []int{1, rounds} {
			s := newShedder(t, flooded)
			w, root := s.dial(1), s.rootWith(0, flooded.Rest)
			w.send(root)
			for round := range rounds {
				if round > 0 && round < connections {
					w = s.dial(1)
				}
				for range each {
					next := s.sign(0, calls, root)
					if w.send(next); !star {
						root = next
					}
				}
				s.pass(admit.Interval)
			}
			admitted, held := s.taken()
			if most := int(flooded.Rest*rounds*each) + 3*connections; len(admitted) > most || len(admitted) < 2 || len(held) > 0 {
				t.Errorf("%s on %d connections: %d bundles are admitted and %d checked in vain, where lots would admit %d", name, connections, len(admitted), len(held), most)
			}
		}
	}
}

// Each flood leaves a chain at its first refusal, and begins the next with a bundle of one call.
func TestAFloodThatTriesChainsUntilOneWinsGetsOnlyItsShare(t *testing.T) {
	const rest = 0.04
	for name, trick := range map[string]struct {
		calls, padding int
		gap            protocol.Stamp
	}{
		"long bundles": {calls: 10}, "short ones": {calls: 1}, "expiries far apart": {calls: 10, gap: protocol.Second},
		"a known account's call in each": {calls: 500, padding: 1},
	} {
		s := newShedder(t, calm)
		if trick.padding > 0 {
			s.maker()
		}
		s.level.Rest = rest
		s.pass(2 * protocol.Heartbeat)
		w, offered, checked, known := s.dial(2), 0, 0, 0
		var after protocol.ID
		for nonce := range uint64(2000) {
			calls, expiry := []protocol.UnsignedCall{{Key: keyOf(1<<40 + nonce)}}, s.clock()+protocol.Second
			if after != (protocol.ID{}) {
				calls, expiry = slices.Repeat(calls, trick.calls), after.UnitExpiry()+trick.gap
				for i := range trick.padding {
					calls[i].Key, known = keyOf(1), known+1
				}
			}
			b, err := protocol.SignBundle(s.Genesis.Network(), expiry, after, calls)
			if err != nil {
				t.Fatal(err)
			}
			w.send(b)
			offered, after = offered+len(calls), protocol.ID{}
			if admitted, held := s.taken(); len(admitted)+len(held) > 0 {
				checked, after = checked+len(calls), idOf(b)
			}
		}
		// It may owe 16 calls and a bundle, and 17 for each that is usual.
		if most := int(rest*float64(offered)) + 16 + trick.calls + 17*known; checked > most || checked == 0 {
			t.Errorf("%s: %d calls of %d are checked, where its share is %d", name, checked, offered, most)
		}
	}
}

func TestAResentBundleOfADeadChainGainsNothing(t *testing.T) {
	const tries, calls = 10, 10
	s := newShedder(t, flooded)
	w, sent, taken := s.dial(1), 0, 0
	var left []protocol.Bundle
	for range 60 {
		left = append(left, s.chain(0, 2, calls, nil)[1])
	}
	for range tries {
		w.send(left...)
		admitted, held := s.taken()
		if sent, taken = sent+len(left), taken+len(admitted)+len(held); taken > int(flooded.Rest*float32(sent))+3 {
			t.Fatalf("%d of %d are checked at a chance of a fifth", taken, sent)
		}
		left = slices.DeleteFunc(left, func(b protocol.Bundle) bool { return slices.Contains(admitted, idOf(b)) })
	}
}
