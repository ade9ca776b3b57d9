package protocol

import (
	"bytes"
	"encoding/binary"
	"iter"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// Bundle is the wire form of calls that were signed together. Header is safe to
// call once CutBundle has accepted the bundle. The other accessors need
// Validate to have passed.
//
// Anyone can put a true header before false calls or signatures. So if Validate
// or Verify fails, blame only the sender of that copy, and never record the ID
// as bad.
type Bundle []byte

// Call is one transaction of a bundle.
type Call struct {
	Account PublicKey
	Nonce   uint64
	Payload []byte
}

// Offsets of a call's fields.
const (
	callAccount = 0
	callNonce   = callAccount + 2
	callLength  = callNonce + 8
)

const (
	// CallOverhead is what a call with an empty payload adds to a bundle.
	CallOverhead = callLength + 4
	// AccountOverhead is what each account adds: its key and its signature.
	AccountOverhead = len(PublicKey{}) + len(Signature{})
)

// callLeafPrefix keeps a call's leaf apart from an entry's, which has 0, and from an inner node, which has 1.
const callLeafPrefix = 2

var (
	errBundleCut      = Errorf(CodeMalformed, "the bundle is shorter than its header says")
	errBundleTrailer  = Errorf(CodeMalformed, "bytes follow the bundle's last signature")
	errBundleAccounts = Errorf(CodeMalformed, "a bundle must list the accounts of its calls, and no others, once each and in rising order")
	errBundleLength   = Errorf(CodeMalformed, "the bundle's calls do not have the count and length that its header says")
	errBundleRoot     = Errorf(CodeMalformed, "the calls do not lead to the root in the bundle's header")
)

// CutBundle splits the first bundle off b, without copying. It checks only the framing.
func CutBundle(b []byte) (bundle Bundle, rest []byte, err error) {
	if len(b) < BundleHeaderSize {
		return nil, nil, errBundleCut
	}
	end := Bundle(b).Header().BundleSize()
	if end > int64(len(b)) {
		return nil, nil, errBundleCut
	}
	return b[:end:end], b[end:], nil
}

// Bundle reads one bundle without copying it. It checks only the framing.
func (r *Reader) Bundle() Bundle {
	bundle, _, err := CutBundle(r.data[r.at:])
	if err != nil {
		r.Fail(err)
	}
	return r.Bytes(len(bundle))
}

// Header returns b's header, without copying.
func (b Bundle) Header() *BundleHeader { return (*BundleHeader)(b) }

// Validate checks the header, and that the calls have its count, length and root. It leaves out the signatures,
// the expiry and the network's own payload limit, which Genesis.ValidateBundle adds. It does not
// allocate. Its errors are *Error.
func (b Bundle) Validate(network Hash) error { return b.validate(network, MaxPayload) }

// ValidateBundle is Bundle.Validate with this network's limit on each payload.
func (g *Genesis) ValidateBundle(b Bundle) error { return b.validate(g.network, g.Params.MaxPayload) }

func (b Bundle) validate(network Hash, maxPayload int) error {
	if err := b.validateShape(network, maxPayload); err != nil {
		return err
	}
	if root, _ := b.subtree(b.packedCalls(), uint64(b.Header().CallCount())); root != b.Header().root() {
		return errBundleRoot
	}
	return nil
}

// validateShape makes every check of validate except that of the Merkle root.
func (b Bundle) validateShape(network Hash, maxPayload int) error {
	_, rest, err := CutBundle(b)
	if err != nil {
		return err
	}
	if len(rest) > 0 {
		return errBundleTrailer
	}
	if err := b.Header().Validate(network); err != nil {
		return err
	}
	return b.checkLayout(maxPayload)
}

// checkLayout accepts only one encoding of any list of calls, so that the root binds every byte but the signatures.
func (b Bundle) checkLayout(maxPayload int) error {
	accounts, packed := b.Header().AccountCount(), b.packedCalls()
	for i := 1; i < accounts; i++ {
		if bytes.Compare(b.account(i - 1)[:], b.account(i)[:]) >= 0 {
			return errBundleAccounts
		}
	}
	var used [MaxBundleCalls / 64]uint64
	unused := accounts
	for range b.Header().CallCount() {
		if len(packed) < CallOverhead {
			return errBundleLength
		}
		account, length := int(binary.BigEndian.Uint16(packed[callAccount:])), int64(binary.BigEndian.Uint32(packed[callLength:]))
		switch {
		case length > int64(len(packed)-CallOverhead):
			return errBundleLength
		case length > int64(maxPayload):
			return errTxSize
		case account >= accounts:
			return errBundleAccounts
		}
		unused -= int(^used[account/64] >> (account % 64) & 1)
		used[account/64] |= 1 << (account % 64)
		packed = packed[CallOverhead+length:]
	}
	if len(packed) > 0 {
		return errBundleLength
	}
	if unused > 0 {
		return errBundleAccounts
	}
	return nil
}

// subtree returns the Merkle root of the first count calls in packed, and the calls that follow them.
func (b Bundle) subtree(packed []byte, count uint64) (root Hash, rest []byte) {
	if count == 1 {
		call, rest := b.cutCall(packed)
		return call.leaf(), rest
	}
	middle := split(0, count)
	left, rest := b.subtree(packed, middle)
	right, rest := b.subtree(rest, count-middle)
	return join(&left, &right), rest
}

// leaf returns the call's Merkle leaf. It hashes the account's key instead of
// its index, so that a call can be checked without the list of accounts.
func (c *Call) leaf() Hash {
	var scratch [256]byte
	return hashJoined(c.appendLeafHead(scratch[:0]), c.Payload)
}

// appendLeafHead appends what a leaf hashes before the payload.
func (c *Call) appendLeafHead(b []byte) []byte {
	return binary.BigEndian.AppendUint64(append(append(b, callLeafPrefix), c.Account[:]...), c.Nonce)
}

// Calls yields each call with its index, without copying the payloads.
func (b Bundle) Calls() iter.Seq2[int, Call] {
	return func(yield func(int, Call) bool) {
		packed := b.packedCalls()
		for index := range b.Header().CallCount() {
			call, rest := b.cutCall(packed)
			if !yield(index, call) {
				return
			}
			packed = rest
		}
	}
}

func (b Bundle) cutCall(packed []byte) (call Call, rest []byte) {
	end := CallOverhead + int(binary.BigEndian.Uint32(packed[callLength:]))
	return Call{
		Account: *b.account(int(binary.BigEndian.Uint16(packed[callAccount:]))),
		Nonce:   binary.BigEndian.Uint64(packed[callNonce:]),
		Payload: packed[CallOverhead:end:end],
	}, packed[end:]
}

// Verify reports whether every account signed id, which must be
// b.Header().ID(). TxVerifier is faster for many bundles.
func (b Bundle) Verify(network Hash, id ID) bool {
	for i := range b.Header().AccountCount() {
		if !signedBundle(network, id, b.account(i), b.signature(i)) {
			return false
		}
	}
	return true
}

func signedBundle(network Hash, id ID, account *PublicKey, signature *Signature) bool {
	message := accountMessage(&tagBundle, network, id)
	return ed25519.VerifyWithOptions(account[:], message[:], signature[:], signatureRule)
}

func (b Bundle) account(i int) *PublicKey {
	return (*PublicKey)(b[BundleHeaderSize+i*len(PublicKey{}):])
}

// Signatures returns the end of a well-formed b, which has each account's signature.
func (b Bundle) Signatures() []byte { return b[len(b)-b.Header().AccountCount()*len(Signature{}):] }

func (b Bundle) signature(i int) *Signature { return (*Signature)(b.Signatures()[i*len(Signature{}):]) }

func (b Bundle) packedCalls() []byte {
	header := b.Header()
	return b[BundleHeaderSize+header.AccountCount()*len(PublicKey{}):][:header.length()]
}
