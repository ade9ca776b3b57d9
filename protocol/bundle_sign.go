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
// It takes every key at once, because the last account to sign could hold the others' calls back as an option.
func SignBundle(network Hash, expiry Stamp, after ID, calls []UnsignedCall) (Bundle, error) {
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

	milliseconds := uint64(expiry / Millisecond)
	if expiry < 0 || milliseconds >= 1<<(8*expirySize) {
		return nil, errBundleExpiry
	}
	header := BundleHeader{headerFormat: BundleFormat, headerScheme: SchemeEd25519}
	copy(header[headerNetwork:headerExpiry], network[:])
	binary.BigEndian.PutUint16(header[headerExpiry:], uint16(milliseconds>>32))
	binary.BigEndian.PutUint32(header[headerExpiry+2:], uint32(milliseconds))
	binary.BigEndian.PutUint16(header[headerCalls:], uint16(len(calls)))
	binary.BigEndian.PutUint16(header[headerAccounts:], uint16(len(keys)))
	binary.BigEndian.PutUint32(header[headerLength:], uint32(length))
	copy(header[headerAfter:], after[:])
	if err := header.Validate(network); err != nil {
		return nil, err
	}

	b := packCalls(&header, keys, calls)
	message := accountMessage(&tagBundle, network, b.Header().ID())
	for _, key := range keys {
		signature := key.sign(message[:])
		b = append(b, signature[:]...)
	}
	return b, nil
}

// packCalls returns all of a bundle but its signatures, given all of its header but the root.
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
