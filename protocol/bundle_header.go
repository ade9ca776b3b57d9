package protocol

import (
	"crypto/sha256"
	"encoding/binary"
)

// BundleFormat is a bundle's first byte. A Tx has Version there.
const BundleFormat = 2

// Offsets of a header's fields.
const (
	headerFormat   = 0
	headerScheme   = 1
	headerNetwork  = 2
	headerExpiry   = headerNetwork + 8
	headerCalls    = headerExpiry + expirySize
	headerAccounts = headerCalls + 2
	headerLength   = headerAccounts + 2
	headerRoot     = headerLength + 4
	headerAfter    = headerRoot + len(Hash{})
)

const (
	// BundleHeaderSize is the size of a header, and so of a bundle's stub.
	BundleHeaderSize = headerAfter + len(ID{})
	// MaxBundleCalls is the most calls in a bundle.
	MaxBundleCalls = 1024
	// MaxBundleSize bounds a whole bundle, from its header to its last signature.
	MaxBundleSize = 256 << 10
)

// formatBit is set in the first byte of the IDs of bundles and their calls.
const formatBit = 0x80

var (
	errBundleCounts = Errorf(CodeMalformed, "a bundle needs an account, a call for each account, and a length that holds its calls")
	errBundleCalls  = Errorf(CodeTooLarge, "a bundle has at most %d calls", MaxBundleCalls)
	errBundleSize   = Errorf(CodeTooLarge, "a bundle has at most %d bytes", MaxBundleSize)
	errBundleExpiry = Errorf(CodeMalformed, "the bundle's expiry is out of range")
	errAfterFormat  = Errorf(CodeMalformed, "a bundle can only come after another bundle")
	errAfterExpiry  = Errorf(CodeMalformed, "a bundle may not expire before the one that it comes after")
)

// BundleHeader is the start of a bundle. The bundle's ID depends only on its
// header, and ordering needs nothing else, so lanes list the header as the
// bundle's stub.
type BundleHeader [BundleHeaderSize]byte

// Validate makes the checks that need only the header. It hashes nothing. Its
// errors are *Error.
func (h *BundleHeader) Validate(network Hash) error {
	after, linked := h.After()
	switch {
	case h[headerFormat] != BundleFormat || h[headerScheme] != SchemeEd25519:
		return errTxVersion
	case [8]byte(h[headerNetwork:]) != [8]byte(network[:]):
		return errTxNetwork
	case h.CallCount() > MaxBundleCalls:
		return errBundleCalls
	case h.BundleSize() > MaxBundleSize:
		return errBundleSize
	case h.AccountCount() == 0 || h.AccountCount() > h.CallCount() || h.length() < int64(h.CallCount()*CallOverhead):
		return errBundleCounts
	case h[headerExpiry]&formatBit != 0:
		return errBundleExpiry
	case linked && !after.InBundle():
		return errAfterFormat
	case linked && after.UnitExpiry() > h.Expiry():
		return errAfterExpiry
	}
	return nil
}

// ID returns the ID of the bundle, which is also that of its first call.
func (h *BundleHeader) ID() ID {
	var input [len(tag{}) + BundleHeaderSize]byte
	return bundledID(h[headerExpiry:], append(append(input[:0], tagBundleID[:]...), h[:]...))
}

// Expiry returns the time after which operators no longer list the bundle.
func (h *BundleHeader) Expiry() Stamp { return readExpiry(h[headerExpiry:]) }

// CallCount returns how many calls the bundle has, and so how many positions it takes.
func (h *BundleHeader) CallCount() int { return int(binary.BigEndian.Uint16(h[headerCalls:])) }

// AccountCount returns how many accounts the bundle has, and so how many signatures.
func (h *BundleHeader) AccountCount() int { return int(binary.BigEndian.Uint16(h[headerAccounts:])) }

// BundleSize returns the size of the whole bundle.
func (h *BundleHeader) BundleSize() int64 {
	return int64(BundleHeaderSize+h.AccountCount()*AccountOverhead) + h.length()
}

// After returns the ID of the bundle's predecessor, and whether it has one.
func (h *BundleHeader) After() (after ID, linked bool) {
	after = ID(h[headerAfter:])
	return after, after != ID{}
}

func (h *BundleHeader) length() int64 { return int64(binary.BigEndian.Uint32(h[headerLength:])) }
func (h *BundleHeader) root() Hash    { return Hash(h[headerRoot:]) }

// InBundle reports whether id has the format bit, and so names a bundle or one
// of its calls. Operators must ignore a format 1 report with such an ID, or it
// could take the real bundle's place.
func (id ID) InBundle() bool { return id[0]&formatBit != 0 }

// UnitExpiry returns the expiry in an ID of either format. Use it instead of
// Expiry wherever id may be InBundle: Expiry reads the format bit as part of
// the time, and is then thousands of years too late.
func (id ID) UnitExpiry() Stamp {
	return Stamp(binary.BigEndian.Uint64(id[:])&^(formatBit<<56)>>(64-8*expirySize)) * Millisecond
}

// Call returns the ID of a call of the bundle that id names. The index must be below MaxBundleCalls.
func (id ID) Call(index int) ID {
	if index == 0 {
		return id
	}
	var input [len(tag{}) + len(ID{}) + 2]byte
	return bundledID(id[:], id.appendCall(input[:0], index))
}

func (id *ID) appendCall(b []byte, index int) []byte {
	return binary.BigEndian.AppendUint16(append(append(b, tagCallID[:]...), id[:]...), uint16(index))
}

// bundledID returns an expiry with the format bit, followed by the start of SHA-256(input).
func bundledID(expiry, input []byte) ID { return idOfSum(expiry, sha256.Sum256(input)) }

func idOfSum(expiry []byte, sum Hash) (id ID) {
	copy(id[:], expiry[:expirySize])
	copy(id[expirySize:], sum[:])
	id[0] |= formatBit
	return id
}
