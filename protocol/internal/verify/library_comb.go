package verify

import (
	"crypto/sha512"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
)

// libraryComb holds multiples of a point P, so that a product takes no doubling.
// For digits of w bits, libraryComb[i][m-1] is [m * 2^(wi)]P.
type libraryComb [][]curve.EdwardsPoint

func newLibraryComb(p curve.EdwardsPoint, digits, width int) libraryComb {
	c, half := make(libraryComb, digits), 1<<(width-1)
	all := make([]curve.EdwardsPoint, digits*half)
	for i := range c {
		c[i] = all[i*half:][:half]
		c[i][0] = p
		for m := 1; m < half; m++ {
			c[i][m].Add(&c[i][m-1], &p)
		}
		p.Add(&c[i][half-1], &c[i][half-1])
	}
	return c
}

// addTo adds the multiple that has these signed digits.
func (c libraryComb) addTo(sum *curve.EdwardsPoint, digits []int8) {
	for i, digit := range digits {
		if digit > 0 {
			sum.Add(sum, &c[i][digit-1])
		} else if digit < 0 {
			sum.Sub(sum, &c[i][-digit-1])
		}
	}
}

// baseWidth is that of the digits of S. All keys share the comb of -B, so it can be larger than theirs.
const baseWidth = 6

var libraryMinusBase = sync.OnceValue(func() libraryComb {
	return newLibraryComb(*curve.NewEdwardsPoint().Neg(curve.ED25519_BASEPOINT_POINT), (256+baseWidth-1)/baseWidth, baseWidth)
})

type libraryTables struct {
	encoding [32]byte
	comb     libraryComb
}

func newLibraryTables(encoding *[32]byte) tables {
	var key curve.EdwardsPoint
	if !wellFormedKey(encoding) || !decodePoint(&key, encoding) {
		return nil
	}
	return &libraryTables{*encoding, newLibraryComb(key, 64, 4)}
}

// verify checks the three conditions in order.
func (t *libraryTables) verify(message []byte, sig *[64]byte) bool {
	var d curve.EdwardsPoint
	if !wellFormed(sig) || !decodePoint(&d, (*[32]byte)(sig[:32])) {
		return false
	}
	challenge := challengeOf(&t.encoding, message, sig)
	k, s := scalarOf(&challenge), scalarOf((*[32]byte)(sig[32:]))
	kDigits, sDigits := k.ToRadix16(), s.ToRadix2w(baseWidth)
	t.comb.addTo(&d, kDigits[:])
	libraryMinusBase().addTo(&d, sDigits[:])
	return d.IsSmallOrder()
}

// challengeOf returns k.
func challengeOf(key *[32]byte, message []byte, sig *[64]byte) [32]byte {
	digest := sha512.Sum512(appendSigned(make([]byte, 0, 512), key, message, sig))
	return reduce(&digest)
}

// decodePoint reports whether a canonical encoding is on the curve.
func decodePoint(p *curve.EdwardsPoint, encoding *[32]byte) bool {
	_, err := p.SetCompressedY((*curve.CompressedEdwardsY)(encoding))
	return err == nil
}
