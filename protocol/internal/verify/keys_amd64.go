package verify

import "encoding/binary"

// leastKeysToCache spares a program that checks only certificates the cache's 1.6 MB.
const leastKeysToCache = 128

// keyCache remembers decoded keys for the lanes. A key's own bytes choose its slot.
// Whoever takes another's slot costs it one decoding.
type keyCache struct {
	slots *[cachedKeys]decodedKey

	// Scratch space, for the points that it lacks.
	unknown [][32]byte
	onCurve []bool
}

// decodedKey is one lane of an affine8.
type decodedKey struct {
	used                             bool
	encoding                         [32]byte
	yMinusX, yPlusX, xy2d, minusXY2d limbs
}

func (c *keyCache) slot(encoding *[32]byte) *decodedKey {
	return &c.slots[binary.LittleEndian.Uint16(encoding[:])%cachedKeys]
}

func (c *keyCache) has(encoding *[32]byte) bool {
	return c.slots != nil && c.slot(encoding).used && c.slot(encoding).encoding == *encoding
}

func (k *decodedKey) store(encoding *[32]byte, q *affine8, lane int) {
	*k = decodedKey{true, *encoding, q.yMinusX.get(lane), q.yPlusX.get(lane), q.xy2d.get(lane), q.minusXY2d.get(lane)}
}

func (k *decodedKey) load(q *affine8, lane int) {
	q.yMinusX.set(lane, k.yMinusX)
	q.yPlusX.set(lane, k.yPlusX)
	q.xy2d.set(lane, k.xy2d)
	q.minusXY2d.set(lane, k.minusXY2d)
}
