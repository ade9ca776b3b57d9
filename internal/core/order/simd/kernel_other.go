//go:build !amd64

package simd

import "tidewater/protocol"

const best = Portable

// Scan is documented in kernel_amd64.go, as are the others.
func (Kernel) Scan(hits *[Columns]uint16, tiles []int32, which uint16, query []int32, most int) uint16 {
	return scanPortable(hits, tiles, which, query, most)
}

func (Kernel) Minima(column, tile []int32) { minimaPortable(column, tile) }

func (Kernel) Following(tile, before []int32) uint16 { return followingPortable(tile, before) }

func (Kernel) exchange(rows [][Columns]int32, network []exchange) { exchangePortable(rows, network) }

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
