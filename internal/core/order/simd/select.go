package simd

import (
	"math/bits"
	"slices"
	"unsafe"
)

// A Selector finds the code of one rank in each column of a tile, by a network of comparisons.
type Selector struct {
	rank    int
	network []exchange
	rows    [][Columns]int32
}

// An exchange leaves the lower of two rows' codes in the first. It names them by their offsets in bytes.
type exchange struct{ low, high uint16 }

const rowBytes = 4 * Columns

// NewSelector returns one for tiles of so many lanes. The lowest code has rank 0.
func NewSelector(lanes, rank int) *Selector {
	// This is Batcher's merge exchange.
	var sorting []exchange
	for p := 1; p < lanes; p *= 2 {
		for k := p; k > 0; k /= 2 {
			for j := k % p; j+k < lanes; j += 2 * k {
				for i := j; i < j+k && i+k < lanes; i++ {
					if i/(2*p) == (i+k)/(2*p) {
						sorting = append(sorting, exchange{uint16(i * rowBytes), uint16((i + k) * rowBytes)})
					}
				}
			}
		}
	}
	// The heap aligns an object whose size is a power of two.
	s, matters := &Selector{rank: rank, rows: make([][Columns]int32, lanes, 1<<bits.Len(uint(lanes)))}, make([]bool, lanes)
	matters[rank] = true
	for _, e := range slices.Backward(sorting) {
		if low, high := &matters[e.low/rowBytes], &matters[e.high/rowBytes]; *low || *high {
			*low, *high, s.network = true, true, append(s.network, e)
		}
	}
	slices.Reverse(s.network)
	return s
}

// Of returns the codes of a tile's columns. The next call overwrites them.
func (s *Selector) Of(k Kernel, tile []int32) *[Columns]int32 {
	copy(unsafe.Slice(&s.rows[0][0], len(s.rows)*Columns), tile)
	k.exchange(s.rows, s.network)
	return &s.rows[s.rank]
}

func exchangePortable(rows [][Columns]int32, network []exchange) {
	for _, e := range network {
		low, high := &rows[e.low/rowBytes], &rows[e.high/rowBytes]
		for i := range Columns {
			low[i], high[i] = min(low[i], high[i]), max(low[i], high[i])
		}
	}
}
