package sender

import (
	"slices"
	"testing"

	"tidewater/protocol"
)

func TestANodeIsShownAPassOnceAndAgainOnlyIfItMayLackIt(t *testing.T) {
	v, shown := newVenue(t, 5, near), new(Shown)
	holder, stranger := protocol.KeyFromSeed([32]byte{1}), protocol.KeyFromSeed([32]byte{2})
	pass := protocol.Pass{Issuer: protocol.PublicKey{9}, Account: holder.Public(), Signature: protocol.Signature{1}}
	issuers := &protocol.Issuers{List: []protocol.Issuer{{Key: pass.Issuer}}}
	send := func(key *protocol.PrivateKey, want int, when string) protocol.ID {
		t.Helper()
		v.nonce++
		id := v.sign(v.link(Bundle{Calls: []protocol.UnsignedCall{{Key: key, Nonce: v.nonce}}})).Header().ID()
		var w Load
		v.Take(0, &w, v.now)
		frames := shown.Precede(&w, func(h Holding) (protocol.Pass, bool) { return pass, h == Holding{pass.Issuer, pass.Account} })
		if first := slices.IndexFunc(frames, func(f []byte) bool { return f[0] != byte(protocol.KindShowPass) }); first != want {
			t.Errorf("%s, %d passes come before the call", when, first)
		}
		return id
	}
	refuse := func(id protocol.ID) {
		v.Hear(0, &protocol.Refusals{Items: []protocol.Refusal{{ID: id, Code: protocol.CodeNoPass}}}, v.now)
	}
	send(holder, 0, "at a node of 0.6.0")
	shown.Hear(issuers)
	send(holder, 1, "at first")
	refuse(send(stranger, 0, "for a stranger"))
	refuse(send(holder, 0, "after a stranger's refusal"))
	send(holder, 1, "after its own")
	pass.Signature[0]++
	send(holder, 1, "once it is renewed")
	shown.Hear(issuers)
	send(holder, 1, "once the issuers change")
	send(holder, 0, "after that")
}

// Or in a stall a liar would be the only one whose issuers count.
func TestANodeThatHasBeenReadyStaysInformed(t *testing.T) {
	shown := new(Shown)
	for i, c := range []struct{ ready, informed bool }{{false, false}, {true, true}, {false, true}} {
		if shown.Hear(&protocol.Head{Ready: c.ready}); shown.Informed() != c.informed {
			t.Errorf("after head %d it is informed: %v", i, shown.Informed())
		}
	}
}
