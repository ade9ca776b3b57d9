package door_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"tidewater/internal/door/admit"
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

// forwards sends a bundle as a follower does, and reports whether it is admitted.
func (s *shedder) forwards(w *wire, b protocol.Bundle) bool {
	w.say(&protocol.SubmitBundle{Forward: true, Bundle: b})
	w.run()
	admitted, _ := s.taken()
	return slices.Contains(admitted, idOf(b))
}

// rest has an order take a position.
func (s *shedder) rest(order protocol.Bundle) {
	s.SealUnits(protocol.Unit(order))
	s.pass(admit.Interval)
}

func TestAFloodOnItsConnectionCostsARestingOrderNoCancel(t *testing.T) {
	s := newShedder(t, calm)
	w := s.dial(1)
	for account := range uint64(20) {
		order := s.sign(1000+account, 1, nil)
		if !s.forwards(w, order) {
			t.Fatal("an order is refused")
		}
		s.rest(order)
	}
	s.level = flooded
	s.pass(2 * protocol.Heartbeat)
	flooded := 0
	for account := range uint64(20) {
		for i := range uint64(300) { // a fresh key, or an account with an order
			if s.forwards(w, s.urgent(1000*(i%2), 1, nil)) {
				flooded++
			}
		}
		if account > 0 && !s.forwards(w, s.urgent(1000+account, 1, nil)) {
			t.Fatalf("cancel %d is refused", account)
		}
	}
	if open := s.desk.OpenFor(); flooded > 300 || open < time.Second {
		t.Errorf("%d of the flood are admitted, and takers have gone on for %v", flooded, open)
	}
}

func TestARestingOrdersCancelDrawsNoLotWhileTheNodeAdmitsAtAll(t *testing.T) {
	s := newShedder(t, admit.Level{Usual: 1, Share: 1e-6})
	for account := range uint64(20) {
		s.rest(s.sign(1000+account, 1, nil))
		for try, want := range []bool{true, true, false} {
			if s.admits(s.dial(1), s.urgent(1000+account, 1, nil)) != want {
				t.Fatalf("urgent call %d of an account with one order is admitted: %v", try, !want)
			}
		}
	}
}

// fill uses up the door's credit, since the lane takes nothing meanwhile.
func (s *shedder) fill(w *wire) {
	for before := w.refused(protocol.CodeBusy); w.refused(protocol.CodeBusy) == before; {
		w.send(s.sign(0, protocol.MaxBundleCalls, nil))
	}
}

func (s *shedder) holdsTakers() bool {
	return s.desk.OpenFor() == 0 || s.desk.RoomFor() < advice.ReofferWithin
}

func TestTakersWaitOnlyIfAFullDoorTurnsACancelAway(t *testing.T) {
	for _, urgent := range []bool{false, true} {
		s := newShedder(t, calm)
		w := s.dial(1)
		s.pass(time.Second)
		s.fill(w)
		if urgent {
			w.send(s.urgent(1000, 1, nil))
		}
		if s.pass(2 * admit.Interval); s.holdsTakers() != urgent {
			t.Errorf("with a cancel among the refused: %v, takers have gone on for %v", urgent, s.desk.RoomFor())
		}
	}
}

// A replacement carries a cancel, so no number of them may be refused while takers go on.
func TestAMakerThatOnlyReplacesItsQuoteKeepsItsRoom(t *testing.T) {
	s := newShedder(t, admit.Level{Usual: 1e-6, Share: 1e-6})
	s.rest(s.sign(1000, 1, nil))
	for i := range 50 {
		replacement := s.urgent(1000, 2, nil)
		if !s.admits(s.dial(1), replacement) {
			t.Fatalf("replacement %d is refused", i)
		}
		if i%5 == 0 { // the others are still on their way when the next comes
			s.rest(replacement)
		}
	}
	if !s.admits(s.dial(1), s.urgent(1000, 1, nil)) || s.holdsTakers() {
		t.Errorf("the cancel of the last quote is refused, or takers wait: %v", s.holdsTakers())
	}
}

func TestTakersWaitOnceReplacementsPassTheirPartOfTheBudget(t *testing.T) {
	s := newShedder(t, admit.Level{Usual: 1e-6, Share: 1e-6})
	for account := range uint64(40) {
		s.rest(s.sign(1000+account, 1, nil))
	}
	admitted := 0
	for account := range uint64(40) {
		if s.admits(s.dial(1), s.urgent(0, 1000, nil)) || s.holdsTakers() != (admitted < int(account)) {
			t.Fatalf("a stranger is admitted, or takers wait after %d of %d replacements: %v", admitted, account, s.holdsTakers())
		}
		if s.admits(s.dial(1), s.urgent(1000+account, 1000, nil)) {
			admitted++
		}
	}
	if admitted < 10 || admitted > 30 {
		t.Errorf("%d of 40 replacements are admitted", admitted)
	}
}

// A flood at just this operator can fill its lane's room for forwarded calls, while the network is at ease.
func TestALaneThatRefusesAReplacementHoldsTakersOnlyInAnOverload(t *testing.T) {
	for level, holds := range map[admit.Level]bool{calm: false, flooded: true} {
		s := newShedder(t, level)
		s.rest(s.sign(1000, 1, nil))
		s.dial(1).send(s.urgent(1000, 2, nil))
		if s.take(); len(s.drafted) != 1 || s.holdsTakers() {
			t.Fatalf("%d frames reach the lane, and takers wait: %v", len(s.drafted), s.holdsTakers())
		}
		if s.drafted[0].Reprieve() || s.holdsTakers() != holds {
			t.Errorf("at %+v it is reprieved, or takers wait: %v", level, s.holdsTakers())
		}
	}
}

