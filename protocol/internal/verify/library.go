package verify

import (
	"crypto/sha512"
	"encoding/binary"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"tidewater/protocol/prefetch"
)

// cachedKeys is how many decoded keys an engine keeps, at 200 bytes each.
const cachedKeys = 1 << 13

// library is the portable engine.
type library struct {
	points []curve.EdwardsPoint
	// A key's own bytes choose its slot. Whoever takes another's slot costs it one decoding.
	cache [cachedKeys]*cachedKey

	values  []scalar.Scalar
	scalars []*scalar.Scalar
	terms   []*curve.EdwardsPoint
}

type cachedKey struct {
	encoding [32]byte
	point    curve.EdwardsPoint
}

func (*library) overhead() int { return 1 }

func (*library) hash(inputs [][]byte, digests [][64]byte) { hashEach(inputs, digests) }

func hashEach(inputs [][]byte, digests [][64]byte) {
	for i, input := range inputs {
		digests[i] = sha512.Sum512(input)
	}
}

func (l *library) decode(encodings [][32]byte, firstR int, onCurve []bool) {
	l.points = prefetch.Resize(l.points, len(encodings))
	for i := range encodings {
		slot := &l.cache[binary.LittleEndian.Uint16(encodings[i][:])%cachedKeys]
		if i < firstR && *slot != nil && (*slot).encoding == encodings[i] {
			l.points[i], onCurve[i] = (*slot).point, true
			continue
		}
		_, err := l.points[i].SetCompressedY((*curve.CompressedEdwardsY)(&encodings[i]))
		if onCurve[i] = err == nil; onCurve[i] && i < firstR {
			*slot = &cachedKey{encodings[i], l.points[i]}
		}
	}
}

func (l *library) vanishes(short, long []term) bool {
	l.values, l.scalars, l.terms = prefetch.Resize(l.values, len(short)+len(long)), l.scalars[:0], l.terms[:0]
	for _, terms := range [][]term{short, long} {
		for i := range terms {
			value := &l.values[len(l.scalars)]
			*value = scalarOf(&terms[i].scalar)
			l.scalars, l.terms = append(l.scalars, value), append(l.terms, &l.points[terms[i].point])
		}
	}
	var sum curve.EdwardsPoint
	return sum.MultiscalarMulVartime(l.scalars, l.terms).IsSmallOrder()
}

func (l *library) each(signatures []signature, verdicts []bool) {
	for i := range signatures {
		sig := &signatures[i]
		k, s := scalarOf(&sig.k), scalarOf(&sig.s)
		var key, d curve.EdwardsPoint
		// This gives D times a number that is not a multiple of L, as the library's own Verify does.
		d.TripleScalarMulBasepointVartime(&k, key.Neg(&l.points[sig.key]), &s, &l.points[sig.r])
		verdicts[sig.place] = d.IsSmallOrder()
	}
}
