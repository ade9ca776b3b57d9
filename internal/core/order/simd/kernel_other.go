//go:build !amd64

package simd

import "tidewater/protocol"

const best = Portable

// Scan is documented in kernel_amd64.go, as are the others.
func (Kernel) Scan(hits *[Columns]uint16, tiles []int32, which uint16, query []int32, most int) uint16 {
	return scanPortable(hits, tiles, which, query, most)
}

func (Kernel) Minima(minima, tile []int32, live uint16) { minimaPortable(minima, tile, live) }

func (Kernel) LeafMinima(minima, leaf []int16, live uint16) { leafMinimaPortable(minima, leaf, live) }

func (Kernel) Sift(passed *[SiftSheets]Bits, rows []Bits, picks []uint8, live []Bits, most int) uint64 {
	return siftPortable(passed, rows, picks, live, most)
}

func (Kernel) Nth(row []protocol.Stamp, n int) protocol.Stamp { return nthPortable(row, n) }

func (Kernel) Leads(leads, target, row []protocol.Stamp, bar protocol.Stamp) int {
	return leadsPortable(leads, target, row, bar)
}

func (Kernel) Offsets(codes []int32, row []protocol.Stamp, base protocol.Stamp) bool {
	return offsetsPortable(codes, row, base)
}

func Prefetch([]protocol.Stamp) {}

func Touch[T any](*T) {}

func TouchAll[T any]([]T) {}

func TouchNumbered[T, I any]([]T, []I, uintptr) {}

func TouchPointed[I any]([]I, uintptr, uintptr) {}

func (Kernel) ScanLeaves(hits *[Columns]uint16, leaves []int16, which uint16, query, origins []int32, most int) uint16 {
	return scanLeavesPortable(hits, leaves, which, query, origins, most)
}
