package verify

import (
	"crypto/sha512"
	"sync"
)

// comb holds multiples of a point P, so that a product takes almost no doubling. Lane j
// serves bytes 4j to 4j+3 of a scalar: comb[i][8+m][j] is [m * 256^(4j+i)]P.
type comb [4][17][8]row

var spareLanes = sync.Pool{New: func() any { return &lanes{scratch: new(scratch)} }}

// newComb takes a canonical encoding, and returns nil if it is no point.
func newComb(encoding *[32]byte) *comb {
	l := spareLanes.Get().(*lanes)
	defer spareLanes.Put(l)
	if !l.decodeOne(encoding) {
		return nil
	}
	l.load(&l.result, &[8]int{})
	for lane := range l.rows {
		l.rows[lane].take(&l.result, lane)
		double(&l.result, 32)
	}
	gather(&l.sum, rowsOf(&l.rows))
	c := new(comb)
	for i := range c {
		l.tabulate(c[i][:], &l.sum)
		double(&l.sum, 8)
	}
	return c
}

// minusBase is the comb of -B.
var minusBase = sync.OnceValue(func() *comb {
	encoding := basePoint
	encoding[31] ^= 0x80
	return newComb(&encoding)
})

type combTables struct {
	encoding [32]byte
	comb     *comb
}

func newTables(encoding *[32]byte) tables {
	if !hasIFMA {
		return newLibraryTables(encoding)
	}
	if !wellFormedKey(encoding) {
		return nil
	}
	c := newComb(encoding)
	if c == nil {
		return nil
	}
	return &combTables{*encoding, c}
}

// verify checks the three conditions in order. It draws no weight.
func (t *combTables) verify(message []byte, sig *[64]byte) bool {
	l := spareLanes.Get().(*lanes)
	defer spareLanes.Put(l)
	if !wellFormed(sig) || !l.decodeOne((*[32]byte)(sig[:32])) {
		return false
	}
	digest := sha512.Sum512(appendSigned(make([]byte, 0, 512), &t.encoding, message, sig))
	challenge := reduce(&digest)
	var k, s digits
	k.set(&challenge, 4)
	s.set((*[32]byte)(sig[32:]), 4)
	// Each byte is two digits. The upper ones go first, and weigh 16.
	l.result = identity
	l.addDigits(t.comb, &k, 4)
	l.addDigits(minusBase(), &s, 4)
	double(&l.result, 4)
	l.addDigits(t.comb, &k, 0)
	l.addDigits(minusBase(), &s, 0)
	l.fold(0)
	l.addPoints(&l.result, &[8]int{}, 0)
	return l.result.smallLanes()&1 == 1
}

// addDigits adds to l.result the multiple for one digit of every byte.
func (l *lanes) addDigits(c *comb, d *digits, shift int) {
	for i := range c {
		var rows [8]*row
		for lane := range rows {
			rows[lane] = &c[i][d[4*lane+i]>>shift&15][lane]
		}
		gather(&l.p, &rows)
		l.result.add(&l.p)
	}
}

// decodeOne makes a canonical encoding point 0, if it is on the curve.
func (l *lanes) decodeOne(encoding *[32]byte) bool {
	var onCurve [1]bool
	l.decode([][32]byte{*encoding}, 0, onCurve[:])
	return onCurve[0]
}
