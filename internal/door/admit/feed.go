package admit

import (
	"slices"
	"sort"
	"time"
)

// recall is how far back the feed is remembered.
const recall = 6 * time.Second

type sample struct {
	at, lag time.Duration
	// listed is the weight that this node has ever taken, and done the part of it
	// that the watermark has passed.
	listed, done float64
	// ordered is the weight that the feed has held. The watermark runs a little ahead of it.
	ordered float64
	// queue is the recent mean of the queueing delay in seconds, and carried the feed's rate.
	queue, carried float64
	// passed is the rate of done. It counts what was admitted and still waits on its stream, or was refused there.
	passed float64
}

// backlog responds at once to a change in what is admitted, as the lag does not.
func (s sample) backlog() float64 { return s.listed - s.done }

// carriedSince returns the feed's mean rate since an earlier sample.
func (s sample) carriedSince(earlier sample) float64 {
	return (s.ordered - earlier.ordered) / max(s.at-earlier.at, Interval).Seconds()
}

// feed follows how much of what was listed has become final.
type feed struct {
	samples history
	moves   history // the samples at which the watermark had moved
	// stalled is when it last stood still with no work here to explain that, or first moved after.
	stalled time.Duration
}

func newFeed(now time.Duration) feed {
	first := sample{at: now - Interval}
	return feed{samples: history{first}, moves: history{first}, stalled: now - recall}
}

// add completes a sample, with the feed's rate over at least a span. It also
// returns the rate at which that was listed.
func (f *feed) add(latest sample, span, queueing time.Duration) (_ sample, listing float64) {
	f.samples.add(latest)
	last := f.moves.last()
	latest.done = max(f.samples.listedBy(latest.at-latest.lag), last.done)
	if latest.at-latest.lag > last.at-last.lag+Interval/2 {
		if f.stalled > last.at {
			f.stalled = latest.at
		}
		last = latest
		f.moves.add(latest)
	} else if latest.at-last.at > response/2+queueing {
		f.stalled = latest.at
	}
	// A saturated feed moves in lumps, so its rate is taken from one move to another.
	earlier := f.moves.asOf(last.at - span)
	span = max(last.at-earlier.at, span)
	latest.carried = (last.ordered - earlier.ordered) / span.Seconds()
	latest.passed = (last.done - earlier.done) / span.Seconds()
	f.samples[len(f.samples)-1] = latest
	return latest, (last.done - earlier.done) / max(span+earlier.lag-last.lag, Interval).Seconds()
}

// history is samples in the order of time. It is never empty when read.
type history []sample

func (h *history) add(latest sample) {
	if len(*h) == int(recall/Interval) {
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

// listedBy estimates what had been listed by a time.
func (h history) listedBy(at time.Duration) float64 {
	i := h.index(at)
	if i == len(h)-1 || at <= h[i].at {
		return h[i].listed
	}
	return h[i].listed + (h[i+1].listed-h[i].listed)*float64(at-h[i].at)/float64(h[i+1].at-h[i].at)
}
