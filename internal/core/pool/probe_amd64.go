package pool

import "golang.org/x/sys/cpu"

var hasProbe = cpu.X86.HasAVX2 && cpu.X86.HasBMI1

// probeAVX2 reads slots while the writer stores them. It reads the one that it picks as a whole, and its result is only a guess.
//
//go:noescape
func probeAVX2(buckets *bucket, aims *aim, cells *uint32, count int)

// probe sets cells[i] to the cell in the slot that aims[i] means, or to one that is empty.
func (bs buckets) probe(aims []aim, cells []uint32) {
	if !hasProbe || len(aims) == 0 {
		bs.probePortable(aims, cells)
		return
	}
	probeAVX2(&bs[0], &aims[0], &cells[:len(aims)][0], len(aims))
}
