package admit

import (
	"math"
	"time"
)

const (
	// A score's bucket is the top of its float32 form: 16 buckets to each doubling.
	bucketShift = 23 - 4
	firstBucket = (127 - 10) << 4 // 2^-10
	buckets     = 25 << 4         // up to 2^15, which is over AccountLimit

	// scorePeriod is long enough to span the pulses of trading flow.
	scorePeriod = 400 * time.Millisecond
)

// histogram holds the rate at which recent transactions came with each score.
type histogram struct {
	last   time.Duration
	counts [buckets]uint32
	rates  [buckets]float64
	total  float64
}

func (h *histogram) add(score float32, count uint32) {
	h.counts[min(max(int(math.Float32bits(score)>>bucketShift)-firstBucket, 0), buckets-1)] += count
}

// roll folds the latest counts into the rates, and returns the total rate.
func (h *histogram) roll(now time.Duration) float64 {
	elapsed := now - h.last
	if elapsed <= 0 {
		return h.total
	}
	kept := decay(elapsed, scorePeriod)
	h.last, h.total = now, 0
	for i, count := range h.counts {
		h.rates[i] = h.rates[i]*kept + float64(count)/elapsed.Seconds()*(1-kept)
		h.total += h.rates[i]
	}
	h.counts = [buckets]uint32{}
	return h.total
}

// quantile returns the level that admits share of the total.
func (h *histogram) quantile(share float64) float32 {
	wanted := share * h.total
	for bucket, rate := range h.rates {
		if wanted < rate {
			return math.Float32frombits(uint32(firstBucket+bucket)<<bucketShift + uint32(wanted/rate*(1<<bucketShift)))
		}
		wanted -= rate
	}
	return AccountLimit
}
