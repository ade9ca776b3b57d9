package door_test

import (
	"errors"
	"fmt"
	"testing"

	"tidewater/internal/door/admit"
	"tidewater/internal/knownbug"
	"tidewater/protocol"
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

func TestAnExpiredCallHoldsBackNoAccountBeforeItInItsFrame(t *testing.T) {
	cancelIsAdmitted := func(quote func(*rig) protocol.Tx) bool {
		r := newRig(t, nil)
		cancel := r.Sign(1, 8) // of another account than the quotes
		r.dialOrdered().submit(cancel, quote(r), r.call(2))
		r.run()
		admitted := r.admitted()
		return len(admitted) > 0 && admitted[0]
	}
	if !cancelIsAdmitted(func(r *rig) protocol.Tx { return r.call(1) }) {
		t.Fatal("the cancel waits even before a live quote")
	}
	var seen error
	if !cancelIsAdmitted((*rig).justExpired) {
		seen = errors.New("a cancel waits for another account's expired quote, which comes after it")
	}
	knownbug.Always(t, seen)
}
