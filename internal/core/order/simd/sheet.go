package simd

import (
	"math"
	"math/bits"
)

// GroupGrades is how many grades a lane's codes have in a Sheet.
const GroupGrades = 32

// Group has a bit for each column of Columns tiles.
type Group [Columns]uint16

// A Sheet is a coarse copy of Columns tiles, in which all their columns are compared for the price of one tile.
// Each lane's codes are put in grades, which never reverse two. It has a row for each lane and grade, with a bit for
// each column of a later grade. So it passes every column that Scan would, and some more.
type Sheet struct {
	// Live has the columns that may pass.
	Live Group

	scales []scales // of eight lanes each
	rows   []Group  // by lane and grade
}

// scales make a code's grade: it is brought between base and top, and its distance from base is shifted.
// The last grade is for a missing code.
type scales struct{ base, top, shift [8]int32 }

func (s *scales) grade(i int, code int32) uint32 {
	if code == math.MaxInt32 {
		return GroupGrades - 1
	}
	return uint32(min(max(code, s.base[i]), s.top[i])-s.base[i]) >> s.shift[i]
}

// Fill makes s a copy of the first Columns tiles, but for Live. No code may be within 2^28 of the lowest.
func (s *Sheet) Fill(k Kernel, tiles []int32, lanes int) {
	if s.rows == nil {
		// The heap aligns an object whose size is a power of two.
		s.scales, s.rows = make([]scales, Padded(lanes)/8), make([]Group, lanes*GroupGrades, GroupGrades<<bits.Len(uint(lanes-1)))
	}
	stride := lanes * Columns
	_ = tiles[Columns*stride-1]
	for lane := range lanes {
		scale, i, cells := &s.scales[lane/8], lane%8, tiles[lane*Columns:]
		low, high := k.bounds(cells, stride)
		if low > high {
			low, high = 0, 0
		}
		shift := bits.Len32(uint32(high-low) / (GroupGrades - 2))
		scale.base[i], scale.top[i], scale.shift[i] = low-1<<shift, high, int32(shift)
		k.grade((*[GroupGrades]Group)(s.rows[lane*GroupGrades:]), cells, stride, scale, i)
	}
}

// boundsPortable returns the lowest and the highest code of one lane that are not missing. The first is higher if all are.
func boundsPortable(cells []int32, stride int) (low, high int32) {
	low, high = math.MaxInt32, math.MinInt32
	for tile := range Columns {
		for _, code := range cells[tile*stride:][:Columns] {
			low, high = min(low, code), max(high, code+1) // a missing one wraps round
		}
	}
	return low, max(high, math.MinInt32+1) - 1
}

func gradePortable(rows *[GroupGrades]Group, cells []int32, stride int, scale *scales, i int) {
	for tile := range Columns {
		var of [GroupGrades]uint16
		for column, code := range cells[tile*stride:][:Columns] {
			of[scale.grade(i, code)%GroupGrades] |= 1 << column
		}
		var later uint16
		for grade := GroupGrades - 1; grade >= 0; grade-- {
			rows[grade][tile], later = later, later|of[grade]
		}
	}
}

// passPortable counts in binary, with a word for each digit, from 31 less most. A column fails when its count overflows.
func (s *Sheet) passPortable(hits *Group, query []int32, most int) (found uint16) {
	var picks [Columns * 8]*Group
	for lane, code := range query {
		picks[lane] = &s.rows[lane*GroupGrades+int(s.scales[lane/8].grade(lane%8, code))]
	}
	word := func(g *Group, at int) uint64 {
		return uint64(g[at]) | uint64(g[at+1])<<16 | uint64(g[at+2])<<32 | uint64(g[at+3])<<48
	}
	digit := func(place int) uint64 { return uint64(most)>>place&1 - 1 }
	for at := 0; at < Columns; at += 4 {
		ones, twos, fours, eights, sixteens, left := digit(0), digit(1), digit(2), digit(3), digit(4), word(&s.Live, at)
		for _, row := range picks[:len(query)] {
			carry := word(row, at)
			ones, carry = ones^carry, ones&carry
			twos, carry = twos^carry, twos&carry
			fours, carry = fours^carry, fours&carry
			eights, carry = eights^carry, eights&carry
			sixteens, left = sixteens^carry, left&^(sixteens&carry)
		}
		for i := at; i < at+4; i, left = i+1, left>>16 {
			if hits[i] = uint16(left); hits[i] != 0 {
				found |= 1 << i
			}
		}
	}
	return found
}
