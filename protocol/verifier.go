package protocol

import (
	"slices"

	"tidewater/protocol/internal/verify"
)

// TxVerifier checks the signatures of transactions in batches, with the same
// verdicts as Tx.Verify. It belongs to one goroutine. Keep it between batches: it
// reuses its memory, which is at most about 7 MB.
type TxVerifier struct {
	network Hash
	batch   *verify.Batch
}

// NewTxVerifier returns an empty batch.
func NewTxVerifier(network Hash) *TxVerifier { return &TxVerifier{network, verify.NewBatch()} }

// Add puts tx in the batch. Its id must come from Names.
func (v *TxVerifier) Add(tx Tx, id ID) {
	message := txMessage(v.network, id)
	v.batch.Add((*[32]byte)(tx.accountBytes()), message[:], (*[64]byte)(tx.signatureBytes()))
}

// Verify returns a verdict for each Add, in order, and empties the batch.
func (v *TxVerifier) Verify() []bool { return slices.Clone(v.batch.Verify()) }
