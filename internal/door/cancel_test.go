package door_test

import (
	"cmp"
	"errors"
	"slices"
	"testing"

	"tidewater/internal/knownbug"
	"tidewater/protocol"
	"tidewater/protocol/advice"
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

// A connection may owe 16 urgent calls, 16 others and one bundle.
const loans = 2*16 + 1

// urgent returns a cancel as clients sign it, which loses its own lot. Account 0 is a fresh key.
func (s *shedder) urgent(account uint64, after protocol.Bundle) protocol.Bundle {
	for {
		s.nonce++
		call := protocol.UnsignedCall{Key: keyOf(cmp.Or(account, 1<<32+s.nonce)), Nonce: s.nonce}
		b, err := protocol.SignBundle(s.Genesis.Network(), advice.Expiry(s.clock()+2020*protocol.Millisecond, true), idOf(after), []protocol.UnsignedCall{call})
		if err != nil {
			s.Fatal(err)
		}
		if lotOf(b) > 0.6 {
			return b
		}
	}
}

func (s *shedder) admits(w *wire, b protocol.Bundle) bool {
	w.send(b)
	admitted, _ := s.taken()
	return slices.Contains(admitted, idOf(b))
}

func TestAServedOrderCanBeCancelledAfterAnotherOrder(t *testing.T) {
	s := newShedder(t, flooded)
	w := s.dial(1)
	for i := range 60 { // these spend the account's count, and empty the purse
		s.admits(w, s.drawing(1000, i%2 == 0, nil))
	}
	for i := range 16 {
		if !s.admits(w, s.urgent(1000, nil)) {
			t.Fatalf("cancel %d is refused", i)
		}
	}
}

func TestAnOrderFromBeforeTheOverloadCanBeCancelled(t *testing.T) {
	s := newShedder(t, calm)
	w, order := s.dial(1), s.drawing(1000, false, nil)
	if !s.admits(w, order) {
		t.Fatal("the order is refused")
	}
	s.level = flooded
	s.pass(2 * protocol.Heartbeat)
	if !s.admits(w, s.urgent(1000, nil)) || !s.admits(w, s.urgent(1000, order)) {
		t.Error("the order is served, and its cancel refused")
	}
	if s.admits(w, s.urgent(1000, s.sign(1000, 1, nil))) {
		t.Error("a cancel behind a hole is admitted")
	}
}

func TestUrgentCallsLeaveAConnectionItsOtherLoan(t *testing.T) {
	s := newShedder(t, flooded)
	w := s.dial(1)
	for range 16 {
		s.admits(w, s.urgent(1000, nil))
	}
	for i := range 16 {
		if !s.admits(w, s.drawing(1000, true, nil)) {
			t.Fatalf("call %d wins its lot, and is refused", i)
		}
	}
}

func TestAResentCancelCountsOnce(t *testing.T) {
	s := newShedder(t, flooded)
	w := s.dial(1)
	for i := range 16 {
		cancel := s.urgent(1000, nil)
		if !s.admits(w, cancel) {
			t.Fatalf("cancel %d is refused", i)
		}
		w.send(cancel, cancel)
	}
}

// A follower's connection has many accounts, whose orders may have gone to other operators.
func TestADoorThatSawNoOrderGivesAConnectionsShareToItsCancels(t *testing.T) {
	const calls = 1000
	s := newShedder(t, flooded)
	w, admitted := s.dial(1), 0
	for i := range calls {
		switch {
		case i%8 == 0 && !s.admits(w, s.urgent(0, nil)):
			t.Fatalf("call %d is a cancel, and is refused", i)
		case i%8 == 0 || s.admits(w, s.sign(0, 1, nil)):
			admitted++
		}
	}
	if most := int(flooded.Rest*calls) + loans; admitted > most {
		t.Errorf("%d calls are admitted, where its share is %d", admitted, most)
	}
}

func TestAFloodThatCallsItselfUrgentGetsOnlyItsShare(t *testing.T) {
	const calls = 3000
	for _, every := range []int{1, 2, 4, 5} {
		s := newShedder(t, flooded)
		w, admitted := s.dial(1), 0
		for i := range calls {
			if i%every == 0 && s.admits(w, s.urgent(0, nil)) || i%every != 0 && s.admits(w, s.sign(0, 1, nil)) {
				admitted++
			}
		}
		if most := int(flooded.Rest*calls) + loans; admitted > most {
			t.Errorf("with one in %d urgent, %d calls are admitted, where its share is %d", every, admitted, most)
		}
	}
}

// A door checks no signature first, so it cannot tell a follower's traders from its flood.
func TestAFloodOnItsConnectionCostsARestingOrderNoCancel(t *testing.T) {
	s := newShedder(t, flooded)
	w := s.dial(1)
	for range 30 {
		w.send(s.urgent(0, nil))
	}
	var seen error
	if !s.admits(w, s.urgent(1000, nil)) {
		seen = errors.New("the cancel is refused")
	}
	knownbug.Always(t, seen)
}
