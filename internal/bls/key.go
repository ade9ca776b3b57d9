// Package bls makes commit certificates that are one BLS12-381 signature and a
// bitmap of signers. Signatures are in G1 and keys in G2, under the
// proof-of-possession scheme of draft-irtf-cfrg-bls-signature. Votes sign the same
// statement as Ed25519 ones. No node or client uses it: see journal/certificates.md.
package bls

import (
	"errors"
	"math/big"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

const (
	tagVote       = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
	tagPossession = "BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
	tagKey        = "tidewater/bls/key"
)

// Signature is a compressed point of G1.
type Signature [curve.SizeOfG1AffineCompressed]byte

// Member is an operator's public key, with the proof that it holds the private one.
// Without that, a key made from the others' could sign for all of them.
type Member struct {
	Key   [curve.SizeOfG2AffineCompressed]byte
	Proof Signature
}

// PrivateKey signs votes. The library does not promise to do so in constant time.
type PrivateKey struct{ scalar big.Int }

// KeyFromSeed derives a key from 32 secret bytes.
func KeyFromSeed(seed [32]byte) *PrivateKey {
	scalars, err := fr.Hash(seed[:], []byte(tagKey), 1)
	if err != nil {
		panic(err) // only a tag that is too long fails
	}
	k := new(PrivateKey)
	scalars[0].BigInt(&k.scalar)
	return k
}

// Member returns what the operator publishes.
func (k *PrivateKey) Member() Member {
	key := new(curve.G2Affine).ScalarMultiplicationBase(&k.scalar).Bytes()
	return Member{key, k.sign(hash(tagPossession, key[:]))}
}

func (k *PrivateKey) sign(message curve.G1Affine) Signature {
	return new(curve.G1Affine).ScalarMultiplication(&message, &k.scalar).Bytes()
}

func (m Member) open() (key curve.G2Affine, err error) {
	if _, err := key.SetBytes(m.Key[:]); err != nil {
		return key, err
	}
	if key.IsInfinity() || !verify(key, hash(tagPossession, m.Key[:]), m.Proof) {
		return key, errors.New("the proof of possession does not match")
	}
	return key, nil
}

func hash(tag string, message []byte) curve.G1Affine {
	point, err := curve.HashToG1(message, []byte(tag))
	if err != nil {
		panic(err) // only a tag that is too long fails
	}
	return point
}

func verify(key curve.G2Affine, message curve.G1Affine, signature Signature) bool {
	var point curve.G1Affine
	if _, err := point.SetBytes(signature[:]); err != nil { // which checks the subgroup
		return false
	}
	_, _, _, generator := curve.Generators()
	ok, err := curve.PairingCheck([]curve.G1Affine{*point.Neg(&point), message}, []curve.G2Affine{generator, key})
	return ok && err == nil
}
