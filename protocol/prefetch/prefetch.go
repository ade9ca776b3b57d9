// Package prefetch starts to bring memory into the processor's cache. But for Load it reads nothing, so a wrong address does no harm.
//
// It serves Tidewater's own packages, and may change in any release.
package prefetch

import "unsafe"

// Value fetches all of a value.
func Value[T any](value *T) {
	first := uintptr(unsafe.Pointer(value))
	lines(first, first+max(unsafe.Sizeof(*value), 1)-1)
}

// ToWrite fetches so many bytes from p, and takes them from other processors' caches. They may pass the end of its object.
func ToWrite[T any](p *T, size uintptr) {
	first := uintptr(unsafe.Pointer(p))
	linesToWrite(first, first+size-1)
}

// Span is memory to fetch later. It keeps nothing alive, and the zero Span is empty.
type Span uint64

const (
	addressBits = 48
	maxSpan     = 1<<(64-addressBits) - 1
)

// SpanAt returns size bytes from an address, or the first 64 KiB of them.
func SpanAt(address, size uintptr) Span {
	return Span(min(size, maxSpan))<<addressBits | Span(address)&(1<<addressBits-1)
}

// Spans fetches them all at once.
func Spans(spans []Span) {
	for _, s := range spans {
		if first, size := uintptr(s&(1<<addressBits-1)), uintptr(s>>addressBits); size > 0 {
			lines(first, first+size-1)
		}
	}
}
