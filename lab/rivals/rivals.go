// Package rivals holds the two ordering rules that Tidewater's is measured against.
//
// Each takes complete lanes: stamps[tx][lane], with order.Missing where a lane does not list a
// transaction. Each returns every transaction's position, or -1 for one that fewer than 2f+1 lanes
// list. Seeing the whole history at once can only help them.
package rivals

import (
	"cmp"
	"slices"

	"tidewater/internal/core/order"
	"tidewater/protocol"
)

// Median orders transactions by their median stamp, the (2f+1)-th lowest.
func Median(stamps [][]protocol.Stamp) []int { return positions(byMedian(stamps), len(stamps)) }

// Majority draws an edge between every two transactions in the direction that most lanes report,
// as Themis does, and outputs a Hamiltonian path of that tournament: each transaction beats the
// next. Any such path keeps the strongly connected components in order. Inside one the choice of
// path is open, and this one comes from a merge sort that starts from the median order.
func Majority(stamps [][]protocol.Stamp) []int {
	beats := func(a, b int) bool {
		margin := 0
		for lane, at := range stamps[a] {
			margin += cmp.Compare(stamps[b][lane], at)
		}
		return margin > 0
	}
	txs := byMedian(stamps)
	mergeSort(txs, make([]int, len(txs)), beats)
	return positions(txs, len(stamps))
}

func byMedian(stamps [][]protocol.Stamp) (txs []int) {
	medians := make([]protocol.Stamp, len(stamps))
	var sorted []protocol.Stamp
	for tx, row := range stamps {
		sorted = append(sorted[:0], row...)
		slices.Sort(sorted)
		if medians[tx] = sorted[len(sorted)/2]; medians[tx] != order.Missing {
			txs = append(txs, tx)
		}
	}
	slices.SortFunc(txs, func(a, b int) int { return cmp.Or(cmp.Compare(medians[a], medians[b]), cmp.Compare(a, b)) })
	return txs
}

// mergeSort is written out because beats is not transitive, which the library's sorts require.
// A plain merge only ever puts side by side two that were so already, or that it has compared.
func mergeSort(txs, scratch []int, beats func(a, b int) bool) {
	if len(txs) < 2 {
		return
	}
	half := len(txs) / 2
	mergeSort(txs[:half], scratch, beats)
	mergeSort(txs[half:], scratch, beats)
	left, right := scratch[:copy(scratch, txs[:half])], txs[half:]
	for i := 0; len(left) > 0; i++ {
		if len(right) > 0 && beats(right[0], left[0]) {
			txs[i], right = right[0], right[1:]
		} else {
			txs[i], left = left[0], left[1:]
		}
	}
}

func positions(txs []int, count int) []int {
	positions := slices.Repeat([]int{-1}, count)
	for position, tx := range txs {
		positions[tx] = position
	}
	return positions
}
