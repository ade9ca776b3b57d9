package door_test

import (
	"fmt"
	"testing"

	"tidewater/internal/door/admit"
	"tidewater/internal/knownbug"
)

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
