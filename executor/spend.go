package executor

import (
	"crypto/sha256"
	"slices"

	"tidewater/executor/internal/flat"
	"tidewater/protocol"
)

// Spend uses up a call's nonce for its key, or says why the venue must ignore the call. A replacement and its
// original may both be ordered, so call it before any effect that must happen once. [Orders.Place] does.
func (x *Executor) Spend(call *Call) error {
	// After an outage, a call can get its position long after its expiry. Its nonce stays free for a replacement.
	if call.Entry.Time > call.Entry.ID.UnitExpiry() {
		return ErrExpired
	}
	return x.spend(call, call.Nonce)
}

func (x *Executor) spend(call *Call, nonce uint64) error {
	if err := x.checkShared(call, nonce); err != nil {
		return err
	}
	n := &x.nonces
	switch guest, later := n.standing(call.signer); {
	case guest && !n.isFresh(nonce):
		return ErrStaleNonce
	case later && n.isStaleDefault(nonce) && (x.mayHaveForgotten(call.signer, nonce) || !x.NewRules()):
		return ErrStaleNonce
	}
	if call.signer == 0 {
		if call.signer = n.admit(&call.Key, call.Owner, call.until); call.signer == 0 {
			return ErrTooManyKeys
		}
	}
	window := x.windowOf(&call.Key, call.signer, nonce)
	if x.isCrowded(window, nonce) && n.hasLastingPlace() && x.NewRules() {
		x.splitWindow(call)
		window = x.windowOf(&call.Key, call.signer, nonce)
	}
	return n.add(window, nonce, x.NewRules)
}

// mayHaveForgotten reports whether a lasting key may have spent a stale nonce as a guest, or under the old rules, and have no trace of it.
func (x *Executor) mayHaveForgotten(key flat.Ref, nonce uint64) bool {
	s := &x.state
	old := x.followsOldRules() || key <= s.OldKeys && timeOf(nonce) < s.OldTime-freshTime
	return timeOf(nonce) < s.Forgotten || old && !x.nonces.isAboveForgotten(key, nonce, s.Split)
}

// checkSpent says why a key's nonce counts as spent, if it does.
func (x *Executor) checkSpent(key *protocol.PublicKey, nonce uint64) error {
	return x.nonces.check(x.windowOf(key, x.nonces.signers.Find(key), nonce), nonce)
}

// countersOf names the place of a key's counters, once they have a window of their own. Nobody can sign for that name.
func countersOf(key *protocol.PublicKey) *protocol.PublicKey {
	name := protocol.PublicKey(sha256.Sum256(append([]byte("counters"), key[:]...)))
	return &name
}

// windowOf returns the place that would have a key's nonce.
func (x *Executor) windowOf(key *protocol.PublicKey, signer flat.Ref, nonce uint64) flat.Ref {
	if x.state.Split && !isDefault(nonce) {
		if counters := x.nonces.signers.Find(countersOf(key)); counters != 0 {
			return counters
		}
	}
	return signer
}

// isCrowded reports whether counters and default nonces would compete for a full window. The counters would always lose.
func (x *Executor) isCrowded(key flat.Ref, nonce uint64) bool {
	s := x.nonces.signers.Value(key)
	if !s.Filled || s.Guest {
		return false
	}
	lowest, highest := x.nonces.ends(s)
	if isDefault(lowest) { // if its counters have been pushed out, any may be spent
		return !isDefault(nonce) && !x.isOldKey(key)
	}
	return isDefault(max(highest, nonce))
}

// splitWindow gives the counters of a call's key a window of their own.
func (x *Executor) splitWindow(call *Call) {
	n := &x.nonces
	s, counters := n.signers.Value(call.signer), n.signers.Value(n.signers.Add(countersOf(&call.Key)))
	spent := slices.Clone(n.window(s))
	defaults, _ := slices.BinarySearch(spent, leastDefault)
	n.move(s, spent[defaults:])
	n.move(counters, spent[:defaults])
	counters.Filled, s.Filled, x.state.Split = defaults > 0, defaults == 0, true
}

// usesCounters reports whether a call's key has spent a nonce that is no default one.
func (x *Executor) usesCounters(call *Call) bool {
	window := x.windowOf(&call.Key, call.signer, 0)
	if window == 0 || x.nonces.signers.Peek(window).Value.Count == 0 {
		return false
	}
	lowest, _ := x.nonces.ends(x.nonces.signers.Value(window))
	return !isDefault(lowest)
}
