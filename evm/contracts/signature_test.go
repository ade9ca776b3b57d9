package contracts

import (
	"crypto/sha512"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"tidewater/protocol"
)

// withKey returns a transaction of any key, the place for its signature, and the message that it must sign.
func withKey(key []byte) (tx protocol.Tx, signature, message []byte) {
	tx = slices.Clone(vectors.Signatures[0].Transaction)
	copy(tx[10:42], key)
	network := vectors.Genesis.Network()
	id := tx.ID(network)
	return tx, tx[len(tx)-64:], slices.Concat([]byte("tidewater1:tx\x00\x00\x00"), network[:], id[:])
}

// agree fails unless the contract and the network give a signature one verdict, which it returns.
func (v *verifier) agree(t *testing.T, key, signature []byte) bool {
	t.Helper()
	tx, place, message := withKey(key)
	copy(place, signature)
	valid := tx.Verify(vectors.Genesis.Network(), tx.ID(vectors.Genesis.Network()))
	if got := reason(v.call("verifySignature", [32]byte(key), message, signature)); (got == accepted) != valid {
		t.Fatalf("key %x, signature %x: Go says %v, and the contract %q", key, signature, valid, got)
	}
	return valid
}

// point encodes a multiple of the base point plus a point of small order.
func point(multiple *scalar.Scalar, torsion int) []byte {
	p := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, multiple)
	return must(p.Add(p, curve.EIGHT_TORSION[torsion]).MarshalBinary())
}

// craft signs as if key and r were those multiples of the base point.
func craft(key, r, message []byte, secret, nonce *scalar.Scalar) []byte {
	k := sha512.Sum512(slices.Concat(r, key, message))
	s := scalar.New().Mul(must(scalar.NewFromBytesModOrderWide(k[:])), secret)
	return slices.Concat(r, must(s.Add(s, nonce).MarshalBinary()))
}

func TestSignaturesWithPointsOfSmallOrMixedOrder(t *testing.T) {
	v, zero, secret, nonce := deploy(t, vectors.Genesis), scalar.New(), scalar.NewFromUint64(7), scalar.NewFromUint64(11)
	passes := func(key, r []byte, secret, nonce *scalar.Scalar) bool {
		_, _, message := withKey(key)
		return v.agree(t, key, craft(key, r, message, secret, nonce))
	}
	for i := range 64 {
		if !passes(point(secret, i/8), point(nonce, i%8), secret, nonce) {
			t.Errorf("refused torsion point %d in the key and %d in R", i/8, i%8)
		}
	}
	// These are all 14 encodings of the 8 points of small order.
	small := map[[32]byte]bool{}
	for i := range 10 {
		encoding := [32]byte(slices.Repeat([]byte{0xff}, 32))
		if encoding[0] = 0xed + byte(i%2); i < 8 {
			encoding = [32]byte(point(zero, i))
		}
		small[encoding] = true
		encoding[31] ^= 0x80
		small[encoding] = true
	}
	valid := 0
	for encoding := range small {
		if passes(encoding[:], point(nonce, 0), zero, nonce) {
			t.Errorf("accepted the key %x", encoding)
		}
		if passes(point(secret, 0), encoding[:], secret, zero) {
			valid++
		}
	}
	if len(small) != 14 || valid != 8 {
		t.Errorf("%d of %d encodings serve as R", valid, len(small))
	}
}

func TestSignaturesWithEveryLengthOfPadding(t *testing.T) {
	v, random := deploy(t, vectors.Genesis), rand.NewChaCha8([32]byte{})
	for i := range 128 {
		secret, nonce, message := must(scalar.New().SetRandom(random)), must(scalar.New().SetRandom(random)), make([]byte, 3*i)
		must(random.Read(message))
		key := point(secret, 0)
		if _, err := v.call("verifySignature", [32]byte(key), message, craft(key, point(nonce, 0), message, secret, nonce)); err != nil {
			t.Fatalf("%d bytes: %v", len(message), err)
		}
	}
}

func FuzzSignatures(f *testing.F) {
	v := deploy(f, vectors.Genesis)
	for _, c := range vectors.Signatures {
		key, signature := c.Transaction.Account(), c.Transaction.Signature()
		_, _, message := withKey(key[:])
		if got := reason(v.call("verifySignature", key, message, signature[:])); (got == accepted) != c.Valid {
			f.Errorf("%s: got %q", c.Name, got)
		}
		f.Add(key[:], signature[:])
	}
	f.Fuzz(func(t *testing.T, key, signature []byte) {
		v.agree(t, slices.Concat(key, make([]byte, 32))[:32], slices.Concat(signature, make([]byte, 64))[:64])
	})
}
