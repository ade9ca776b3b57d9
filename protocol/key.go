package protocol

import (
	"bytes"
	standard "crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"tidewater/protocol/internal/verify"
)

// signatureRule is the one definition of a valid signature: RFC 8032's equation
// with the cofactor, canonical encodings only, and no key of small order. With
// the cofactor, a check alone and a check in a batch always agree.
var signatureRule = verify.Rule

// PublicKey is an Ed25519 public key. It names an account or an operator.
type PublicKey [32]byte

// Signature is an Ed25519 signature.
type Signature [64]byte

// PrivateKey is an Ed25519 private key. It is safe for concurrent use.
type PrivateKey struct {
	// key is a function so that fmt cannot print the secret. fmt prints
	// unexported fields without calling their methods, but cannot see inside a
	// function.
	key    func() ed25519.PrivateKey
	signer func(message []byte) Signature // nil means standard Ed25519 signing
}

// GenerateKey returns a new random key.
func GenerateKey() *PrivateKey {
	var seed [32]byte
	_, _ = rand.Read(seed[:]) // never fails
	return KeyFromSeed(seed)
}

// KeyFromSeed returns the key that RFC 8032 derives from seed.
func KeyFromSeed(seed [32]byte) *PrivateKey {
	key := ed25519.NewKeyFromSeed(seed[:])
	return &PrivateKey{key: func() ed25519.PrivateKey { return key }}
}

// KeyFromPEM reads a file that tidewater keygen wrote. Its error never quotes the text.
func KeyFromPEM(text []byte) (*PrivateKey, error) {
	if block, _ := pem.Decode(bytes.TrimPrefix(text, []byte(byteOrderMark))); block != nil {
		parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
		if key, ok := parsed.(standard.PrivateKey); ok {
			return KeyFromSeed([32]byte(key.Seed())), nil
		}
	}
	return nil, errors.New("not an Ed25519 private key in PKCS #8 PEM, as tidewater keygen writes it")
}

// Seed returns the secret from which KeyFromSeed makes k.
func (k *PrivateKey) Seed() [32]byte { return [32]byte(k.key()[:32]) }

// Public returns the public half of k.
func (k *PrivateKey) Public() PublicKey { return PublicKey(k.key()[32:]) }

// Std returns k as the standard library's type.
func (k *PrivateKey) Std() standard.PrivateKey {
	return append(standard.PrivateKey(nil), k.key()...)
}

// String shows only the public half, so that logging a key leaks nothing.
func (k *PrivateKey) String() string { return "private key of " + k.Public().String() }

// WithSigner returns a copy of k that signs by calling signer, for load tests
// that need cheaper signatures. signer must return valid Ed25519 signatures by
// k, and be safe for concurrent use.
func (k *PrivateKey) WithSigner(signer func(message []byte) Signature) *PrivateKey {
	return &PrivateKey{key: k.key, signer: signer}
}

func (k *PrivateKey) sign(message []byte) Signature {
	if k.signer != nil {
		return k.signer(slices.Clone(message)) // the copy keeps callers' messages off the heap
	}
	return Signature(ed25519.Sign(k.key(), message))
}

func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }
func (s Signature) String() string { return hex.EncodeToString(s[:]) }

// MarshalText writes lowercase hex.
func (k PublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// MarshalText writes lowercase hex.
func (s Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText reads hex.
func (k *PublicKey) UnmarshalText(text []byte) error { return decodeHex("public key", k[:], text) }

// UnmarshalText reads hex.
func (s *Signature) UnmarshalText(text []byte) error { return decodeHex("signature", s[:], text) }
