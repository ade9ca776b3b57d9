package protocol

import "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

// keyGeneration is how many expanded keys (about 1.5 KiB each) a TxVerifier
// gathers before it forgets those that it has not used since the last time.
const keyGeneration = 2048

// TxVerifier checks the signatures of transactions in batches, with the same
// verdicts as Tx.Verify. It belongs to one goroutine.
type TxVerifier struct {
	network       Hash
	batch         *ed25519.BatchVerifier
	recent, older map[PublicKey]*ed25519.ExpandedPublicKey
}

// NewTxVerifier returns an empty batch.
func NewTxVerifier(network Hash) *TxVerifier {
	return &TxVerifier{
		network: network,
		batch:   ed25519.NewBatchVerifier(),
		recent:  map[PublicKey]*ed25519.ExpandedPublicKey{},
	}
}

// Add puts tx in the batch. Its id must come from Names.
func (v *TxVerifier) Add(tx Tx, id ID) {
	message := txMessage(v.network, id)
	v.batch.AddExpandedWithOptions(v.expand(tx.Account()), message[:], tx.signatureBytes(), signatureRule)
}

// Verify returns a verdict for each Add, in order, and empties the batch.
func (v *TxVerifier) Verify() []bool {
	_, verdicts := v.batch.Verify(nil)
	v.batch.Reset()
	return verdicts
}

// expand returns nil for bytes that are no key, which the batch counts as a bad
// signature.
func (v *TxVerifier) expand(account PublicKey) *ed25519.ExpandedPublicKey {
	key, ok := v.recent[account]
	if ok {
		return key
	}
	if key, ok = v.older[account]; !ok {
		copied := account // keeps account off the heap when the cache has it
		key, _ = ed25519.NewExpandedPublicKey(copied[:])
	}
	if len(v.recent) >= keyGeneration {
		v.older, v.recent = v.recent, map[PublicKey]*ed25519.ExpandedPublicKey{}
	}
	v.recent[account] = key
	return key
}
