package protocol

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// UnsignedCall is a call that is yet to be put in a bundle, with the key of its account.
type UnsignedCall struct {
	Key     *PrivateKey
	Nonce   uint64
	Payload []byte
}

// SignBundle builds a bundle, and signs it once with each account. It rounds expiry down to a millisecond.
// after is the ID of the bundle that this one comes after, or zero. Its errors are *Error.
//
// SignBundle needs all the keys at once. If accounts signed separately, the
// last signer could hold the bundle back, and send it only if that paid.
func SignBundle(network Hash, expiry Stamp, after ID, calls []UnsignedCall) (Bundle, error) {
	u, err := PackBundle(network, calls)
	if err != nil {
		return nil, err
	}
	if _, err := u.Link(expiry, after); err != nil {
		return nil, err
	}
	return u.Sign(), nil
}

// UnsignedBundle splits SignBundle into three steps: PackBundle, Link and Sign.
// Only Link needs the predecessor's ID, and Link is quick. So the bundles of
// one chain can be packed and signed in parallel.
type UnsignedBundle struct {
	network Hash
	packed  Bundle // all but the signatures
	keys    []*PrivateKey
	id      ID
}

// PackBundle copies and hashes calls. Its errors are *Error.
func PackBundle(network Hash, calls []UnsignedCall) (*UnsignedBundle, error) {
	if len(calls) > MaxBundleCalls {
		return nil, errBundleCalls
	}
	keys, length := make([]*PrivateKey, len(calls)), 0
	for i, call := range calls {
		if len(call.Payload) > MaxPayload {
			return nil, errTxSize
		}
		keys[i], length = call.Key, length+CallOverhead+len(call.Payload)
	}
	slices.SortFunc(keys, byAccount)
	keys = slices.CompactFunc(keys, func(a, b *PrivateKey) bool { return byAccount(a, b) == 0 })

	header := BundleHeader{headerFormat: BundleFormat, headerScheme: SchemeEd25519}
	copy(header[headerNetwork:headerExpiry], network[:])
	binary.BigEndian.PutUint16(header[headerCalls:], uint16(len(calls)))
	binary.BigEndian.PutUint16(header[headerAccounts:], uint16(len(keys)))
	binary.BigEndian.PutUint32(header[headerLength:], uint32(length))
	if err := header.Validate(network); err != nil {
		return nil, err
	}
	return &UnsignedBundle{network: network, packed: packCalls(&header, keys, calls), keys: keys}, nil
}

// Size returns the size that the bundle will have.
func (u *UnsignedBundle) Size() int { return int(u.packed.Header().BundleSize()) }

// Link sets the bundle's expiry and predecessor, and returns its ID.
func (u *UnsignedBundle) Link(expiry Stamp, after ID) (ID, error) {
	header, milliseconds := u.packed.Header(), uint64(expiry/Millisecond)
	if expiry < 0 || milliseconds >= 1<<(8*expirySize) {
		return ID{}, errBundleExpiry
	}
	binary.BigEndian.PutUint16(header[headerExpiry:], uint16(milliseconds>>32))
	binary.BigEndian.PutUint32(header[headerExpiry+2:], uint32(milliseconds))
	copy(header[headerAfter:], after[:])
	if err := header.Validate(u.network); err != nil {
		return ID{}, err
	}
	u.id = header.ID()
	return u.id, nil
}

// Sign returns the bundle. Call it once, after Link has succeeded.
func (u *UnsignedBundle) Sign() Bundle {
	b, message := u.packed, accountMessage(&tagBundle, u.network, u.id)
	for _, key := range u.keys {
		signature := key.sign(message[:])
		b = append(b, signature[:]...)
	}
	return b
}

// packCalls returns the bundle without its signatures. header must be complete
// except for the Merkle root, which packCalls computes.
func packCalls(header *BundleHeader, keys []*PrivateKey, calls []UnsignedCall) Bundle {
	b := append(make(Bundle, 0, header.BundleSize()), header[:]...)
	for _, key := range keys {
		account := key.Public()
		b = append(b, account[:]...)
	}
	for _, call := range calls {
		account, _ := slices.BinarySearchFunc(keys, call.Key, byAccount)
		b = binary.BigEndian.AppendUint16(b, uint16(account))
		b = binary.BigEndian.AppendUint64(b, call.Nonce)
		b = binary.BigEndian.AppendUint32(b, uint32(len(call.Payload)))
		b = append(b, call.Payload...)
	}
	root, _ := b.subtree(b.packedCalls(), uint64(len(calls)))
	copy(b[headerRoot:], root[:])
	return b
}

func byAccount(a, b *PrivateKey) int {
	first, second := a.Public(), b.Public()
	return bytes.Compare(first[:], second[:])
}
