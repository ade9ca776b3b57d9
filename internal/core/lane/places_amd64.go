package lane

import (
	"slices"

	"golang.org/x/sys/cpu"
)

var hasCompress = cpu.X86.HasAVX512BW && cpu.X86.HasAVX512CD && cpu.X86.HasAVX512VBMI && cpu.X86.HasAVX512VBMI2 && cpu.X86.HasPOPCNT

// putPlaces writes groups of four places after the first, until a difference needs over eight bytes. It takes 64 bytes of room for each group.
//
//go:noescape
func putPlaces(to *byte, places *place, groups int) (bytes, done int)

// appendPlaces appends each place but the first, after the one before it.
func appendPlaces(b []byte, places []place) []byte {
	if groups := (len(places) - 1) / 4; hasCompress && groups > 0 {
		b = slices.Grow(b, 64*groups)
		bytes, done := putPlaces(&b[:len(b)+1][len(b)], &places[0], groups)
		b, places = b[:len(b)+bytes], places[4*done:]
	}
	return appendEachPlace(b, places)
}
