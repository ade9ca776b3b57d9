package scene

import (
	"bytes"
	"testing"

	"tidewater/protocol"
)

func TestQuickSignaturesAreValidAndRepeatable(t *testing.T) {
	var network protocol.Hash
	verifier := protocol.NewTxVerifier(network)
	for i := range 200 {
		seed := [32]byte{byte(i)}
		sign := func() protocol.Tx {
			tx, err := protocol.SignTx(network, QuickKey(seed), uint64(i), protocol.Second, nil)
			if err != nil {
				t.Fatal(err)
			}
			return tx
		}
		tx := sign()
		if !tx.Verify(network, tx.ID(network)) || tx.Account() != protocol.KeyFromSeed(seed).Public() || !bytes.Equal(tx, sign()) {
			t.Fatalf("key %d signs %x, and then %x", i, tx, sign())
		}
		verifier.Add(tx, tx.ID(network))
	}
	for i, valid := range verifier.Verify() {
		if !valid {
			t.Errorf("signature %d fails in a batch", i)
		}
	}
}

func BenchmarkSign(b *testing.B) {
	for name, key := range map[string]*protocol.PrivateKey{"plain": protocol.KeyFromSeed([32]byte{}), "quick": QuickKey([32]byte{})} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, _ = protocol.SignTx(protocol.Hash{}, key, 1, protocol.Second, nil)
			}
		})
	}
}
