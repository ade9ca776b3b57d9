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

// hasCall reports whether a unit has a call that matches. One without its body has none.
func hasCall(tx *pool.Tx, matches func(protocol.Call) bool) bool {
	if tx.Body == nil {
		return false
	}
	for _, call := range callsOf(tx.Body) {
		if matches(call) {
			return true
		}
	}
	return false
}

// spoil makes a unit's last signature bad but well formed, so that only the full check can tell. bytes must end with the unit.
func spoil(bytes []byte) { bytes[len(bytes)-len(protocol.Signature{})/2] ^= 1 }

// editSupply returns a supply with each mention replaced by what edit makes of a copy of its bytes.
func (l *Liar) editSupply(m message, edit func(run *pool.Run, mention []byte) []byte) message {
	edited := slices.Clone(m.bytes[:1])
	for in := protocol.NewReader(m.bytes[1:]); in.Len() > 0 && in.Err() == nil; {
		rest := m.bytes[len(m.bytes)-in.Len():]
		if run := pool.ReadMention(in, l.g, pool.BothFormats).Draft; run != nil {
			edited = append(edited, edit(run, slices.Clone(rest[:len(rest)-in.Len()]))...)
		}
	}
	m.bytes = edited
	return m
}
