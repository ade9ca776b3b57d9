package ledger

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"

	"tidewater/protocol"
)

const (
	// A name (an ID or a Ref) starts with six bytes of expiry in milliseconds. The first five choose a bucket.
	bucketBytes = 5
	bucketSpan  = 256 * protocol.Millisecond

	// keyBytes follow: the last byte of the expiry and 152 bits of the hash. Names that agree so far are one.
	keyBytes = 20
)

// A fingerprint stands for a key in 12 bytes. Each word is a multiply-shift hash under factors that only
// this process knows, so two keys, however they were chosen, share a fingerprint with a chance of 2^-96.
type fingerprint [3]uint32

var factors = func() (factors [len(fingerprint{}) + 1][keyBytes/4 + 1]uint64) {
	for i := range factors {
		for j := range factors[i] {
			factors[i][j] = rand.Uint64()
		}
	}
	return factors
}()

// place is what a table needs of a name.
type place struct {
	fingerprint fingerprint
	hash        uint32 // of the whole name, if a lookup has set it. It fills what would be padding
	bucket      uint64
}

// isZero makes no call, unlike a comparison of arrays.
func isZero(name *protocol.Ref) bool {
	le := binary.LittleEndian
	return le.Uint64(name[0:])|le.Uint64(name[8:])|le.Uint64(name[16:])|le.Uint64(name[24:]) == 0
}

func word(b []byte) uint64 { return uint64(binary.LittleEndian.Uint32(b)) }

func (p *place) set(name *[32]byte) {
	key := (*[keyBytes]byte)(name[bucketBytes:])
	a, b, c, d, e := word(key[0:]), word(key[4:]), word(key[8:]), word(key[12:]), word(key[16:])
	sum := func(f *[keyBytes/4 + 1]uint64) uint32 {
		return uint32((f[0] + f[1]*a + f[2]*b + f[3]*c + f[4]*d + f[5]*e) >> 32)
	}
	p.fingerprint[0], p.fingerprint[1], p.fingerprint[2] = sum(&factors[0]), sum(&factors[1]), sum(&factors[2])
	p.bucket = binary.BigEndian.Uint64(name[:]) >> (64 - 8*bucketBytes)
}

func placeOf(name *[32]byte) (p place) {
	p.set(name)
	return p
}

// stir undoes the even spacing that a multiply-shift hash gives to evenly spaced keys.
func stir(x uint64) uint32 {
	high, low := bits.Mul64(x, x^0x9e3779b97f4a7c15)
	return uint32((high ^ low) >> 32)
}

func (p *fingerprint) hash() uint32 { return stir(uint64(p[0])<<32 | uint64(p[1])) }

// hashRef covers the whole name, unlike a fingerprint: a liar can list any number that share a key.
func hashRef(ref *protocol.Ref, p *place) uint32 {
	f := &factors[len(fingerprint{})]
	rest := f[0] + f[1]*word(ref[0:]) + f[2]*word(ref[4:]) + f[3]*word(ref[24:]) + f[4]*word(ref[28:])
	return stir(rest ^ uint64(p.fingerprint[0]))
}
