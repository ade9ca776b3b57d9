package door_test

import (
	"errors"
	"slices"
	"testing"

	"tidewater/internal/knownbug"
	"tidewater/protocol"
)

// drawing returns a call of an account that wins or loses its own lot at every level that these tests use.
func (s *shedder) drawing(account uint64, wins bool, after protocol.Bundle) protocol.Bundle {
	for {
		if b := s.sign(account, 1, after); wins && lotOf(b) < flooded.Rest || !wins && lotOf(b) > 0.6 {
			return b
		}
	}
}

// A cancel names no order that has its position. One that names an unknown bundle may be behind a hole.
func TestAServedOrderLetsOneCancelOfItsAccountThrough(t *testing.T) {
	s := newShedder(t, flooded)
	for i := range uint64(40) {
		trader := 1000 + i
		loser := func() protocol.Bundle { return s.drawing(trader, false, nil) }
		refused, order, cancel := loser(), s.drawing(trader, true, nil), loser()
		stuck := s.drawing(trader, false, s.sign(trader, 1, nil))
		s.dial(1).send(refused, order, stuck, s.drawing(0, false, nil), cancel, s.sign(trader, 1, cancel), loser())
		if admitted, _ := s.taken(); !slices.Equal(admitted, []protocol.ID{idOf(order), idOf(cancel)}) {
			t.Fatalf("trader %d has %d bundles admitted, want its order and its cancel", i, len(admitted))
		}
	}
}

// cancelAfter has an order served, and then sends its cancel on the connection that between returns. It says if that is refused.
func cancelAfter(t *testing.T, between func(*shedder, *wire) *wire) error {
	t.Helper()
	s := newShedder(t, flooded)
	w, order, cancel := s.dial(1), s.drawing(1000, true, nil), s.drawing(1000, false, nil)
	w.send(order)
	if admitted, _ := s.taken(); !slices.Contains(admitted, idOf(order)) {
		t.Fatal("the order is refused")
	}
	between(s, w).send(cancel)
	if admitted, _ := s.taken(); !slices.Contains(admitted, idOf(cancel)) {
		return errors.New("the order is served, and its cancel refused")
	}
	return nil
}

func TestAServedOrderCanBeCancelledOnANewConnection(t *testing.T) {
	if err := cancelAfter(t, func(s *shedder, _ *wire) *wire { return s.dial(1) }); err != nil {
		t.Error(err)
	}
}

// A door counts before it checks a signature, so anyone could send that bundle.
func TestNoOtherConnectionSpendsATradersCancel(t *testing.T) {
	if err := cancelAfter(t, func(s *shedder, w *wire) *wire { s.dial(2).send(s.drawing(1000, false, nil)); return w }); err != nil {
		t.Error(err)
	}
}

// A door cannot tell a cancel from a new order.
func TestAServedOrderCanBeCancelledAfterAnotherOrder(t *testing.T) {
	knownbug.Always(t, cancelAfter(t, func(s *shedder, w *wire) *wire { w.send(s.drawing(1000, false, nil)); return w }))
}

// A door that did not see the order, as behind a follower, does the same.
func TestAnOrderFromBeforeTheOverloadCanBeCancelled(t *testing.T) {
	s := newShedder(t, calm)
	w, cancel := s.dial(1), s.drawing(1000, false, nil)
	w.send(s.sign(1000, 1, nil))
	if admitted, _ := s.taken(); len(admitted) != 1 {
		t.Fatal("the order is refused")
	}
	s.level = flooded
	s.pass(2 * protocol.Heartbeat)
	w.send(cancel)
	var seen error
	if admitted, _ := s.taken(); !slices.Contains(admitted, idOf(cancel)) {
		seen = errors.New("the order is served, and its cancel refused")
	}
	knownbug.Always(t, seen)
}
