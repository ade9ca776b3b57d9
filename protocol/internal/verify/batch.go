// Package verify checks Ed25519 signatures, in batches or under a fixed key. Nothing here
// is secret but the weights, which are used once, so nothing runs in constant time.
//
// # The rule
//
// A signature (R, S) on M under key A is valid if
//
//  1. A and R are canonical, A is not of small order, and S is below the order L;
//  2. A and R are on the curve;
//  3. [8]D = 0, where D = R + [k]A - [S]B and k = SHA-512(R, A, M) mod L.
//
// # Why a batch gives the same verdicts
//
// Conditions 1 and 2 are checked for each signature by itself, and one that fails
// takes no further part. Each of the others then gets a weight z of 126 bits from
// crypto/rand, and a set of them passes if [8](sum of [z]D) = 0. That is computed as
//
//	[8](sum of [z]R + sum over keys of [sum of zk mod L]A - [sum of zS mod L]B),
//
// so a key costs once however often it signs. The curve has order 8L, so [8]P has
// order L or 1 for every point P. Hence reducing mod L changes nothing, even for a
// key with a part of small order, and a set of valid signatures always passes. If
// some [8]D is not zero, it has the prime order L, and whatever the other weights
// are, at most one value of its z makes the sum zero. The signatures are fixed before
// the weights are drawn, so such a set passes with probability at most 2^-126.
//
// A signature is in at most two sets, the batch and one part of it, whose members do
// not depend on the weights. Unless one passes, condition 3 itself decides. So no
// valid signature is refused, and a bad one passes with probability at most 2^-125.
//
// A Key uses no weights: it checks the three conditions as they stand.
//
// The arithmetic is done by an engine: eight lanes of AVX-512 IFMA or of AVX2, or else
// curve25519-voi. GODEBUG=cpu.avx512dq=off rules out the first, and cpu.avx2=off the second.
package verify

import (
	"crypto/rand"
	"encoding/binary"
	"math"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"tidewater/protocol/prefetch"
)

// maxWaiting is how many signatures are checked at once. It bounds a Batch's
// memory, to about 7 MB for short messages. Larger batches are no cheaper.
const maxWaiting = 4096

// engine does the arithmetic. It names a point by its index in the last decode.
type engine interface {
	// hash sets each digest to the SHA-512 of its input.
	hash(inputs [][]byte, digests [][64]byte)
	// decode takes canonical encodings, and says which are points. No other may be
	// named later. The first is B, and those before firstR are likely to come again.
	decode(encodings [][32]byte, firstR int, onCurve []bool)
	// vanishes reports whether 8 times the sum of all the terms is zero. The scalars
	// of the short ones are below 2^weightBits.
	vanishes(short, long []term) bool
	// each sets the verdict of each signature by condition 3.
	each(signatures []signature, verdicts []bool)
	// overhead is how many signatures cost as much in each as a call of vanishes
	// costs before it has any terms.
	overhead() int
}

// term is a multiple of a point. Its scalar is below L.
type term struct {
	point  int
	scalar [32]byte
}

// signature is one that meets condition 1.
type signature struct {
	place  int   // among the verdicts
	key, r int32 // points
	k, s   [32]byte
}

// stage is how many signatures are hashed at once. Their messages then take no more than the nearest cache.
const stage = 64

// Batch gathers signatures and checks them together. It belongs to one goroutine.
type Batch struct {
	engine   engine
	verdicts []bool
	waiting  []signature
	rs       [][32]byte // of the waiting
	points   [][32]byte // B, the keys, and during a check every R
	// The last few of the waiting are staged. They lack all but a place and S, and text has R, A and M of each.
	text   []byte
	inputs [][]byte
	// places guesses where a key is among the points, by its first bytes. A key whose guess
	// another has spoilt gets a second point, which costs only a term.
	places [1 << 14]uint16

	// Scratch space, kept so that a check allocates nothing.
	digests     [stage][64]byte
	onCurve     []bool
	weights     []byte  // 16 for each R
	totals      []total // by key
	short, long []term
}

// NewBatch returns an empty batch.
func NewBatch() *Batch { return newBatch(newEngine()) }

func newBatch(e engine) *Batch {
	return &Batch{engine: e, points: [][32]byte{basePoint}}
}

// Add puts a copy of a signature in the batch.
func (b *Batch) Add(key *[32]byte, message []byte, sig *[64]byte) {
	b.AddVerdict(false)
	if !wellFormed(sig) || !wellFormedKey(key) {
		return
	}
	prefetch.Value(b.placeOf(key))
	start := len(b.text)
	b.text = appendSigned(b.text, key, message, sig)
	b.inputs, b.waiting = append(b.inputs, b.text[start:]), append(b.waiting, signature{place: len(b.verdicts) - 1, s: [32]byte(sig[32:])})
	if len(b.inputs) == stage {
		b.prepare()
	}
	if len(b.waiting) == maxWaiting {
		b.check()
	}
}

// AddVerdict keeps a place among the verdicts for one that is known already.
func (b *Batch) AddVerdict(valid bool) { b.verdicts = append(b.verdicts, valid) }

// Verify returns a verdict for each Add, in order, and empties the batch. The
// verdicts are overwritten by the next Add.
func (b *Batch) Verify() []bool {
	if len(b.waiting) > 0 {
		b.check()
	}
	verdicts := b.verdicts
	b.verdicts = b.verdicts[:0]
	return verdicts
}

