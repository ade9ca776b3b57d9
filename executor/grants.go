package executor

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"tidewater/executor/internal/flat"
	"tidewater/grant"
	"tidewater/protocol"
)

// Call is one position of the feed. It is good until the venue's function returns.
type Call struct {
	Entry protocol.Entry
	// Key signed the call. Owner is the account that it acts for: the key itself, unless it has a grant.
	Key, Owner protocol.PublicKey
	Nonce      uint64
	Payload    []byte

	signer flat.Ref       // zero if the key has spent no nonce
	until  protocol.Stamp // when the key stops acting for Owner
}

// Granted reports whether the call's key acts for another owner.
func (c *Call) Granted() bool { return !flat.Same(&c.Key, &c.Owner) }

var (
	errTraded = errors.New("the key has traded for itself, so grant a fresh one")
	errBarred = errors.New("the key's grant was refused, so it trades for nobody")
)

// barred is the Until of a key whose grant was refused. Its orders would otherwise rest where its owner cannot see or cancel them.
const barred protocol.Stamp = -1

// leastSpare is the least room past Config.Grants that only revocations can take.
const leastSpare = 1 << 20

// authorize finds a call's owner, and reports whether the venue is to execute it. It applies grants and revocations itself.
func (x *Executor) authorize(call *Call) bool {
	call.Owner = call.Key
	m, err := grant.Parse(call.Payload)
	if errors.Is(err, grant.ErrOtherPayload) {
		if err = x.findOwner(call); err == nil {
			return true
		}
		x.config.Refused(call, err)
		return false
	}
	if err == nil {
		if err = x.applyGrant(call, m); err == nil {
			x.config.Granted(call, m)
			return false
		}
	}
	if m == nil || !m.Revokes() && m.Key == call.Key {
		x.bar(call)
	}
	x.config.Refused(call, err)
	return false
}

// bar keeps the sender of a refused grant from trading for itself, unless it already has, or has an earlier grant.
func (x *Executor) bar(call *Call) {
	if _, err := x.grants.Owner(call.Entry, call.Key); errors.Is(err, grant.ErrNoGrant) && x.nonces.signers.Find(&call.Key) == 0 && !x.hasAccount(&call.Key) && x.NewRules() {
		x.nonces.admit(&call.Key, call.Key, barred) // with no room for it, its orders are refused too
	}
}

func (x *Executor) hasAccount(key *protocol.PublicKey) bool {
	return x.orders != nil && x.orders.hasAccount(key)
}

func (x *Executor) findOwner(call *Call) error {
	var known *signer
	if call.signer = x.nonces.signers.Find(&call.Key); call.signer != 0 {
		if known = x.nonces.signers.Value(call.signer); call.Entry.Time < known.Until {
			call.Owner = known.Owner
			return nil
		} else if known.Until == barred {
			return errBarred
		}
	}
	call.until = protocol.MaxStamp
	if x.grants.Recorded > 0 {
		if terms, err := x.grants.Terms(call.Entry, call.Key); err == nil {
			call.Owner, call.until = terms.Owner, terms.Expiry
		} else if !errors.Is(err, grant.ErrNoGrant) { // a plain key trades for itself
			return err
		}
	}
	if known != nil {
		known.Owner, known.Until = call.Owner, call.until
	}
	return nil
}

// applyGrant refuses to give an owner a key that has an account, since the key could then no longer cancel that account's orders.
func (x *Executor) applyGrant(call *Call, m *grant.Message) error {
	if x.unverified != nil {
		x.grants.VerifyAhead(x.unverified)
		x.unverified = nil
	}
	key := x.nonces.signers.Find(&m.Key)
	isBarred := key != 0 && x.nonces.signers.Peek(key).Value.Until == barred
	_, earlier := x.grants.Owner(call.Entry, m.Key)
	isFirst := !m.Revokes() && errors.Is(earlier, grant.ErrNoGrant)
	if isFirst && (key != 0 && !isBarred || x.hasAccount(&m.Key)) {
		return errTraded
	}
	if m.Revokes() && x.grants.Recorded >= x.config.Grants && x.NewRules() {
		x.grants.SpareRecords = max(x.config.Grants, leastSpare)
	}
	if err := x.grants.Apply(call.Entry, call.Key, m); err != nil {
		x.refusedRevocation = x.refusedRevocation || m.Revokes() && errors.Is(err, grant.ErrNoRoom)
		return err
	}
	if key != 0 && (!isBarred || isFirst) {
		x.nonces.signers.Value(key).Until = 0
	}
	if isFirst {
		x.exemptFromShared(m)
	}
	x.state.Grants = sha256.Sum256(append(x.state.Grants[:], call.Payload...))
	return nil
}

func (x *Executor) emitGrant(_ *Call, m *grant.Message) {
	verb := "granted"
	if m.Revokes() {
		verb = "revoked"
	}
	x.Emit(m.Owner, fmt.Appendf(nil, "%s %v", verb, m.Key))
}

func (x *Executor) emitRefusal(call *Call, err error) {
	x.Emit(call.Owner, fmt.Appendf(nil, "ignored %d: %v", call.Nonce, err))
}
