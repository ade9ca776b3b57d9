package protocol

import (
	"math/bits"
	"slices"
	"sort"
)

// Span holds the hashes that prove any of the positions [Start, End) against the
// root of a tree of Size leaves. It never changes, so it is safe for concurrent
// use. It takes 64 bytes a position.
type Span struct {
	start, end, size uint64
	// levels[k] holds the full subtrees of 2^k leaves that end at or before end,
	// from the one numbered first(k).
	levels [][]Hash
	// rim holds the other subtrees that a proof can need: the few that are not
	// full or that reach past end. If the whole tree is among them, it is last.
	rim []rimNode
}

type rimNode struct {
	low, high uint64
	hash      Hash
}

// NewSpan returns the Span of leaves that follow before, in the tree that ends
// with them. It does not keep the slice.
func NewSpan(before Edge, leaves []Hash) *Span {
	return newSpan(before, leaves, before.size+uint64(len(leaves)), nil)
}

// newSpan returns the Span of leaves in a tree of the given size. after holds
// the hashes of the largest subtrees to the right of the leaves, from left to
// right.
func newSpan(before Edge, leaves []Hash, size uint64, after []Hash) *Span {
	s := &Span{start: before.size, end: before.size + uint64(len(leaves)), size: size}
	s.levels = make([][]Hash, bits.Len64(s.end))
	hashes := make([]Hash, 0, 2*len(leaves)+2*len(s.levels))
	peaks := before.peaks
	for k := range s.levels {
		from := len(hashes)
		if s.start>>k&1 == 1 {
			hashes = append(hashes, peaks[len(peaks)-1])
			peaks = peaks[:len(peaks)-1]
		}
		if k == 0 {
			hashes = append(hashes, leaves...)
		} else {
			hashes = appendJoins(hashes, s.levels[k-1])
		}
		s.levels[k] = hashes[from:]
	}
	if size > 0 {
		s.buildRim(0, size, &after)
	}
	return s
}

// ExtendSpans takes consecutive spans from NewSpan or Edge.Extend. It returns spans of the
// same positions that all prove against the last one's root. They share the originals' memory.
// The last may instead be any span of the whole tree that begins where the others end, or with their last position.
func ExtendSpans(spans []*Span) []*Span {
	extended := slices.Clone(spans)
	for i, s := range spans {
		if size := spans[len(spans)-1].size; s.size < size {
			after := appendSubtrees(nil, s.end, spans[i+1:], 0, size)
			extended[i] = &Span{start: s.start, end: s.end, size: size, levels: s.levels}
			extended[i].buildRim(0, size, &after)
		}
	}
	return extended
}

// appendSubtrees appends the hashes of the largest subtrees within [low, high) that begin at or after a position, from which the tree's last spans go on.
func appendSubtrees(hashes []Hash, from uint64, last []*Span, low, high uint64) []Hash {
	switch {
	case high <= from:
		return hashes
	case low >= from:
		holder := sort.Search(len(last)-1, func(i int) bool { return last[i].end >= high })
		return append(hashes, last[holder].subtree(low, high))
	}
	middle := split(low, high)
	return appendSubtrees(appendSubtrees(hashes, from, last, low, middle), from, last, middle, high)
}

// appendJoins appends the parent of each pair.
func appendJoins(parents, below []Hash) []Hash {
	switch len(below) / 2 {
	case 0:
		return parents
	case 1: // as in most levels of a short span
		return append(parents, join(&below[0], &below[1]))
	}
	return appendAlikeSums(parents, len(below)/2, func(b []byte, i int) []byte {
		return append(append(append(b, 1), below[2*i][:]...), below[2*i+1][:]...)
	})
}

func (s *Span) buildRim(low, high uint64, after *[]Hash) Hash {
	var hash Hash
	switch {
	case s.inLevels(low, high):
		return s.subtree(low, high)
	case low >= s.end:
		hash, *after = (*after)[0], (*after)[1:]
	default:
		middle := split(low, high)
		left, right := s.buildRim(low, middle, after), s.buildRim(middle, high, after)
		hash = join(&left, &right)
	}
	s.rim = append(s.rim, rimNode{low, high, hash})
	return hash
}

func (s *Span) first(level int) uint64 { return s.start >> level &^ 1 }

func (s *Span) inLevels(low, high uint64) bool {
	return high <= s.end && bits.OnesCount64(high-low) == 1
}

func (s *Span) subtree(low, high uint64) Hash {
	if s.inLevels(low, high) {
		level := bits.TrailingZeros64(high - low)
		return s.levels[level][low>>level-s.first(level)]
	}
	return s.rim[slices.IndexFunc(s.rim, func(n rimNode) bool { return n.low == low && n.high == high })].hash
}

// Start returns the first position that s can prove.
func (s *Span) Start() uint64 { return s.start }

// End returns the position after the last that s can prove.
func (s *Span) End() uint64 { return s.end }

// Size returns the size of the tree against which s proves.
func (s *Span) Size() uint64 { return s.size }

// Root returns the root of that tree.
func (s *Span) Root() Hash {
	if s.size == 0 {
		return Edge{}.Root()
	}
	return s.subtree(0, s.size)
}

// EdgeAt returns the edge of the first size leaves, for a size from Start to End.
func (s *Span) EdgeAt(size uint64) Edge {
	edge := Edge{size: size, peaks: make([]Hash, 0, bits.OnesCount64(size))}
	for low := uint64(0); low < size; {
		high := split(low, size+1)
		edge.peaks = append(edge.peaks, s.subtree(low, high))
		low = high
	}
	return edge
}

// Prove returns one proof for positions, which must rise and lie in [Start, End):
// the hashes, from left to right, of the largest subtrees that hold none of them.
func (s *Span) Prove(positions []uint64) []Hash { return s.AppendProof(nil, positions) }

// AppendProof appends what Prove returns to proof.
func (s *Span) AppendProof(proof []Hash, positions []uint64) []Hash {
	if len(positions) == 0 {
		return proof
	}
	return s.prove(proof, 0, s.size, positions)
}

func (s *Span) prove(proof []Hash, low, high uint64, positions []uint64) []Hash {
	switch uint64(len(positions)) {
	case 0:
		return append(proof, s.subtree(low, high))
	case high - low:
		return proof
	}
	middle := split(low, high)
	left, _ := slices.BinarySearch(positions, middle)
	return s.prove(s.prove(proof, low, middle, positions[:left]), middle, high, positions[left:])
}

// ProveRange is Prove for the positions [from, to).
func (s *Span) ProveRange(from, to uint64) []Hash {
	if from >= to || from == 0 && to >= s.size {
		return nil
	}
	return s.proveRange(make([]Hash, 0, bits.Len64(s.size)), 0, s.size, from, to)
}

func (s *Span) proveRange(proof []Hash, low, high, from, to uint64) []Hash {
	switch {
	case high <= from || to <= low:
		return append(proof, s.subtree(low, high))
	case from <= low && high <= to:
		return proof
	}
	middle := split(low, high)
	return s.proveRange(s.proveRange(proof, low, middle, from, to), middle, high, from, to)
}
