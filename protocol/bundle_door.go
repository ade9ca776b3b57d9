package protocol

import (
	"encoding/binary"
	"iter"
	"slices"

	"tidewater/protocol/internal/hashes"
)

// What admission needs of a bundle, for less than it costs to validate one.

// Accounts yields the accounts that b names. It may be used once CutBundle has accepted b.
func (b Bundle) Accounts() iter.Seq[PublicKey] {
	return func(yield func(PublicKey) bool) {
		for i := range b.Header().AccountCount() {
			if !yield(*b.account(i)) {
				return
			}
		}
	}
}

// CountCalls adds the calls of each account to counts, which has an element for each, in the order of Accounts.
// Only the header need be validated. The counts of a malformed bundle mean nothing.
func (b Bundle) CountCalls(counts []uint16) {
	if len(counts) == 1 {
		counts[0] += uint16(b.Header().CallCount())
		return
	}
	for packed := b.packedCalls(); len(packed) >= CallOverhead; {
		account, end := int(binary.BigEndian.Uint16(packed[callAccount:])), CallOverhead+int64(binary.BigEndian.Uint32(packed[callLength:]))
		if account >= len(counts) || end > int64(len(packed)) {
			return
		}
		counts[account]++
		packed = packed[end:]
	}
}

// AppendBundleIDs appends the ID of each bundle. For many it is much faster than BundleHeader.ID.
func AppendBundleIDs(ids []ID, bundles []Bundle) []ID {
	ids = slices.Grow(ids, len(bundles))[:len(ids)+len(bundles)]
	added := ids[len(ids)-len(bundles):]
	hashes.SumAlike(added, func(input []byte, i int) []byte {
		return append(append(input, tagBundleID[:]...), bundles[i].Header()[:]...)
	})
	for i, b := range bundles {
		added[i] = idOfSum(b[headerExpiry:], Hash(added[i]))
	}
	return ids
}

// AppendFingerprints appends a name for each copy of a bundle, as a Ref is for a Tx: it binds the signatures
// too. ids must be those of the headers, and the name means nothing unless the bundle is valid.
func AppendFingerprints(prints []Hash, bundles []Bundle, ids []ID) []Hash {
	return appendSums(prints, len(bundles), func(input []byte, i int) []byte {
		return append(append(append(input, tagRef[:]...), ids[i][:]...), bundles[i].Signatures()...)
	})
}

// CutValidated splits the first unit off b, which a door of the same operator has validated. It hashes
// nothing, but checks all that the accessors rest on.
func (g *Genesis) CutValidated(b []byte) (unit Unit, rest []byte, err error) {
	if Unit(b).Bundle() == nil {
		tx, rest, err := CutTx(b)
		if err != nil {
			return nil, nil, err
		}
		return Unit(tx), rest, g.ValidateTx(tx)
	}
	bundle, rest, err := CutBundle(b)
	if err == nil {
		err = bundle.Header().Validate(g.network)
	}
	if err == nil {
		err = bundle.checkLayout(g.Params.MaxPayload)
	}
	return Unit(bundle), rest, err
}
