package protocol

import "tidewater/protocol/internal/hashes"

// IDs returns what Tx.ID does for each of its transactions, in much less time if they are many. A bundle has one ID.
func (s PackedSubmit) IDs(network Hash) []ID {
	if s.Bundle != nil {
		return []ID{s.Bundle.Header().ID()}
	}
	ids := make([]ID, s.Count)
	hashes.Sum(s.Count, func(b []byte, i int) []byte {
		var tx Tx
		tx, s.Txs, _ = CutTx(s.Txs)
		*(*[expirySize]byte)(ids[i][:]) = [expirySize]byte(tx[txExpiry:])
		return append(append(append(b, tagID[:]...), network[:]...), tx[:len(tx)-len(Signature{})]...)
	}, func(i int, sum [32]byte) { copy(ids[i][expirySize:], sum[:]) })
	return ids
}
