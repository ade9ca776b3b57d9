// Package pooltest makes real bundles for tests.
package pooltest

import (
	"testing"

	"tidewater/protocol"
)

// Bundle signs so many calls of two accounts. The nonce tells otherwise equal bundles apart.
func Bundle(tb testing.TB, g *protocol.Genesis, expiry protocol.Stamp, after protocol.ID, nonce uint64, count int) protocol.Bundle {
	tb.Helper()
	keys := []*protocol.PrivateKey{protocol.KeyFromSeed([32]byte{0xb0}), protocol.KeyFromSeed([32]byte{0xb1})}
	calls := make([]protocol.UnsignedCall, count)
	for i := range calls {
		calls[i] = protocol.UnsignedCall{Key: keys[i%len(keys)], Nonce: nonce, Payload: []byte("call")}
	}
	bundle, err := protocol.SignBundle(g.Network(), expiry, after, calls)
	if err != nil {
		tb.Fatal(err)
	}
	return bundle
}
