package admit

import (
	"encoding/binary"

	"tidewater/internal/door/seam"
	"tidewater/protocol"
)

// filter is a set of accounts that may hold others too: a hasher, and then a bit for each of some marks.
// The hasher is secret, so a flood cannot search for keys that seem to belong.
type filter []byte

const (
	hasherBytes = 8 * len(hasher{})
	// bytesPerMark lets one stranger in 32 through, until the filter is as large as it may be.
	bytesPerMark = 4
)

func newFilter(h hasher, marks []uint32) filter {
	f := make(filter, min(hasherBytes+1+bytesPerMark*len(marks), seam.MaxKnown))
	for i, word := range h {
		binary.LittleEndian.PutUint64(f[8*i:], word)
	}
	for _, mark := range marks {
		cell, bit := f.place(mark)
		*cell |= bit
	}
	return f
}

func (f filter) place(mark uint32) (cell *byte, bit byte) {
	bits := f[hasherBytes:]
	return &bits[mark/8%uint32(len(bits))], 1 << (mark % 8)
}

// has is true of every account if there is no filter.
func (f filter) has(account protocol.PublicKey) bool {
	if len(f) <= hasherBytes {
		return true
	}
	var h hasher
	for i := range h {
		h[i] = binary.LittleEndian.Uint64(f[8*i:])
	}
	hash := h.hash((*[32]byte)(&account))
	cell, bit := f.place(markOf(hash, tagOf(hash)))
	return *cell&bit != 0
}
