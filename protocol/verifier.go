package protocol

import (
	"encoding/binary"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

const (
	// keyGeneration is how many expanded keys (about 1.5 KiB each) a TxVerifier
	// gathers before it forgets those that it has not used since the last time.
	keyGeneration = 2048
	// From this size on, the library's batch check uses no key's tables.
	largeBatch = 94
	// sightings is how many keys without tables a TxVerifier can recognise.
	sightings = 1 << 13
)

// TxVerifier checks the signatures of transactions in batches, with the same
// verdicts as Tx.Verify. It belongs to one goroutine.
type TxVerifier struct {
	network       Hash
	waiting       []namedTx
	batch         *ed25519.BatchVerifier
	recent, older map[PublicKey]*ed25519.ExpandedPublicKey
	sighted       *[sightings]uint16
}

type namedTx struct {
	tx Tx
	id ID
}

// NewTxVerifier returns an empty batch.
func NewTxVerifier(network Hash) *TxVerifier {
	return &TxVerifier{
		network: network,
		batch:   ed25519.NewBatchVerifier(),
		recent:  map[PublicKey]*ed25519.ExpandedPublicKey{},
	}
}

// Add puts tx in the batch, and keeps it until Verify. Its id must come from Names.
func (v *TxVerifier) Add(tx Tx, id ID) { v.waiting = append(v.waiting, namedTx{tx, id}) }

// Verify returns a verdict for each Add, in order, and empties the batch.
func (v *TxVerifier) Verify() []bool {
	large := len(v.waiting) >= largeBatch
	if large {
		v.batch.ForceNoPublicKeyExpansion()
	}
	message := txMessage(v.network, ID{}) // it escapes, so all share one
	for _, w := range v.waiting {
		message = txMessage(v.network, w.id)
		account := w.tx.Account()
		key := v.cached(account)
		if key == nil && (!large || v.seenBefore(account)) {
			key = v.expand(w.tx)
		}
		if key != nil {
			v.batch.AddExpandedWithOptions(key, message[:], w.tx.signatureBytes(), signatureRule)
		} else {
			v.batch.AddWithOptions(w.tx.accountBytes(), message[:], w.tx.signatureBytes(), signatureRule)
		}
	}
	_, verdicts := v.batch.Verify(nil)
	v.batch.Reset()
	clear(v.waiting)
	v.waiting = v.waiting[:0]
	return verdicts
}

func (v *TxVerifier) cached(account PublicKey) *ed25519.ExpandedPublicKey {
	key := v.recent[account]
	if key == nil {
		if key = v.older[account]; key != nil {
			v.remember(account, key)
		}
	}
	return key
}

// expand returns nil for bytes that are no key.
func (v *TxVerifier) expand(tx Tx) *ed25519.ExpandedPublicKey {
	key, err := ed25519.NewExpandedPublicKey(tx.accountBytes())
	if err != nil {
		return nil
	}
	v.remember(tx.Account(), key)
	return key
}

func (v *TxVerifier) remember(account PublicKey, key *ed25519.ExpandedPublicKey) {
	if len(v.recent) >= keyGeneration {
		v.older, v.recent = v.recent, map[PublicKey]*ed25519.ExpandedPublicKey{}
	}
	v.recent[account] = key
}

// seenBefore guesses whether a key came up lately. Keys that sign once then cost
// no tables and push no busy key out of the cache. A wrong guess only costs time.
func (v *TxVerifier) seenBefore(account PublicKey) bool {
	if v.sighted == nil {
		v.sighted = new([sightings]uint16)
	}
	slot, mark := &v.sighted[binary.LittleEndian.Uint16(account[:])%sightings], binary.LittleEndian.Uint16(account[2:])
	seen := *slot == mark
	*slot = mark
	return seen
}
