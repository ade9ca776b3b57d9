package admit

import (
	"math"
	"slices"
	"sort"
	"time"
)

const (
	// TargetLag is the lag that shedding holds: above any healthy network's, so
	// that the pipeline never runs dry.
	TargetLag = time.Second
	// MaxLag is the lag past which nothing is admitted.
	MaxLag = 2 * time.Second

	// window is the least time over which the feed's rate is measured.
	window = time.Second
	// response is the time in which an excess of backlog is worked off.
	response = 1500 * time.Millisecond
	// memory is the time over which a capacity fades while the feed is late.
	memory = 10 * time.Second
	// stall is a silence that may mean lost agreement rather than too much work.
	stall = 500 * time.Millisecond
	// surge is how far the offer must exceed the known capacity to explain a stall.
	surge = 1.25
	// patience is how long shedding may be needless before it ends, or useless
	// before the lag is put down to the network. margin is the room then left.
	patience = 2 * time.Second
	margin   = 300 * time.Millisecond
	// minRate is a load that any operator can carry.
	minRate = 1000
	// maxSamples bounds the history.
	maxSamples = int(8 * time.Second / Interval)
)

var unlimited = math.Inf(1)

type sample struct {
	at       time.Duration
	admitted uint64 // by this operator, ever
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

// asOf returns the last sample taken at or before a time, or else the first.
func (h history) asOf(at time.Duration) sample {
	return h[sort.Search(len(h)-1, func(i int) bool { return h[i+1].at > at })]
}

// governor turns the feed's rate and lag into a rate to admit. While the feed
// lags, its rate is the network's capacity; admitting that, corrected for the
// backlog, holds the lag steady. The backlog is what was admitted since the
// watermark. Unlike the lag, it responds to a change at once, so the loop does
// not oscillate. There is no running sum of errors to let operators drift apart.
type governor struct {
	samples history
	moves   history       // the samples at which the feed had moved
	resumed time.Duration // when it last moved after a stall

	carried  float64 // the feed's latest rate
	capacity float64 // the rate that it has shown it can carry
	peak     float64 // the best that it has carried while shedding

	shedding bool
	needed   time.Duration // when shedding was last needed
	shortest time.Duration // the least lag since it began
	doubt    sample        // since when the feed has carried less than peak with the lag no shorter
	excused  time.Duration // what the network adds to TargetLag
}

// step returns the rate to admit.
func (g *governor) step(latest sample, offered float64) float64 {
	g.excused = max(0, min(g.excused, latest.Lag+2*margin-TargetLag))
	target := TargetLag + g.excused
	late := latest.Lag > target
	g.measure(latest, late)
	slipping := g.steady(latest) && latest.Lag > g.samples.asOf(latest.at-window).Lag
	surging := g.capacity >= minRate && offered > surge*g.capacity
	if !g.shedding && late && (slipping || surging) {
		g.shedding, g.peak, g.doubt, g.shortest = true, 0, latest, latest.Lag
	}
	rate := unlimited
	if g.shedding {
		backlog := float64(latest.admitted - g.samples.asOf(latest.at-latest.Lag).admitted)
		rate = max(g.capacity+(g.capacity*target.Seconds()-backlog)/response.Seconds(), minRate)
		// A lag that stays short shows that no queue forms at this rate, and so that
		// the capacity was underestimated.
		g.shortest = min(g.shortest, latest.Lag)
		if late || rate < offered && latest.Lag > min(target, g.shortest+margin)-margin/2 {
			g.needed = latest.at
		}
		g.shedding = latest.at-g.needed < patience
		g.review(latest, target)
	}
	if latest.Lag > MaxLag {
		return 0
	}
	return rate
}

// measure updates the feed's rate and the capacity.
func (g *governor) measure(latest sample, late bool) {
	g.samples.add(latest)
	if len(g.moves) == 0 {
		g.moves.add(latest)
		return
	}
	last := g.moves[len(g.moves)-1]
	silence := latest.at - last.at
	if watermarkRise := silence - (latest.Lag - last.Lag); latest.Size <= last.Size && watermarkRise < Interval/2 {
		return
	}
	if silence > stall {
		g.resumed = latest.at
	}
	// A saturated feed moves in lumps, up to a whole lag apart. Its rate is taken
	// from one move to another, and over at least that long.
	span := window
	for _, s := range g.samples[len(g.samples)/2:] {
		span = max(span, s.Lag)
	}
	earlier := g.moves.asOf(latest.at - span)
	g.moves.add(latest)
	g.carried = float64(max(latest.Size, earlier.Size)-earlier.Size) / max(latest.at-earlier.at, window).Seconds()
	// A feed that is not late may be able to carry more, and a stall proves little.
	if late || last.Lag+silence > MaxLag {
		g.capacity *= decay(min(silence, stall), memory)
	}
	g.capacity = max(g.capacity, g.carried)
}

// steady reports whether the feed has kept moving for a window.
func (g *governor) steady(latest sample) bool {
	return latest.at-g.moves[len(g.moves)-1].at < stall/2 && latest.at-g.resumed > window
}

// review ends shedding that lowers the feed's rate but not its lag.
func (g *governor) review(latest sample, target time.Duration) {
	g.peak = max(g.peak, g.carried)
	if !g.steady(latest) || latest.Lag < target+margin/2 || g.carried > g.peak*0.9 || latest.Lag < g.doubt.Lag-margin/2 {
		g.doubt = latest
	} else if latest.at-g.doubt.at > patience {
		g.excused, g.shedding = min(latest.Lag+margin, MaxLag-margin)-TargetLag, false
	}
}
