//go:build !amd64

package order

import "tidewater/internal/core/order/simd"

func (r *plainReader) take(_ simd.Kernel, listings []Listing) int { return r.takePortable(listings) }
