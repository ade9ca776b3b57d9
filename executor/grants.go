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

var errTraded = errors.New("the key has traded for itself, so grant a fresh one")

// authorize finds a call's owner, and reports whether the venue is to execute it. It applies grants and revocations itself.
func (x *Executor) authorize(call *Call) bool {
	call.Owner = call.Key
	m, err := grant.Parse(call.Payload)
	if err == nil {
		if err = x.applyGrant(call, m); err == nil {
			x.config.Granted(call, m)
			return false
		}
	} else if errors.Is(err, grant.ErrOtherPayload) {
		if err = x.findOwner(call); err == nil {
			return true
		}
	}
	x.config.Refused(call, err)
	return false
}

func (x *Executor) findOwner(call *Call) error {
	var known *signer
	if call.signer = x.nonces.signers.Find(&call.Key); call.signer != 0 {
		if known = x.nonces.signers.Value(call.signer); call.Entry.Time < known.Until {
			call.Owner = known.Owner
			return nil
		}
	}
	call.until = protocol.MaxStamp
	if x.shelf.mayHave(&call.Key) {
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
	if !m.Revokes() && (key != 0 || x.orders != nil && x.orders.hasAccount(&m.Key)) {
		if _, err := x.grants.Owner(call.Entry, m.Key); errors.Is(err, grant.ErrNoGrant) {
			return errTraded
		}
	}
	if err := x.grants.Apply(call.Entry, call.Key, m); err != nil {
		return err
	}
	if key != 0 {
		x.nonces.signers.Value(key).Until = 0
	}
	x.shelf.note(&m.Key)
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
