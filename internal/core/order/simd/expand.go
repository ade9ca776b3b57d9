package simd

import "math/bits"

// A Term is one lane of a query: a column agrees with it if its code there is below the bound.
type Term struct {
	Cell  int32 // where the lane begins in a tile
	Bound int32
}

// TermsAtOnce is what the number of a query's terms must be a multiple of.
const TermsAtOnce = 2

func expandPortable(columns []int32, hits []uint16, level, tiles []int32, tileCells int, terms []Term, least int) (count int) {
	for i, tile := range tiles {
		var agreed [Columns]int32
		for _, term := range terms {
			for column, code := range (*[Columns]int32)(level[int(tile)*tileCells+int(term.Cell):]) {
				agreed[column] -= int32((int64(code) - int64(term.Bound)) >> 63)
			}
		}
		hits[i] = 0
		for column := range agreed {
			if int(agreed[column]) >= least {
				hits[i], columns[count] = hits[i]|1<<column, tile*Columns+int32(column)
				count++
			}
		}
	}
	return count
}

// setBits has the numbers of a byte's set bits, lowest first.
var setBits = func() (table [256][8]uint8) {
	for b := range table {
		for i, left := 0, uint8(b); left != 0; i, left = i+1, left&(left-1) {
			table[b][i] = uint8(bits.TrailingZeros8(left))
		}
	}
	return table
}()
