package check

import (
	"math/bits"
	"time"

	"tidewater/lab/report"
)

// precision is the bits kept of each time, so a bucket is at most 0.4% wide.
const precision = 9

// histogram counts times by the microsecond. The zero value is empty.
type histogram struct {
	buckets  []uint32
	finite   uint64
	infinite uint64
	longest  time.Duration
}

// add counts a time; one below zero counts as zero.
func (h *histogram) add(d time.Duration) {
	micros := uint64(max(d, 0) / time.Microsecond)
	shift := max(bits.Len64(micros)-precision, 0)
	bucket := shift<<(precision-1) + int(micros>>shift)
	h.reach(bucket + 1)
	h.buckets[bucket]++
	h.finite, h.longest = h.finite+1, max(h.longest, d)
}

func (h *histogram) reach(length int) {
	if length > len(h.buckets) {
		h.buckets = append(h.buckets, make([]uint32, length-len(h.buckets))...)
	}
}

func (h *histogram) merge(other *histogram) {
	h.reach(len(other.buckets))
	for i, count := range other.buckets {
		h.buckets[i] += count
	}
	h.finite, h.infinite, h.longest = h.finite+other.finite, h.infinite+other.infinite, max(h.longest, other.longest)
}

func (h *histogram) count() uint64 { return h.finite + h.infinite }

// percentile returns the top of the bucket in which that share of the times is reached.
func (h *histogram) percentile(percent uint64) report.Millis {
	rank := (h.count()*percent + 99) / 100
	if rank > h.finite {
		return report.Infinite
	}
	var seen uint64
	for bucket, count := range h.buckets {
		if seen += uint64(count); seen >= rank {
			shift := max(bucket>>(precision-1)-1, 0)
			top := (bucket-shift<<(precision-1)+1)<<shift - 1
			return report.MillisOf(min(time.Duration(top)*time.Microsecond, h.longest))
		}
	}
	return 0
}

func (h *histogram) spread() report.Spread {
	return report.Spread{P50: h.percentile(50), P99: h.percentile(99), Max: h.percentile(100)}
}
