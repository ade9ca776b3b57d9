package protocol

import (
	"slices"

	"tidewater/protocol/internal/hashes"
)

// appendSums appends the SHA-256 of each of count inputs.
func appendSums(sums []Hash, count int, input hashes.Input) []Hash {
	sums = slices.Grow(sums, count)[:len(sums)+count]
	added := sums[len(sums)-count:]
	hashes.Sum(count, input, func(i int, sum [32]byte) { added[i] = sum })
	return sums
}

// AppendLaterCalls appends to ids the ID of every call of each bundle, except
// its first call. bundles[i] has calls[i] calls. For many calls it is much
// faster than ID.Call.
func AppendLaterCalls(ids, bundles []ID, calls []int) []ID {
	from := len(ids)
	for i, count := range calls {
		for range count - 1 {
			ids = append(ids, bundles[i])
		}
	}
	added, index := ids[from:], 0
	hashes.Sum(len(added), func(b []byte, i int) []byte {
		for index++; index >= calls[0]; index = 1 {
			calls = calls[1:]
		}
		return added[i].appendCall(b, index)
	}, func(i int, sum [32]byte) { added[i] = idOfSum(added[i][:], sum) })
	return ids
}

// IDs returns the ID of each transaction in s, or the single ID of its bundle.
// For many transactions it is much faster than Tx.ID.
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
