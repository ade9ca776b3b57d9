package admit

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// maxSamples bounds a history.
const maxSamples = int(8 * time.Second / Interval)

type sample struct {
	at time.Duration
	// admitted counts what this operator has ever listed, done those of them that the
	// watermark has passed, and own those that its door let in. The feed's size would
	// not do, since it leaves out forgeries.
	admitted, done, own float64
	Load
}

// history is samples in the order of time. It is never empty when read.
type history []sample

func (h *history) add(latest sample) {
	if len(*h) == maxSamples {
		*h = slices.Delete(*h, 0, 1)
	}
	*h = append(*h, latest)
}

func (h history) last() sample { return h[len(h)-1] }

// asOf returns the last sample taken at or before a time, or else the first.
func (h history) asOf(at time.Duration) sample { return h[h.index(at)] }

func (h history) index(at time.Duration) int {
	return sort.Search(len(h)-1, func(i int) bool { return h[i+1].at > at })
}

func (h history) leastLag(since time.Duration) time.Duration {
	return slices.MinFunc(h[h.index(since):], func(a, b sample) int { return cmp.Compare(a.Lag, b.Lag) }).Lag
}

// admittedBy estimates how many had been admitted by a time.
func (h history) admittedBy(at time.Duration) float64 {
	i := h.index(at)
	if i == len(h)-1 || at <= h[i].at {
		return h[i].admitted
	}
	return h[i].admitted + (h[i+1].admitted-h[i].admitted)*float64(at-h[i].at)/float64(h[i+1].at-h[i].at)
}
