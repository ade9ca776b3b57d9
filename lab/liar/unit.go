package liar

import (
	"iter"
	"slices"

	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// callsOf yields the calls of a unit of either format.
func callsOf(unit protocol.Unit) iter.Seq2[int, protocol.Call] {
	if bundle := unit.Bundle(); bundle != nil {
		return bundle.Calls()
	}
	tx := unit.Tx()
	return func(yield func(int, protocol.Call) bool) {
		yield(0, protocol.Call{Account: tx.Account(), Nonce: tx.Nonce(), Payload: tx.Payload()})
	}
}

// accountOf returns the account of a unit's first call. The rest are the same trader's.
func accountOf(tx *pool.Tx) (account protocol.PublicKey) {
	for _, call := range callsOf(tx.Body) {
		return call.Account
	}
	return account
}

// hasCall reports whether a unit has a call that matches.
func hasCall(unit protocol.Unit, matches func(protocol.Call) bool) bool {
	for _, call := range callsOf(unit) {
		if matches(call) {
			return true
		}
	}
	return false
}

// spoil makes a unit's last signature bad but well formed, so that only the full check can tell. bytes must end with the unit.
func spoil(bytes []byte) { bytes[len(bytes)-len(protocol.Signature{})/2]++ }

// editSupply returns a supply in which edit has replaced each mention. edit
// gets the mention's units, and a copy of its bytes.
func (l *Liar) editSupply(m message, edit func(units []protocol.Unit, mention []byte) []byte) message {
	edited := slices.Clone(m.bytes[:1])
	for in := protocol.NewReader(m.bytes[1:]); in.Len() > 0 && in.Err() == nil; {
		var units []protocol.Unit
		rest := m.bytes[len(m.bytes)-in.Len():]
		switch count, form := pool.ReadTag(in); form {
		case pool.BundleBody:
			units = append(units, protocol.Unit(in.Bundle()))
		case pool.Bodies:
			for range count {
				units = append(units, protocol.Unit(in.Tx()))
			}
		default:
			pool.ReadAfterTag(in, l.g, count, form)
		}
		edited = append(edited, edit(units, slices.Clone(rest[:len(rest)-in.Len()]))...)
	}
	m.bytes = edited
	return m
}
