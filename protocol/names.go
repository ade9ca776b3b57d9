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

// appendAlikeSums is appendSums for short inputs of one length.
func appendAlikeSums(sums []Hash, count int, input hashes.Input) []Hash {
	sums = slices.Grow(sums, count)[:len(sums)+count]
	hashes.SumAlike(sums[len(sums)-count:], input)
	return sums
}

// AppendLaterCalls appends to ids the ID of every call of each bundle, except
// its first call. bundles[i] has calls[i] calls. For many calls it is much
// faster than ID.Call.
func AppendLaterCalls(ids, bundles []ID, calls []int) []ID {
	count, index := 0, 0
	for _, each := range calls {
		count += max(each-1, 0)
	}
	ids = slices.Grow(ids, count)[:len(ids)+count]
	added, bundle := ids[len(ids)-count:], 0
	hashes.SumAlike(added, func(b []byte, _ int) []byte {
		for index++; index >= calls[bundle]; index = 1 {
			bundle++
		}
		return bundles[bundle].appendCall(b, index)
	})
	for i, each := range calls {
		for call := range each - 1 {
			added[call] = idOfSum(bundles[i][:], Hash(added[call]))
		}
		added = added[max(each-1, 0):]
	}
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
