package grant

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/decred/dcrd/dcrec/secp256k1/v4"
	"github.com/decred/dcrd/dcrec/secp256k1/v4/ecdsa"

	"tidewater/protocol"
)

// Wallet is an Ethereum key that signs grants. Fill one in for a key that is kept elsewhere.
type Wallet struct {
	Address [addressSize]byte
	// Sign returns r, s and v for an EIP-712 hash, as go-ethereum's crypto.Sign does. v may count from 0 or from 27.
	Sign func(hash []byte) ([]byte, error)
}

// WalletFromHex reads a private key as wallets export it: 64 hex digits, with or without 0x.
func WalletFromHex(secret string) (Wallet, error) {
	var scalar secp256k1.ModNScalar
	raw, err := hex.DecodeString(strings.TrimPrefix(strings.TrimSpace(secret), "0x"))
	if err != nil || len(raw) != secp256k1.PrivKeyBytesLen || scalar.SetByteSlice(raw) || scalar.IsZero() {
		return Wallet{}, errors.New("that is not an Ethereum private key in 64 hex digits")
	}
	key := secp256k1.NewPrivateKey(&scalar)
	account := walletAccount(key.PubKey())
	return Wallet{Address: [addressSize]byte(account[:]), Sign: func(hash []byte) ([]byte, error) {
		vrs := ecdsa.SignCompact(key, hash, false)
		return append(vrs[1:], vrs[0]), nil
	}}, nil
}

// Account returns the owner for which the wallet's keys trade.
func (w Wallet) Account() (owner protocol.PublicKey) {
	copy(owner[:], w.Address[:])
	return owner
}

// Grant returns the payload that lets key trade at a venue until expiry. That key must send it, before its orders.
// Only the venue's Network and Name count.
func (w Wallet) Grant(venue Venue, key protocol.PublicKey, expiry time.Time) ([]byte, error) {
	ms := expiry.UnixMilli()
	if ms <= 0 || ms >= expiryLimit {
		return nil, fmt.Errorf("a grant cannot expire at %v", expiry)
	}
	return w.sign(venue, &Message{Owner: w.Account(), Key: key, Expiry: protocol.Stamp(ms) * protocol.Millisecond})
}

// Revoke returns the payload that ends a key's grants for good. Any key may send it.
func (w Wallet) Revoke(venue Venue, key protocol.PublicKey) ([]byte, error) {
	return w.sign(venue, &Message{Owner: w.Account(), Key: key})
}

func (w Wallet) sign(venue Venue, m *Message) ([]byte, error) {
	var proof walletProof
	rsv, err := w.Sign(typedDataHash(venue, m))
	if err != nil {
		return nil, fmt.Errorf("the wallet did not sign: %w", err)
	}
	if len(rsv) != len(proof.rs)+1 {
		return nil, fmt.Errorf("the wallet gave a signature of %d bytes, not 65", len(rsv))
	}
	proof.v = 27 + rsv[copy(proof.rs[:], rsv)]%27
	if proof.verify(venue, m) != nil {
		return nil, fmt.Errorf("the wallet's signature is not that of 0x%x", w.Address)
	}
	return slices.Concat(m.head(), []byte{schemeWallet}, w.Address[:], proof.rs[:], []byte{proof.v}), nil
}
