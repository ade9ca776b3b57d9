// Package simd holds the inner loops of the order, for AVX-512, for AVX2 and in plain Go.
// Every kernel gives the same answers.
//
// A row is a slice of one stamp for each lane, whose capacity is at least Padded(lanes).
// The kernels read, and for results write, the padding too.
package simd

import (
	"math/bits"
	"slices"

	"tidewater/protocol"
)

// Columns is the width of a tile. A tile holds Columns codes for lane 0, then for lane 1, and so on.
const Columns = 16

// Kernel is one implementation.
type Kernel int

// The kernels, slowest first.
const (
	Portable Kernel = iota
	AVX2
	AVX512
)

func (k Kernel) String() string { return [...]string{"portable", "avx2", "avx512"}[k] }

// Best is the fastest kernel that this processor can run. It can run all slower ones too.
func Best() Kernel { return best }

// Padded is the capacity that a row of so many lanes needs.
func Padded(lanes int) int { return (lanes + 7) &^ 7 }

func scanPortable(hits *[Columns]uint16, tiles []int32, which uint16, query []int32, most int) (found uint16) {
	for ; which != 0; which &= which - 1 {
		i := bits.TrailingZeros16(which)
		tile := tiles[i*len(query)*Columns:]
		hits[i] = 0
		for column := 0; column < Columns; column += 4 {
			var a, b, c, d int64 // each counts down
			for lane, code := range query {
				cells, q := (*[4]int32)(tile[lane*Columns+column:]), int64(code)
				a += (q - int64(cells[0])) >> 63
				b += (q - int64(cells[1])) >> 63
				c += (q - int64(cells[2])) >> 63
				d += (q - int64(cells[3])) >> 63
			}
			for j, count := range [4]int64{a, b, c, d} {
				if -count <= int64(most) {
					hits[i] |= 1 << (column + j)
					found |= 1 << i
				}
			}
		}
	}
	return found
}

func nthPortable(row []protocol.Stamp, k int) protocol.Stamp {
	var buffer [32]protocol.Stamp
	sorted := append(buffer[:0], row...)
	slices.Sort(sorted)
	return sorted[k]
}

func leadsPortable(leads, target, row []protocol.Stamp, bar protocol.Stamp) (within int) {
	for lane, at := range row {
		leads[lane] = target[lane] - at
		if leads[lane] <= bar {
			within++
		}
	}
	return within
}
