package simd

import (
	"math/bits"

	"golang.org/x/sys/cpu"

	"tidewater/protocol"
)

// Scan compares a query of 4f+1 codes with tile i, for each bit i of which. It sets in hits[i] the
// columns that exceed the query in at most most lanes, and returns the tiles that have any.
func (k Kernel) Scan(hits *[Columns]uint16, tiles []int32, which uint16, query []int32, most int) uint16 {
	_ = tiles[bits.Len16(which)*len(query)*Columns-1]
	switch k {
	case AVX512:
		return scanAVX512(hits, &tiles[0], which, &query[0], len(query), most)
	case AVX2:
		return scanAVX2(hits, &tiles[0], which, &query[0], len(query), most)
	}
	return scanPortable(hits, tiles, which, query, most)
}

// Minima writes each lane's lowest code in a tile to a column of another, whose lanes are Columns apart.
func (k Kernel) Minima(column, tile []int32) {
	if _ = column[len(tile)-Columns]; k == Portable {
		minimaPortable(column, tile)
		return
	}
	minimaAVX2(&column[0], &tile[0], len(tile)/Columns)
}

// Following returns the columns of a tile whose code in every lane is one above that of the column before, or
// like that the highest. The first column comes after the last of another tile.
func (k Kernel) Following(tile, before []int32) uint16 {
	if _ = before[len(tile)-1]; k == Portable {
		return followingPortable(tile, before)
	}
	return followingAVX2(&tile[0], &before[0], len(tile)/Columns)
}

//go:noescape
func followingAVX2(tile, before *int32, lanes int) uint16

func (k Kernel) exchange(rows [][Columns]int32, network []exchange) {
	switch k {
	case AVX512:
		exchangeAVX512(&rows[0], &network[0], len(network))
	case AVX2:
		exchangeAVX2(&rows[0], &network[0], len(network))
	default:
		exchangePortable(rows, network)
	}
}

// Sift picks a grade for each of 4f+1 lanes, in one sheet for each of live. It sets in passed the
// live columns that are set in at most most of the rows picked, and returns the words that have any.
// Grades are below Grades, and most is below 32.
func (k Kernel) Sift(passed *[SiftSheets]Bits, rows []Bits, picks []uint8, live []Bits, most int) uint64 {
	_, _ = rows[len(live)*len(picks)*Grades-1], passed[len(live)-1]
	switch k {
	case AVX512:
		return siftAVX512(passed, &rows[0], &picks[0], len(picks), &live[0], len(live), most)
	case AVX2:
		return siftAVX2(passed, &rows[0], &picks[0], len(picks), &live[0], len(live), most)
	}
	return siftPortable(passed, rows, picks, live, most)
}

// Nth returns the n-th lowest value of a row of 4f+1, counting from 0.
func (k Kernel) Nth(row []protocol.Stamp, n int) protocol.Stamp {
	padded := row[:Padded(len(row))]
	switch k {
	case AVX512:
		return nthAVX512(&padded[0], len(row), n)
	case AVX2:
		return nthAVX2(&padded[0], len(row), n)
	}
	return nthPortable(row, n)
}

// Leads sets leads to target less row, lane by lane, and counts the results that are at most bar.
// The padding of target less that of row must be above bar.
func (k Kernel) Leads(leads, target, row []protocol.Stamp, bar protocol.Stamp) int {
	length := Padded(len(row))
	switch k {
	case AVX512:
		return leadsAVX512(&leads[:length][0], &target[:length][0], &row[:length][0], length, bar)
	case AVX2:
		return leadsAVX2(&leads[:length][0], &target[:length][0], &row[:length][0], length, bar)
	}
	return leadsPortable(leads, target, row, bar)
}

// Offsets sets codes to row less base, cut to 32 bits, and to the highest value where a stamp is Missing.
// It reports whether any is out of OffsetRange. The codes are padded like a row.
func (k Kernel) Offsets(codes []int32, row []protocol.Stamp, base protocol.Stamp) (far bool) {
	if length := Padded(len(row)); k == AVX512 {
		return offsetsAVX512(&codes[:length][0], &row[:length][0], length, base)
	}
	return offsetsPortable(codes, row, base)
}

var best = func() Kernel {
	switch {
	case !cpu.X86.HasAVX2 || !cpu.X86.HasPOPCNT:
		return Portable
	case !cpu.X86.HasAVX512F || !cpu.X86.HasAVX512BW:
		return AVX2
	}
	return AVX512
}()

//go:noescape
func scanAVX512(hits *[Columns]uint16, tiles *int32, which uint16, query *int32, lanes, most int) uint16

//go:noescape
func scanAVX2(hits *[Columns]uint16, tiles *int32, which uint16, query *int32, lanes, most int) uint16

//go:noescape
func minimaAVX2(column, tile *int32, lanes int)

//go:noescape
func exchangeAVX512(rows *[Columns]int32, network *exchange, count int)

//go:noescape
func exchangeAVX2(rows *[Columns]int32, network *exchange, count int)

//go:noescape
func siftAVX512(passed *[SiftSheets]Bits, rows *Bits, picks *uint8, lanes int, live *Bits, sheets, most int) uint64

//go:noescape
func siftAVX2(passed *[SiftSheets]Bits, rows *Bits, picks *uint8, lanes int, live *Bits, sheets, most int) uint64

//go:noescape
func nthAVX512(row *protocol.Stamp, lanes, n int) protocol.Stamp

//go:noescape
func nthAVX2(row *protocol.Stamp, lanes, n int) protocol.Stamp

//go:noescape
func leadsAVX512(leads, target, row *protocol.Stamp, length int, bar protocol.Stamp) int

//go:noescape
func leadsAVX2(leads, target, row *protocol.Stamp, length int, bar protocol.Stamp) int

//go:noescape
func offsetsAVX512(codes *int32, row *protocol.Stamp, length int, base protocol.Stamp) bool
