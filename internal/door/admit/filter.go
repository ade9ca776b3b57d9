package admit

import (
	"encoding/binary"
	"math"

	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
)

// filter tells a door how much of each account's flow is within its usual rate. It errs only upwards.
//
// It has a hasher, then the usual parts of the accounts that are over their rates, and then four bits of one word for each
// account that has a usual rate. The hasher is secret, so a flood cannot search for keys that seem to belong.
type filter []byte

const (
	hasherBytes = 8 * len(hasher{})
	// A part takes four bytes: three of its account's mark, and its size in 255ths.
	partBytes = 4
	bitsFrom  = hasherBytes + surgeBuckets*ways*partBytes
	// bytesPerMark lets one stranger in 2,000 through, until the filter is as large as it may be.
	// Each operator's filter errs for other strangers, and all must fetch a chain that one admits.
	bytesPerMark = 4
)

func newFilter(h hasher, marks []uint32) filter {
	f := make(filter, min(bitsFrom+8+bytesPerMark*len(marks), deskapi.MaxKnown))
	for i, word := range h {
		binary.LittleEndian.PutUint64(f[8*i:], word)
	}
	for _, mark := range marks {
		word, bits := f.place(mark)
		binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|bits)
	}
	return f
}

func (f filter) place(mark uint32) (word []byte, bits uint64) {
	words, spread := f[bitsFrom:], fold(uint64(mark)<<32|uint64(^mark), 0x9e3779b97f4a7c15)
	for i := range 4 {
		bits |= 1 << (spread >> (6 * i) % 64)
	}
	return words[spread>>32%uint64(len(words)/8)*8:], bits
}

func (f filter) absent() bool { return len(f) < bitsFrom+8 }

// has reports whether an account seems to have a usual rate.
func (f filter) has(hash uint64) bool {
	if f.absent() {
		return true
	}
	word, bits := f.place(markOf(hash, tagOf(hash)))
	return binary.LittleEndian.Uint64(word)&bits == bits
}

// parts returns an account's bucket of parts, and the name of its own there, which is never zero.
func (f filter) parts(hash uint64) (bucket []byte, name uint32) {
	return f[hasherBytes+int(hash%surgeBuckets)*ways*partBytes:][:ways*partBytes], uint32(hash>>40) | 1
}

// setPart records the usual part of an account, in one way of its bucket.
func (f filter) setPart(hash uint64, way int, part float32) {
	bucket, name := f.parts(hash)
	binary.LittleEndian.PutUint32(bucket[way*partBytes:], name<<8|uint32(math.Ceil(float64(part)*math.MaxUint8)))
}

// usualPart is 1 for every account if there is no filter.
func (f filter) usualPart(account protocol.PublicKey) float32 {
	if f.absent() {
		return 1
	}
	var h hasher
	for i := range h {
		h[i] = binary.LittleEndian.Uint64(f[8*i:])
	}
	hash := h.hash((*[32]byte)(&account))
	for bucket, name := f.parts(hash); len(bucket) > 0; bucket = bucket[partBytes:] {
		if part := binary.LittleEndian.Uint32(bucket); part>>8 == name {
			return float32(uint8(part)) / math.MaxUint8
		}
	}
	if !f.has(hash) {
		return 0
	}
	return 1
}
