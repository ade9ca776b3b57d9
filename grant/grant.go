// Package grant lets an Ed25519 key trade for an owner that has only an Ethereum key or a passkey.
// A [Wallet] signs them. Operators know nothing of grants. A venue's executor finds them in the feed, and keeps a [Table]:
//
//	if m, err := grant.Parse(call.Payload); err == nil {
//		err = table.Apply(entry, call.Account, m)
//	} else if errors.Is(err, grant.ErrOtherPayload) {
//		owner, err := table.Owner(entry, call.Account) // execute the call for owner
//	}
//
// # Format
//
// The notation is that of docs/wire-format.md, and testdata/grants.json has vectors. A payload is
//
//	tag("grant"), key[32], expiry:u64, scheme:u8, proof
//
// The expiry is in Unix milliseconds, and below 2^47. An expiry of zero makes it a revocation.
//
// Scheme 1 is an Ethereum key. Its proof is address[20], r[32], s[32], v:u8. As in ecrecover, v is 27 or 28,
// and s may be high. The owner's account is the address and then 12 zero bytes. It signs by EIP-712, with the
// name "Tidewater", the version "1" and the network ID as the salt:
//
//	EIP712Domain(string name,string version,bytes32 salt)
//	Grant(string venue,bytes32 key,uint64 expiryMs)
//	Revocation(string venue,bytes32 key)
//
// Scheme 2 is a passkey on P-256. Its proof is the uncompressed point[65], and then a WebAuthn assertion's
// authenticatorData, clientDataJSON and DER signature, each as a list of at most 1,024 bytes.
//
//	account   = H(tag("owner") ‖ point)
//	challenge = H(tag("grant") ‖ key ‖ expiry:u64 ‖ network ‖ the venue's name in UTF-8)
//
// The user must be present and verified, on a page of one of the venue's origins that no other origin frames.
// The relying party's ID and the counter are not checked: a passkey has one such ID, and a replay changes nothing.
package grant

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"tidewater/protocol"
)

const (
	tagGrant = "tidewater1:grant"
	tagOwner = "tidewater1:owner"

	schemeWallet  = 1
	schemePasskey = 2

	expiryLimit = 1 << 47
)

// ErrOtherPayload means that a payload is not meant as a grant or a revocation.
var ErrOtherPayload = errors.New("the payload is not a grant or a revocation")

var errSignature = errors.New("the owner did not sign this for this network and venue")

// Venue is an application that takes grants. All copies of its executor need the same one,
// so change it only at an agreed position.
type Venue struct {
	Network protocol.Hash
	// Name tells apart the venues of one network. Wallets show it.
	Name string
	// FormerNames are those that the venue had before. Revocations that were signed for them still count, and grants do not.
	FormerNames []string
	// Origins are the sites on which passkeys may sign, such as "https://trade.example".
	Origins []string
	// MaxKeys is how many grants and revocations a Table with no Shelf takes from owners that are not opened. Zero means a million.
	MaxKeys int
}

// Message is a grant or a revocation. Get one from Parse.
type Message struct {
	// Owner is the owner's account. Nobody can sign for it with Ed25519, so it can stand beside plain accounts.
	Owner protocol.PublicKey
	Key   protocol.PublicKey
	// Expiry is the first time at which Key may no longer trade, or zero in a revocation.
	Expiry protocol.Stamp

	payload []byte
	proof   interface{ verify(Venue, *Message) error }
}

// Parse reads a payload, and keeps its memory. It checks no signature, so that a venue can
// cheaply ignore owners that it does not know before it calls Table.Apply.
func Parse(payload []byte) (*Message, error) {
	fields, tagged := bytes.CutPrefix(payload, []byte(tagGrant))
	if !tagged {
		return nil, ErrOtherPayload
	}
	r := protocol.NewReader(fields)
	key, expiry := r.Hash(), r.Uint64()
	if expiry >= expiryLimit {
		r.Fail(errors.New("its expiry is out of range"))
	}
	m := &Message{Key: protocol.PublicKey(key), Expiry: protocol.Stamp(expiry) * protocol.Millisecond, payload: payload}
	switch scheme := r.Uint8(); scheme {
	case schemeWallet:
		m.Owner, m.proof = readWallet(r)
	case schemePasskey:
		m.Owner, m.proof = readPasskey(r)
	default:
		r.Fail(fmt.Errorf("scheme %d is unknown", scheme))
	}
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("malformed grant: %w", err)
	}
	return m, nil
}

// Revokes reports whether m is a revocation.
func (m *Message) Revokes() bool { return m.Expiry == 0 }

// Verify checks only that the owner signed m for a venue. Table.Apply calls it.
func (m *Message) Verify(venue Venue) error {
	err := m.proof.verify(venue, m)
	for _, venue.Name = range venue.FormerNames {
		if err != nil && m.Revokes() && m.proof.verify(venue, m) == nil {
			return nil
		}
	}
	return err
}

func (m *Message) expiryMs() uint64 { return uint64(m.Expiry / protocol.Millisecond) }

// head returns the part of m's payload that comes before the scheme.
func (m *Message) head() []byte {
	return binary.BigEndian.AppendUint64(append([]byte(tagGrant), m.Key[:]...), m.expiryMs())
}
