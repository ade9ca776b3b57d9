package lane

import (
	"slices"

	"tidewater/protocol"
)

// highest returns the rank-th highest of n values. It is asked for each lane at every tick and cut, and most values
// are acks that differ by a few, so it selects and does not sort.
func highest[T uint64 | protocol.Stamp](rank, n int, value func(int) T) T {
	var room [protocol.MaxOperators]T
	values := room[:n]
	for i := range values {
		values[i] = value(i)
	}
	for {
		pivot, above, below := values[len(values)/2], 0, 0
		for _, v := range values {
			if v > pivot {
				above++
			}
			if v < pivot {
				below++
			}
		}
		switch notBelow := len(values) - below; {
		case rank <= above:
			values = slices.DeleteFunc(values, func(v T) bool { return v <= pivot })
		case rank > notBelow:
			values, rank = slices.DeleteFunc(values, func(v T) bool { return v >= pivot }), rank-notBelow
		default:
			return pivot
		}
	}
}
