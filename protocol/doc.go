// Package protocol defines Tidewater's public formats and checks them:
// transactions, bundles, the genesis, certificates, Merkle proofs, receipts, the frames
// of the client stream and the error codes. It does no I/O.
//
// Integers are big-endian and of fixed width, hashes are SHA-256 and signatures
// are Ed25519. Decoders accept any bytes: they check a length before allocating
// for it and return an error rather than panic. docs/wire-format.md gives every
// layout.
//
// A transaction has one of two formats. A [Tx] is format 1: one call, signed by itself. A [Bundle] is format 2:
// calls that one client signs together. [Proven.All] reads a page of either.
package protocol

// Version is the version of every format in this package.
const Version = 1

// A tag starts everything that is hashed or signed outside the Merkle tree, so
// that bytes made for one purpose mean nothing for another. It is ASCII, padded
// with zeros.
type tag [16]byte

func newTag(name string) (t tag) {
	copy(t[:], "tidewater1:"+name)
	return t
}

var (
	tagID       = newTag("id")
	tagRef      = newTag("ref")
	tagTx       = newTag("tx")
	tagNetwork  = newTag("net")
	tagOperator = newTag("op")

	tagCommittee = newTag("next")
	tagSeam      = newTag("seam")

	tagBundleID = newTag("id2")
	tagCallID   = newTag("call")
	tagBundle   = newTag("tx2")

	tagNever = newTag("never")
	tagNonce = newTag("nonce")
	tagPass  = newTag("pass")
)
