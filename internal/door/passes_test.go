package door_test

import (
	"testing"
	"time"

	"tidewater/internal/door"
	"tidewater/internal/door/admit"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/pass"
	"tidewater/protocol"
)

var issuer = protocol.KeyFromSeed([32]byte{'i'})

// newGuarded returns a rig with an issuer, and a free part of 100 calls a second.
func newGuarded(t *testing.T) (*shedder, *pass.Book) {
	s, book := new(shedder), pass.NewBook(pass.Config{Operators: 5, Memory: 256 << 20})
	book.SetIssuers(&protocol.Issuers{Free: protocol.Quota{Calls: 500, Bytes: 1e6}, List: []protocol.Issuer{{Key: issuer.Public(), Total: protocol.Quota{Calls: 1e6, Bytes: 1e9}}}})
	s.rig = newRig(t, func(_ *door.Config, c *desk.Config) { c.Admission = admit.Config{Seed: 1, Passes: book} })
	s.pass(time.Second)
	return s, book
}

func (s *shedder) passOf(account uint64) protocol.Pass {
	return protocol.SignPass(s.Genesis.Network(), issuer, keyOf(account).Public(), protocol.Quota{Calls: 10_000, Bytes: 1e7}, s.clock()+3600*protocol.Second)
}

// spam offers 300 calls with fresh keys at each step while its stream is read, and returns how many bundles were.
func (s *shedder) spam(w *wire, span time.Duration) (read int) {
	for range span / admit.Interval {
		if !w.paused {
			w.send(s.sign(0, 300, nil))
			read++
		}
		s.pass(admit.Interval)
	}
	return read
}

func TestAFloodWithNoPassIsHardlyReadForAsLongAsItLasts(t *testing.T) {
	s, book := newGuarded(t)
	w := s.dial(1)
	s.spam(w, 2*time.Second)
	if read := s.spam(w, 20*time.Second); read > 40 || w.refused(protocol.CodeNoPass) < read || w.refused(protocol.CodeBusy) > 0 {
		t.Errorf("%d of 400 bundles were read, and %d got no_pass", read, w.refused(protocol.CodeNoPass))
	}
	if admitted, held := s.taken(); len(admitted)+len(held) > 0 {
		t.Errorf("%d bundles were admitted, and %d held", len(admitted), len(held))
	}
	book.SetIssuers(new(protocol.Issuers))
	s.spam(w, 3*time.Second)
	if told := heard[*protocol.Issuers](w); len(told) != 1 || len(told[0].List) > 0 || w.allowance() != 0 {
		t.Errorf("with the issuer gone it has heard of %v, and has an allowance of %v", told, w.allowance())
	}
}

func TestAStreamThatGetsAPassIsSoonFreeOfItsLimit(t *testing.T) {
	s, _ := newGuarded(t)
	w := s.dial(1)
	s.spam(w, 5*time.Second)
	w.say(&protocol.ShowPass{Pass: s.passOf(1)})
	for range time.Second / admit.Interval {
		w.send(s.sign(1, 1, nil))
		s.pass(admit.Interval)
	}
	s.taken()
	bundles := s.chain(1, 10, 300, nil)
	w.send(bundles...)
	s.expectTaken(bundles...)
}

func TestAForgedPassEndsItsStreamAndCoversNothing(t *testing.T) {
	s, book := newGuarded(t)
	forger, stranger, forged := s.dial(1), s.dial(2), s.passOf(1)
	forged.Expiry++
	forger.say(&protocol.ShowPass{Pass: forged})
	stranger.say(&protocol.ShowPass{Pass: protocol.SignPass(s.Genesis.Network(), keyOf(1), forged.Account, forged.Quota, forged.Expiry)})
	stranger.send(s.sign(1, 300, nil))
	s.pass(protocol.Heartbeat)
	if !forger.closed || stranger.closed || stranger.refused(protocol.CodeNoPass) != 1 || book.Holders() > 0 {
		t.Errorf("the forger heard %v, and the other %v", forger.heard, stranger.heard)
	}
}
