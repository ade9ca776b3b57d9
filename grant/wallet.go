package grant

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/decred/dcrd/dcrec/secp256k1/v4"
	"github.com/decred/dcrd/dcrec/secp256k1/v4/ecdsa"
	"golang.org/x/crypto/sha3"

	"tidewater/protocol"
)

const addressSize = 20

// walletProof is an Ethereum key's signature.
type walletProof struct {
	rs protocol.Signature
	v  byte
}

func readWallet(r *protocol.Reader) (owner protocol.PublicKey, _ walletProof) {
	copy(owner[:], r.Bytes(addressSize))
	return owner, walletProof{r.Signature(), r.Uint8()}
}

func (p walletProof) verify(venue Venue, m *Message) error {
	if p.v != 27 && p.v != 28 {
		return errors.New("the signature's v is not 27 or 28")
	}
	signer, _, err := ecdsa.RecoverCompact(append([]byte{p.v}, p.rs[:]...), typedDataHash(venue, m))
	if err != nil || walletAccount(signer) != m.Owner {
		return errSignature
	}
	return nil
}

func walletAccount(key *secp256k1.PublicKey) (account protocol.PublicKey) {
	hash := keccak(key.SerializeUncompressed()[1:])
	copy(account[:], hash[len(hash)-addressSize:])
	return account
}

// typedDataHash returns what EIP-712 has a wallet sign.
func typedDataHash(venue Venue, m *Message) []byte {
	text := func(s string) []byte { return keccak([]byte(s)) }
	domain := keccak(text("EIP712Domain(string name,string version,bytes32 salt)"), text("Tidewater"), text("1"), venue.Network[:])
	kind, expiry := "Grant(string venue,bytes32 key,uint64 expiryMs)", binary.BigEndian.AppendUint64(make([]byte, 24), m.expiryMs())
	if m.Revokes() {
		kind, expiry = "Revocation(string venue,bytes32 key)", nil
	}
	return keccak([]byte{0x19, 1}, domain, keccak(text(kind), text(venue.Name), m.Key[:], expiry))
}

func keccak(parts ...[]byte) []byte {
	hash := sha3.NewLegacyKeccak256()
	hash.Write(slices.Concat(parts...))
	return hash.Sum(nil)
}
