package order

import "tidewater/internal/core/order/simd"

func (r *plainReader) take(k simd.Kernel, listings []Listing) int {
	if k == simd.Portable {
		return r.takePortable(listings)
	}
	return takePlain(r, &listings[0], len(listings))
}

// takePlain is takePortable in half the instructions, and loads ahead. It stops at a slot that is out of range.
//
//go:noescape
func takePlain(r *plainReader, listings *Listing, count int) int
