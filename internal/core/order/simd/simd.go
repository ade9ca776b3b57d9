// Package simd holds the inner loops of the order, for AVX-512, for AVX2 and in plain Go.
// Every kernel gives the same answers.
//
// A row is a slice of one stamp for each lane, whose capacity is at least Padded(lanes).
// The kernels read, and for results write, the padding too.
package simd

import (
	"math"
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

const (
	// Missing is the stamp of a lane that has none, and a row's padding.
	Missing = 1 << 62
	// OffsetRange bounds what Offsets gives exactly, on either side of the base.
	OffsetRange = 1 << 29
)

// A sheet is a run of rows of Bits: Grades of them for lane 0, then for lane 1, and so on.
const (
	SheetColumns = 512
	Grades       = 32
	SiftSheets   = 8 // the most in one call of Sift
)

// Bits has a bit for each column of a sheet.
type Bits [SheetColumns / 64]uint64

// All kernels count in binary, with a word for each digit, from 31 less most. A column fails when
// its count overflows.
func siftPortable(passed *[SiftSheets]Bits, rows []Bits, picks []uint8, live []Bits, most int) (words uint64) {
	digit := func(place int) uint64 { return uint64(most)>>place&1 - 1 }
	for sheet := range live {
		rows := rows[sheet*len(picks)*Grades:]
		for word, left := range live[sheet] {
			ones, twos, fours, eights, sixteens := digit(0), digit(1), digit(2), digit(3), digit(4)
			for lane, grade := range picks {
				carry := rows[lane*Grades+int(grade)][word]
				ones, carry = ones^carry, ones&carry
				twos, carry = twos^carry, twos&carry
				fours, carry = fours^carry, fours&carry
				eights, carry = eights^carry, eights&carry
				sixteens, left = sixteens^carry, left&^(sixteens&carry)
			}
			if passed[sheet][word] = left; left != 0 {
				words |= 1 << (8*sheet + word)
			}
		}
	}
	return words
}

func within(counts *[Columns]int32, most int) (columns uint16) {
	for column, count := range counts {
		if -int(count) <= most {
			columns |= 1 << column
		}
	}
	return columns
}

func scanPortable(hits *[Columns]uint16, tiles []int32, which uint16, query []int32, most int) (found uint16) {
	for ; which != 0; which &= which - 1 {
		i := bits.TrailingZeros16(which)
		tile := tiles[i*len(query)*Columns:]
		var counts [Columns]int32
		for lane, code := range query {
			for column, cell := range (*[Columns]int32)(tile[lane*Columns:]) {
				counts[column] += int32((int64(code) - int64(cell)) >> 63)
			}
		}
		if hits[i] = within(&counts, most); hits[i] != 0 {
			found |= 1 << i
		}
	}
	return found
}

func minimaPortable(column, tile []int32) {
	for cell := 0; cell < len(tile); cell += Columns {
		column[cell] = slices.Min(tile[cell : cell+Columns])
	}
}

func followingPortable(tile, before []int32) uint16 {
	columns := uint16(1<<Columns - 1)
	for row := 0; row < len(tile) && columns != 0; row += Columns {
		last := before[row+Columns-1]
		for column, code := range tile[row : row+Columns] {
			if code != min(last, math.MaxInt32-1)+1 {
				columns &^= 1 << column
			}
			last = code
		}
	}
	return columns
}

func nthPortable(row []protocol.Stamp, k int) protocol.Stamp {
	var buffer [32]protocol.Stamp
	sorted := append(buffer[:0], row...)
	slices.Sort(sorted)
	return sorted[k]
}

func leadsPortable(leads, target, row []protocol.Stamp, bar protocol.Stamp) (count int) {
	for lane, at := range row {
		leads[lane] = target[lane] - at
		if leads[lane] <= bar {
			count++
		}
	}
	return count
}

func offsetsPortable(codes []int32, row []protocol.Stamp, base protocol.Stamp) (far bool) {
	codes = codes[:len(row)]
	for lane, at := range row {
		code, offset := int32(math.MaxInt32), protocol.Stamp(0)
		if at != Missing { // compiles to no branch, which matters since lanes are missing at random
			offset = at - base
			code = int32(offset)
		}
		codes[lane] = code
		if uint64(offset+OffsetRange) >= 2*OffsetRange {
			far = true
		}
	}
	return far
}
