package protocol

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// A SpanBuilder hashes the entries between two multiples of partLeaves together, and their subtrees
	// up to partLevels high. Higher levels are too short to fill the hash's lanes.
	partLeaves = 1 << 10
	partLevels = 6
)

// SpanBuilder is Edge.Extend for entries that are still being made. Idle cores hash long
// runs of them meanwhile. It belongs to one goroutine, and Finish must be called.
type SpanBuilder struct {
	span     *Span
	next     uint64 // the first position that is in no part
	parts    []*spanPart
	unhashed sync.WaitGroup // of parts
}

// spanPart is hashed by whoever comes to it first. On a full machine its own goroutine may be long in starting.
type spanPart struct {
	from, to uint64
	taken    atomic.Bool
}

// NewSpanBuilder begins the span of at most count entries that follow before.
func NewSpanBuilder(before Edge, count int) *SpanBuilder {
	s := &Span{start: before.size, end: before.size + uint64(count)}
	s.levels = make([][]Hash, bits.Len64(s.end))
	hashes, peaks := make([]Hash, 2*count+2*len(s.levels)), before.peaks
	for k := range s.levels {
		length := s.end>>k - s.first(k)
		s.levels[k], hashes = hashes[:length], hashes[length:]
		if s.start>>k&1 == 1 {
			s.levels[k][0], peaks = peaks[len(peaks)-1], peaks[:len(peaks)-1]
		}
	}
	return &SpanBuilder{span: s, next: s.start}
}

// Offer takes all the entries so far. Neither they nor their memory may change until Finish.
func (b *SpanBuilder) Offer(entries []Entry) {
	s := b.span
	from, to := b.next, (s.start+uint64(len(entries)))&^(partLeaves-1)
	if to >= from+partLeaves {
		part := &spanPart{from: from, to: to}
		b.next, b.parts = to, append(b.parts, part)
		b.unhashed.Add(1)
		go b.take(part, entries)
	}
}

func (b *SpanBuilder) take(part *spanPart, entries []Entry) {
	if !part.taken.Swap(true) {
		b.span.hashPart(entries, part.from, part.to)
		b.unhashed.Done()
	}
}

// Finish takes all the entries, and returns their Span.
func (b *SpanBuilder) Finish(entries []Entry) *Span {
	s := b.span
	end := s.start + uint64(len(entries))
	s.hashPart(entries, b.next, end)
	for _, part := range slices.Backward(b.parts) {
		b.take(part, entries)
	}
	b.unhashed.Wait()
	s.end, s.size, s.levels = end, end, s.levels[:bits.Len64(end)]
	for k := range s.levels {
		if s.levels[k] = s.levels[k][:end>>k-s.first(k)]; k > partLevels {
			s.hashLevel(k, s.start, end)
		}
	}
	if end > 0 {
		s.buildRim(0, end, nil)
	}
	return s
}

// hashPart fills in the low subtrees that end above one position and at or below another.
func (s *Span) hashPart(entries []Entry, from, to uint64) {
	if from == to {
		return
	}
	AppendLeaves(s.levels[0][:from-s.first(0)], entries[from-s.start:to-s.start])
	for k := 1; k <= partLevels && k < len(s.levels); k++ {
		s.hashLevel(k, from, to)
	}
}

// hashLevel does that for one level, from the level below.
func (s *Span) hashLevel(k int, from, to uint64) {
	low, high := from>>k, to>>k
	appendJoins(s.levels[k][:low-s.first(k)], s.levels[k-1][2*low-s.first(k-1):2*high-s.first(k-1)])
}
