package protocol

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
)

// maxTreeSize keeps arithmetic on positions clear of overflow.
const maxTreeSize = 1 << 62

var errTreeSize = errors.New("the tree is too large")

// join returns the RFC 6962 hash of an inner node.
func join(left, right *Hash) Hash {
	var input [1 + 2*len(Hash{})]byte
	input[0] = 1
	copy(input[1:], left[:])
	copy(input[1+len(left):], right[:])
	return sha256.Sum256(input[:])
}

// split returns where the subtree of positions [low, high) divides: after the
// largest power of two below its size.
func split(low, high uint64) uint64 { return low + 1<<(bits.Len64(high-low-1)-1) }

// Edge is the right edge of the feed's tree: all that is needed to extend it and
// to compute its root. The zero Edge is the empty tree. An Edge is a value:
// extending one never changes a copy of it.
type Edge struct {
	size  uint64
	peaks []Hash // one full subtree for each set bit of size, from left to right
}

// Size returns the number of leaves.
func (e Edge) Size() uint64 { return e.size }

// Clone returns a copy of e.
func (e Edge) Clone() Edge { return e }

// Root returns the tree's root.
func (e Edge) Root() Hash {
	if e.size == 0 {
		return sha256.Sum256(nil)
	}
	root := e.peaks[len(e.peaks)-1]
	for i := len(e.peaks) - 2; i >= 0; i-- {
		root = join(&e.peaks[i], &root)
	}
	return root
}

// Append adds leaves. It allocates once a call, so pass many at a time.
func (e *Edge) Append(leaves ...Hash) {
	peaks := append(make([]Hash, 0, bits.Len64(e.size+uint64(len(leaves)))), e.peaks...)
	for _, hash := range leaves {
		for carry := e.size; carry&1 == 1; carry >>= 1 {
			hash = join(&peaks[len(peaks)-1], &hash)
			peaks = peaks[:len(peaks)-1]
		}
		peaks = append(peaks, hash)
		e.size++
	}
	e.peaks = peaks
}

// Extend adds leaves and returns their Span, hashing each new node once.
func (e *Edge) Extend(leaves []Hash) *Span {
	span := NewSpan(*e, leaves)
	*e = span.EdgeAt(span.End())
	return span
}

// Equal reports whether e and other are the edge of the same tree.
func (e Edge) Equal(other Edge) bool {
	return e.size == other.size && slices.Equal(e.peaks, other.peaks)
}

// AppendEdge appends e's binary form to b.
func AppendEdge(b []byte, e Edge) []byte {
	return appendHashes(binary.BigEndian.AppendUint64(b, e.size), e.peaks)
}

// Edge reads what AppendEdge wrote.
func (r *Reader) Edge() Edge {
	size := r.Uint64()
	if size > maxTreeSize {
		r.Fail(errTreeSize)
	}
	peaks := r.hashes(bits.OnesCount64(size))
	if r.err != nil {
		return Edge{}
	}
	return Edge{size: size, peaks: peaks}
}

func appendHashes(b []byte, hashes []Hash) []byte {
	b = slices.Grow(b, len(hashes)*len(Hash{}))
	for i := range hashes {
		b = append(b, hashes[i][:]...)
	}
	return b
}

func (r *Reader) hashes(count int) []Hash {
	hashes := make([]Hash, count)
	for i := range hashes {
		hashes[i] = r.Hash()
	}
	return hashes
}
