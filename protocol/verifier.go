package protocol

import (
	"slices"

	"tidewater/protocol/internal/verify"
)

// TxVerifier checks the signatures of transactions and bundles in batches, with the same
// verdicts as their Verify. It belongs to one goroutine. Keep it between batches: it
// reuses its memory, which is at most about 7 MB.
type TxVerifier struct {
	network Hash
	batch   *verify.Batch
	counts  []int // how many signatures each transaction or bundle in the batch has
}

// NewTxVerifier returns an empty batch.
func NewTxVerifier(network Hash) *TxVerifier {
	return &TxVerifier{network: network, batch: verify.NewBatch()}
}

// Add puts tx in the batch. Its id must come from Names.
func (v *TxVerifier) Add(tx Tx, id ID) {
	message := accountMessage(&tagTx, v.network, id)
	v.batch.Add((*[32]byte)(tx.accountBytes()), message[:], (*[64]byte)(tx.signatureBytes()))
	v.counts = append(v.counts, 1)
}

// AddBundle puts a validated bundle in the batch. Its id must be its header's.
func (v *TxVerifier) AddBundle(b Bundle, id ID) {
	message, count := accountMessage(&tagBundle, v.network, id), b.Header().AccountCount()
	for i := range count {
		v.batch.Add((*[32]byte)(b.account(i)), message[:], (*[64]byte)(b.signature(i)))
	}
	v.counts = append(v.counts, count)
}

// Verify returns a verdict for each Add, AddBundle and AddPass, in order, and empties the batch.
func (v *TxVerifier) Verify() []bool {
	valid, verdicts := v.batch.Verify(), make([]bool, len(v.counts))
	for i, count := range v.counts {
		verdicts[i], valid = !slices.Contains(valid[:count], false), valid[count:]
	}
	v.counts = v.counts[:0]
	return verdicts
}
