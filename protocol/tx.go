package protocol

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// Tx is a signed transaction in its wire form. Its accessors may be used once
// CutTx or Validate has accepted it.
type Tx []byte

// SchemeEd25519 is the only signature scheme.
const SchemeEd25519 = 1

// Offsets of a transaction's fields.
const (
	txVersion = 0
	txScheme  = 1
	txNetwork = 2
	txAccount = txNetwork + 8
	txNonce   = txAccount + len(PublicKey{})
	txExpiry  = txNonce + 8
	txLength  = txExpiry + expirySize
	txPayload = txLength + 4
)

const (
	// TxOverhead is the size of a transaction with an empty payload.
	TxOverhead = txPayload + len(Signature{})
	// MaxPayload bounds Params.MaxPayload on every network.
	MaxPayload = 64 << 10
	// MaxTxSize is the size of the largest transaction on any network.
	MaxTxSize = TxOverhead + MaxPayload
)

// The failures of the hot path are made once, so that refusing costs nothing.
var (
	errTxCut     = Errorf(CodeMalformed, "the transaction is shorter than its header and payload length say")
	errTxTrailer = Errorf(CodeMalformed, "bytes follow the transaction's signature")
	errTxVersion = CodeUnsupportedVersion.Err()
	errTxNetwork = CodeWrongNetwork.Err()
	errTxSize    = Errorf(CodeTooLarge, "the payload is over the network's max_payload")
)

// SignTx builds and signs a transaction. It rounds expiry down to a millisecond.
func SignTx(network Hash, key *PrivateKey, nonce uint64, expiry Stamp, payload []byte) (Tx, error) {
	milliseconds := uint64(expiry / Millisecond)
	if expiry < 0 || milliseconds >= 1<<(8*expirySize) {
		return nil, Errorf(CodeMalformed, "expiry %d is out of range", expiry)
	}
	if len(payload) > MaxPayload {
		return nil, Errorf(CodeTooLarge, "the payload has %d bytes and no network takes more than %d", len(payload), MaxPayload)
	}
	account := key.Public()
	tx := make(Tx, 0, TxOverhead+len(payload))
	tx = append(tx, Version, SchemeEd25519)
	tx = append(tx, network[:txAccount-txNetwork]...)
	tx = append(tx, account[:]...)
	tx = binary.BigEndian.AppendUint64(tx, nonce)
	tx = binary.BigEndian.AppendUint16(tx, uint16(milliseconds>>32))
	tx = binary.BigEndian.AppendUint32(tx, uint32(milliseconds))
	tx = binary.BigEndian.AppendUint32(tx, uint32(len(payload)))
	tx = append(tx, payload...)
	message := accountMessage(&tagTx, network, ID(name(&tagID, network, tx, tx[txExpiry:])))
	signature := key.sign(message[:])
	return append(tx, signature[:]...), nil
}

// CutTx splits the first transaction off b, without copying. It checks only the
// framing.
func CutTx(b []byte) (tx Tx, rest []byte, err error) {
	if len(b) < TxOverhead {
		return nil, nil, errTxCut
	}
	length := uint64(binary.BigEndian.Uint32(b[txLength:]))
	if length > uint64(len(b)-TxOverhead) {
		return nil, nil, errTxCut
	}
	end := TxOverhead + int(length)
	return b[:end:end], b[end:], nil
}

// Validate checks all but the signature, the expiry and the network's own
// payload limit, which Genesis.ValidateTx adds. Its errors are *Error.
func (tx Tx) Validate(network Hash) error {
	_, rest, err := CutTx(tx)
	switch {
	case err != nil:
		return err
	case len(rest) > 0:
		return errTxTrailer
	case tx[txVersion] != Version || tx[txScheme] != SchemeEd25519:
		return errTxVersion
	case [8]byte(tx[txNetwork:]) != [8]byte(network[:]):
		return errTxNetwork
	case len(tx) > MaxTxSize:
		return errTxSize
	}
	return nil
}

// Names returns the transaction's ID and Ref. It does not allocate.
func (tx Tx) Names(network Hash) (ID, Ref) {
	id := tx.ID(network)
	return id, id.Ref((*Signature)(tx.signatureBytes()))
}

// Ref returns the reference of the transaction with this ID and that signature.
func (id ID) Ref(signature *Signature) Ref { return name(&tagRef, id, signature[:], id[:]) }

// ID returns the transaction's ID, at about half the cost of Names.
func (tx Tx) ID(network Hash) ID {
	return name(&tagID, network, tx[:len(tx)-len(Signature{})], tx[txExpiry:])
}

// name returns an expiry followed by the start of SHA-256(purpose, scope, body).
func name(purpose *tag, scope [32]byte, body, expiry []byte) (out [32]byte) {
	var scratch [512]byte // most transactions fit
	sum := hashJoined(append(append(scratch[:0], purpose[:]...), scope[:]...), body)
	copy(out[:], expiry[:expirySize])
	copy(out[expirySize:], sum[:])
	return out
}

// hashJoined returns SHA-256(head, body). It uses head's spare capacity if the body fits, since one call is faster than a stream.
func hashJoined(head, body []byte) (sum Hash) {
	if len(body) <= cap(head)-len(head) {
		return sha256.Sum256(append(head, body...))
	}
	digest := sha256.New()
	digest.Write(head)
	digest.Write(body)
	digest.Sum(sum[:0])
	return sum
}

// accountMessage returns the bytes that an account signs.
func accountMessage(purpose *tag, network Hash, id ID) (message [len(tag{}) + len(Hash{}) + len(ID{})]byte) {
	n := copy(message[:], purpose[:])
	n += copy(message[n:], network[:])
	copy(message[n:], id[:])
	return message
}

// Verify reports whether the account signed id, which must come from Names.
func (tx Tx) Verify(network Hash, id ID) bool {
	message := accountMessage(&tagTx, network, id)
	return ed25519.VerifyWithOptions(tx.accountBytes(), message[:], tx.signatureBytes(), signatureRule)
}

func (tx Tx) accountBytes() []byte   { return tx[txAccount:txNonce] }
func (tx Tx) signatureBytes() []byte { return tx[len(tx)-len(Signature{}):] }

// Account returns the signer's public key.
func (tx Tx) Account() PublicKey { return PublicKey(tx.accountBytes()) }

// Nonce returns the number that tells otherwise equal transactions apart.
func (tx Tx) Nonce() uint64 { return binary.BigEndian.Uint64(tx[txNonce:]) }

// Expiry returns the time after which operators no longer report the transaction.
func (tx Tx) Expiry() Stamp { return readExpiry(tx[txExpiry:]) }

// Payload returns the application's bytes, without copying.
func (tx Tx) Payload() []byte {
	end := len(tx) - len(Signature{})
	return tx[txPayload:end:end]
}

// Signature returns the account's signature.
func (tx Tx) Signature() Signature { return Signature(tx.signatureBytes()) }

// MarshalText writes lowercase hex.
func (tx Tx) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, tx), nil }

// UnmarshalText reads hex. It does not validate the transaction.
func (tx *Tx) UnmarshalText(text []byte) (err error) {
	if *tx, err = hex.AppendDecode(nil, text); err != nil {
		return fmt.Errorf("transaction is not hex: %w", err)
	}
	return nil
}
