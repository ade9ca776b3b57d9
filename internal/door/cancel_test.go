package door_test

import (
	"cmp"
	"errors"
	"slices"
	"testing"

	"tidewater/internal/door/admit"
	"tidewater/internal/knownbug"
	"tidewater/protocol"
	"tidewater/protocol/advice"
)

// urgent returns a cancel as clients sign it. Account 0 is a fresh key.
func (s *shedder) urgent(account uint64, calls int, after protocol.Bundle) protocol.Bundle {
	s.nonce++
	unsigned := slices.Repeat([]protocol.UnsignedCall{{Key: keyOf(cmp.Or(account, 1<<32+s.nonce)), Nonce: s.nonce}}, calls)
	b, err := protocol.SignBundle(s.Genesis.Network(), advice.Expiry(s.clock()+2020*protocol.Millisecond, true), idOf(after), unsigned)
	if err != nil {
		s.Fatal(err)
	}
	return b
}

func (s *shedder) admits(w *wire, b protocol.Bundle) bool {
	w.send(b)
	admitted, _ := s.taken()
	return slices.Contains(admitted, idOf(b))
}

func (s *shedder) expectCancels(w *wire, count int) {
	s.Helper()
	for i := range count {
		if !s.admits(w, s.urgent(1000, 1, nil)) {
			s.Fatalf("cancel %d is refused", i)
		}
	}
}

func TestAnOrderCanBeCancelledOnANewConnection(t *testing.T) {
	s := newShedder(t, flooded)
	for range 40 {
		s.expectCancels(s.dial(1), 16)
	}
}

// A door counts before it checks a signature, so anyone could send those.
func TestNoOtherConnectionSpendsATradersCancel(t *testing.T) {
	s := newShedder(t, flooded)
	other := s.granted(2)
	for range 400 {
		s.admits(other, s.urgent(1000, 1, nil))
	}
	s.expectCancels(s.dial(1), 16)
}

func TestAConnectionThatHasSpentItsAllowanceCanStillCancel(t *testing.T) {
	s := newShedder(t, flooded)
	w := s.granted(1)
	for range 60 {
		s.admits(w, s.sign(1000, 1, nil))
	}
	s.expectCancels(w, 200)
}

func TestAnOrderFromBeforeTheOverloadCanBeCancelled(t *testing.T) {
	s := newShedder(t, calm)
	w, order := s.dial(1), s.sign(1000, 1, nil)
	if !s.admits(w, order) {
		t.Fatal("the order is refused")
	}
	s.level = flooded
	s.pass(2 * protocol.Heartbeat)
	if !s.admits(w, s.urgent(1000, 1, nil)) || !s.admits(w, s.urgent(1000, 1, order)) {
		t.Error("the order is served, and its cancel refused")
	}
}

func TestResendsCostAConnectionNoCancel(t *testing.T) {
	s := newShedder(t, flooded)
	w := s.granted(1)
	for i := range 16 {
		cancel := s.urgent(1000, 1, nil)
		if !s.admits(w, cancel) {
			t.Fatalf("cancel %d is refused", i)
		}
		w.send(cancel, cancel)
	}
}

// A follower's connection has many accounts, whose orders may have gone to other operators.
func TestAConnectionsAllowanceGoesToItsCancelsFirst(t *testing.T) {
	s := newShedder(t, sharing)
	w, admitted := s.granted(1), 0
	for range 100 {
		for i := range 50 {
			switch {
			case i%8 == 0 && !s.admits(w, s.urgent(0, 1, nil)):
				t.Fatalf("call %d is a cancel, and is refused", i)
			case i%8 == 0 || s.admits(w, s.sign(0, 1, nil)):
				admitted++
			}
		}
		s.pass(admit.Interval)
	}
	if admitted > 5*220+300 {
		t.Errorf("%d calls are admitted in 5 s, at 200 a second", admitted)
	}
}

// A door checks no signature first, so it cannot tell a follower's traders from its flood.
func TestAFloodOnItsConnectionCostsARestingOrderNoCancel(t *testing.T) {
	s := newShedder(t, flooded)
	w := s.granted(1)
	for range 300 {
		w.send(s.urgent(0, 1, nil))
	}
	var seen error
	if !s.admits(w, s.urgent(1000, 1, nil)) {
		seen = errors.New("the cancel is refused")
	}
	knownbug.Always(t, seen)
}
