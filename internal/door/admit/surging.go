package admit

import (
	"slices"
	"time"
)

const (
	surgeBuckets = 1 << 11
	// A surge's rate is averaged over the later half of the overload, up to surgeSpan. It stays within a factor of surgeBand of the last second's.
	surgeSpan = 4 * response
	surgeBand = 1.7
)

// surge is an account that has a usual rate, and sends well over it. When all makers double, these few are most of the offer.
//
// Few of their frames are checked, so the rate of the last second is noisy, and differs between operators. This one is steady.
type surge struct {
	hash uint64
	rate float64
}

// surging holds the surges of one overload. One that finds no place only has more of its frames checked.
type surging struct {
	buckets     [surgeBuckets][ways]surge
	began, last time.Duration // of the overload, and of the last update
}

// surges is also true of a stranger whom the filter lets through, or a flood would seek one out.
func (f filter) surges(hash uint64, rate, usual float32) bool {
	return rate > max(usual, lightRate) && (usual > 0 || !f.absent() && f.has(hash))
}

// steady returns the rate to judge an account by, given that of the last second.
func (s *surging) steady(hash uint64, rate float32) float32 {
	bucket := s.buckets[hash%surgeBuckets][:]
	for i := range bucket {
		if bucket[i].hash == hash {
			return bucket[i].within(rate)
		}
	}
	if way := slices.Index(bucket, surge{}); way >= 0 {
		bucket[way] = surge{hash, float64(rate)}
	}
	return rate
}

func (s *surge) within(rate float32) float32 {
	return min(max(float32(s.rate), rate/surgeBand), rate*surgeBand)
}

// update moves the rates on, and drops the accounts that have calmed down. It returns a copy of a filter with their usual parts.
func (s *surging) update(now time.Duration, old filter, a *accounts) filter {
	f := slices.Clone(old)
	clear(f[hasherBytes:bitsFrom])
	var step float64
	followOver(&step, 1, now-s.last, min(max((now-s.began-response)/2, Interval), surgeSpan))
	s.last = now
	for i := range s.buckets {
		for way := range s.buckets[i] {
			one := &s.buckets[i][way]
			if one.hash == 0 {
				continue
			}
			a.refresh(one.hash)
			t := a.find(one.hash)
			rate, usual := t.offered*a.sending.perUnit, a.usual(t)
			if !old.surges(one.hash, rate, usual) {
				*one = surge{}
				continue
			}
			one.rate += (float64(rate) - one.rate) * step
			f.setPart(one.hash, way, min(usual/one.within(rate), 1))
		}
	}
	return f
}