// check gives the waiting signatures their verdicts.
func (b *Batch) check() {
	b.prepare()
	firstR := len(b.points)
	prefetch.Room(b.points, len(b.rs))
	b.points = append(b.points, b.rs...)
	prefetch.List(b.waiting)
	for i := range b.waiting {
		b.waiting[i].r = int32(firstR + i)
	}
	b.onCurve = prefetch.Resize(b.onCurve, len(b.points))
	b.engine.decode(b.points, firstR, b.onCurve)
	b.totals, b.weights = prefetch.Resize(b.totals, firstR), prefetch.Resize(b.weights, 16*len(b.waiting))
	_, _ = rand.Read(b.weights) // never fails
	if slices.Contains(b.onCurve, false) {
		b.waiting = slices.DeleteFunc(b.waiting, func(s signature) bool { return !b.onCurve[s.key] || !b.onCurve[s.r] })
	}
	b.judge(b.waiting)
	b.waiting, b.rs, b.points = b.waiting[:0], b.rs[:0], b.points[:1]
}

// prepare gives each staged signature its key, k and R. The hashing hides the wait for the memory that they need.
func (b *Batch) prepare() {
	staged := b.waiting[len(b.waiting)-len(b.inputs):]
	for _, input := range b.inputs {
		prefetch.Value(&b.points[min(int(*b.placeOf((*[32]byte)(input[32:]))), len(b.points)-1)])
	}
	prefetch.Room(b.points, len(staged))
	prefetch.Room(b.rs, len(staged))
	prefetch.Room(b.waiting, stage)
	b.engine.hash(b.inputs, b.digests[:])
	for i, input := range b.inputs {
		key := (*[32]byte)(input[32:])
		place := b.placeOf(key)
		if point := int(*place); point == 0 || point >= len(b.points) || b.points[point] != *key {
			*place, b.points = uint16(len(b.points)), append(b.points, *key)
		}
		staged[i].key, staged[i].k, b.rs = int32(*place), reduce(&b.digests[i]), append(b.rs, [32]byte(input))
	}
	b.text, b.inputs = b.text[:0], b.inputs[:0]
}

func (b *Batch) placeOf(key *[32]byte) *uint16 {
	return &b.places[int(binary.LittleEndian.Uint16(key[:]))%len(b.places)]
}

// judge tries the whole, then its parts, then each signature of the parts that
// failed. The parts' size makes the overhead of all of them equal to the cost of
// going through one, which is cheapest for one bad signature. However many are bad,
// the cost is at most about that of the whole, two parts, and each signature by itself.
func (b *Batch) judge(all []signature) {
	if b.passes(all) {
		return
	}
	overhead := b.engine.overhead()
	if len(all) <= 4*overhead {
		b.engine.each(all, b.verdicts)
		return
	}
	tries := 2 // a part that passes saves enough to pay for two that fail
	for part := range slices.Chunk(all, overhead*int(math.Sqrt(float64(len(all)/overhead)))) {
		if tries > 0 && b.passes(part) {
			tries += 2
		} else {
			tries--
			b.engine.each(part, b.verdicts)
		}
	}
}

// passes marks a set valid if its weighted sum vanishes. It does not try a set that
// is cheaper to check one by one.
func (b *Batch) passes(set []signature) bool {
	if len(set) <= b.engine.overhead() {
		return false
	}
	b.weigh(set)
	if !b.engine.vanishes(b.short, b.long) {
		return false
	}
	for i := range set {
		b.verdicts[set[i].place] = true
	}
	return true
}

// weigh sets the terms of a set's sum. It finds b.totals zero, and leaves them so.
func (b *Batch) weigh(set []signature) {
	prefetch.List(set)
	b.short, b.long = prefetch.Resize(b.short, len(set)), prefetch.Resize(b.long, min(len(set), len(b.totals))+1)[:0]
	var base total
	for i := range set {
		s := &set[i]
		z := [16]byte(b.weights[16*(int(s.r)-len(b.totals)):])
		z[15] >>= 128 - weightBits
		b.short[i] = term{point: int(s.r)}
		copy(b.short[i].scalar[:], z[:])
		base.addProduct(&z, &s.s)
		b.totals[s.key].addProduct(&z, &s.k)
	}
	for i := range set {
		if sum := &b.totals[set[i].key]; *sum != (total{}) {
			b.long = append(b.long, term{int(set[i].key), sum.reduce()})
			*sum = total{}
		}
	}
	b.long = append(b.long, term{0, negate(base.reduce())})
}

// wellFormed and wellFormedKey are condition 1.
func wellFormed(sig *[64]byte) bool {
	return canonical((*[32]byte)(sig[:32])) && scalar.ScMinimalVartime(sig[32:])
}

func wellFormedKey(key *[32]byte) bool {
	for i := range smallOrder {
		if small := &smallOrder[i]; small[1] == key[1] && *small == *key { // one byte nearly always tells
			return false
		}
	}
	return canonical(key)
}

// appendSigned appends R, A and M.
func appendSigned(text []byte, key *[32]byte, message []byte, sig *[64]byte) []byte {
	return append(append(append(text, sig[:32]...), key[:]...), message...)
}

// canonical reports whether y is below p, and the sign is clear if x is zero.
func canonical(encoding *[32]byte) bool {
	// All that are not have a y within 19 of 0 or p, whose second word is all zeros or all ones.
	return binary.LittleEndian.Uint64(encoding[8:])+1 > 1 || (*curve.CompressedEdwardsY)(encoding).IsCanonicalVartime()
}

var basePoint = [32]byte(*curve.ED25519_BASEPOINT_COMPRESSED)

// smallOrder is the canonical encodings of the eight points of small order.
var smallOrder = func() (encodings [][32]byte) {
	for _, point := range curve.EIGHT_TORSION {
		encodings = append(encodings, *curve.NewCompressedEdwardsY().SetEdwardsPoint(point))
	}
	return encodings
}()