// Its orders came by another connection, so only the desk knows of them.
func TestAMakerCancelsAllItsOrdersFarBeyondItsAllowance(t *testing.T) {
	s := newShedder(t, calm)
	s.rest(s.sign(1000, 1000, nil))
	s.level = flooded
	s.expectCancels(s.granted(1), 1000)
	if s.holdsTakers() {
		t.Error("takers wait")
	}
}

func TestADoorSoonChecksNoMoreOfAStrangersUrgentFloodThanTwiceItsAllowance(t *testing.T) {
	s := newShedder(t, sharing)
	w, checked := s.granted(1), 0
	for range 100 {
		for range 100 {
			w.send(s.urgent(0, 1, nil))
			admitted, held := s.taken()
			checked += len(admitted) + len(held)
		}
		s.pass(admit.Interval)
	}
	if checked > 2*6*220+300 || s.holdsTakers() {
		t.Errorf("%d calls are checked in 5 s, at 200 a second, and takers wait: %v", checked, s.holdsTakers())
	}
}

func TestAFloodOfFreshKeysShutsOutNoCancelThatLacksAPass(t *testing.T) {
	s, _ := newGuarded(t)
	for account := range uint64(20) {
		s.rest(s.sign(1000+account, 1, nil))
	}
	for account := range uint64(20) {
		for range 100 {
			s.admits(s.dial(1), s.urgent(0, 1, nil))
		}
		if !s.admits(s.dial(1), s.urgent(1000+account, 1, nil)) || s.holdsTakers() {
			t.Fatalf("cancel %d is refused, or takers wait: %v", account, s.holdsTakers())
		}
		s.pass(admit.Interval)
	}
}

// Its orders earn it room, which it uses at once.
func TestAFloodOfOrdersAndCancelsWithNoPassHoldsTakersOnlyAsItBegins(t *testing.T) {
	s, _ := newGuarded(t)
	for step := range 200 {
		for range 20 {
			account, w := 1<<20+s.nonce, s.dial(1)
			if order := s.sign(account, 1, nil); s.admits(w, order) {
				s.SealUnits(protocol.Unit(order))
				s.desk.Tick()
				s.admits(w, s.urgent(account, 1, nil))
				s.admits(w, s.urgent(account, 1, nil))
			}
			w.Closed(nil)
		}
		if s.pass(admit.Interval); step > 60 && s.holdsTakers() {
			t.Fatalf("takers wait after %v", time.Duration(step)*admit.Interval)
		}
	}
}

// A refusal spends no place, so a stranger could repeat it for ever.
func TestAStrangerHoldsNoTakerWithCancelsThatTheFreePartCannotHold(t *testing.T) {
	for _, calls := range []int{1, 50, 1000} {
		s, _ := newGuarded(t)
		s.rest(s.sign(1000, 1000, nil))
		admitted := 0
		for range 1000 / calls {
			if s.admits(s.dial(1), s.urgent(1000, calls, nil)) {
				admitted += calls
			}
		}
		if admitted > 200 || s.holdsTakers() {
			t.Errorf("in bundles of %d, %d calls are admitted at once, at 100 a second, and takers wait: %v", calls, admitted, s.holdsTakers())
		}
	}
}

func TestHoardedPlacesShutNoLightSenderOutOfTheFreePart(t *testing.T) {
	s, _ := newGuarded(t)
	s.rest(s.sign(1000, 1000, nil))
	hoarder, light := s.dial(1), s.dial(2)
	for step := range 200 {
		s.admits(hoarder, s.urgent(1000, 8, nil))
		if step >= 60 && step%10 == 0 && !s.admits(light, s.sign(0, 1, nil)) {
			t.Fatalf("a light sender is refused after %v", time.Duration(step)*admit.Interval)
		}
		s.pass(admit.Interval)
	}
}

func TestTheDeskLearnsThatAConnectionHasEndedThoughItSentNothing(t *testing.T) {
	s := newShedder(t, calm)
	w := s.dial(1)
	s.pass(time.Second)
	before := s.desk.CalmFor()
	w.Closed(nil)
	if w.run(); before < time.Second || s.desk.CalmFor() >= before {
		t.Errorf("the desk was calm for %v, and then for %v", before, s.desk.CalmFor())
	}
}

func TestAForgeryThatAFullDoorTurnsAwayHoldsNoTaker(t *testing.T) {
	s := newShedder(t, calm)
	s.pass(time.Second)
	w, forged := s.dial(1), s.urgent(1000, 1, nil)
	s.fill(w)
	forged[len(forged)-20]++
	w.send(forged)
	if s.pass(2 * admit.Interval); s.holdsTakers() || w.refused(protocol.CodeBadSignature) != 1 {
		t.Errorf("takers wait for it: %v, and %d are refused as forgeries", s.holdsTakers(), w.refused(protocol.CodeBadSignature))
	}
}

// A maker's copies come ever more seldom, and the door is no more open between them.
func TestTakersWaitWhileADoorStaysFullAfterItTurnedACancelAway(t *testing.T) {
	s := newShedder(t, calm)
	w := s.dial(1)
	s.fill(w)
	w.send(s.urgent(1000, 1, nil))
	for sent, held := s.clock(), true; held; s.pass(time.Second) {
		s.fill(w)
		waited := (s.clock() - sent).Duration()
		s.pass(2 * admit.Interval)
		if held = s.holdsTakers(); held != (waited < advice.ResendWithin+advice.ReplaceWithin) {
			t.Fatalf("%v after the cancel, takers wait: %v", waited, held)
		}
	}
}
