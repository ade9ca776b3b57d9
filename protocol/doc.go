// Package protocol defines Tidewater's public formats and checks them:
// transactions, the genesis, certificates, Merkle proofs, receipts, the frames
// of the client stream and the error codes. It does no I/O.
//
// Integers are big-endian and of fixed width, hashes are SHA-256 and signatures
// are Ed25519. Decoders accept any bytes: they check a length before allocating
// for it and return an error rather than panic. docs/wire-format.md gives every
// layout but those below.
//
// # Bundles
//
// A [Bundle] is transaction format 2: calls that one client signs together, so that nobody can split or
// rearrange them, and each account signs once. It is switched off: no node takes or sends one, because
// the ledger has no rule for it yet, and released readers cannot pass a page that holds one. It is for a
// network's operators to turn on, once its readers have upgraded. journal/bundle-bytes.md has the reasons
// for each choice, and the costs.
//
// A bundle has at most 256 KiB in all. Sizes are in bytes:
//
//	header, which is also the stub:
//	   1  format: 2
//	   1  signature scheme: 1
//	   8  the start of the network ID
//	   6  expiry in Unix milliseconds, below 2^47
//	   2  number of calls: 1 to 1,024
//	   2  number of accounts: 1 to the number of calls
//	   4  length of all the calls
//	  32  Merkle root of the calls
//	  32  after: the ID of a bundle that expires no later, or zeros
//	each account that has a call, once, in rising order of bytes:
//	  32  public key
//	each call:
//	   2  its account's index in that list
//	   8  nonce
//	   4  length of the payload, at most the network's max_payload
//	   …  payload
//	each account, in the same order:
//	  64  signature of tag("tx2") ‖ network ID ‖ bundle's ID
//
// With H for SHA-256, and tag(x) for "tidewater1:" ‖ x padded with zeros to 16 bytes:
//
//	leaf         = H(0x02 ‖ public key ‖ nonce ‖ payload)
//	inner node   = H(0x01 ‖ left ‖ right), in the shape of RFC 6962
//	bundle's ID  = (expiry | 2^47) ‖ first 26 of H(tag("id2") ‖ header)
//	ID of call 0 = bundle's ID
//	ID of call i = (expiry | 2^47) ‖ first 26 of H(tag("call") ‖ bundle's ID ‖ i in 2 bytes)
//
// The calls take consecutive positions, with one batch and one time. Each has an [Entry] and a [Receipt]
// like any transaction's, with its own ID, and the bundle's ID as its ref. So an entry binds every byte but the
// signatures. Any valid ones will do, and whoever stores a bundle must verify them.
//
// A list is a count in 4 bytes and its items. A proof is a list of hashes, as in [Proven].
//
//	CallProof:       header, index (2), public key, nonce, length of the payload (4), payload,
//	                 that account's signature, list of the hashes of the audit path
//	BundleReceipts:  kind 138, list of {first position (8), batch (8), time (8), bundle's ID, calls (2)}, proof
//	BundlePage:      kind 139, first position (8), positions (4), calls of the first unit to skip (2),
//	                 list of {batch (8), time (8), a whole bundle or format 1 transaction}, proof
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
)
