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

	// window is the time over which the feed's rate is measured.
	window = time.Second
	// response is the time in which an excess of backlog is worked off.
	response = 1500 * time.Millisecond
	// memory is the time over which a measured capacity fades.
	memory = 10 * time.Second
	// stall is a silence that means lost agreement, not too much work.
	stall = 600 * time.Millisecond
	// patience is how long shedding may fail to shorten the lag before the lag
	// is put down to the network, and margin is the room then left above it.
	patience = 2 * time.Second
	margin   = 300 * time.Millisecond
	// minRate is a load that any operator can carry.
	minRate = 1000
	// maxSamples reaches back further than any lag at which there is admission.
	maxSamples = int(2 * MaxLag / Interval)
)

var unlimited = math.Inf(1)

type sample struct {
	at       time.Duration
	admitted uint64 // by this operator, ever
	Load
}

// governor turns the feed's rate and lag into a rate to admit. While the feed
// lags, its rate is the network's capacity; admitting that, corrected for the
// backlog, holds the lag steady. The backlog is what was admitted since the
// watermark. Unlike the lag, it responds to a change at once, so the loop does
// not oscillate. There is no running sum of errors to let operators drift apart.
type governor struct {
	samples  []sample      // the last maxSamples
	resumed  time.Duration // when the last stall ended
	moved    time.Duration // when the watermark last rose
	shedding bool
	rate     float64
	peak     float64       // the feed's best rate while shedding
	excused  time.Duration // what the network adds to TargetLag
	capacity float64
	doubt    sample // since when the feed has carried less than peak with the lag no shorter
}

// step returns the rate to admit.
func (g *governor) step(latest sample, offered float64) float64 {
	g.record(latest)
	earlier := g.since(max(latest.at-window, g.resumed))
	if elapsed := latest.at - earlier.at; elapsed >= window/2 && latest.at-g.moved < stall/2 {
		carried := float64(latest.Size-earlier.Size) / elapsed.Seconds()
		g.adjust(latest, carried, offered, latest.Lag > earlier.Lag)
	}
	switch {
	case latest.Lag > MaxLag:
		return 0
	case g.shedding:
		return g.rate
	}
	return unlimited
}

func (g *governor) record(latest sample) {
	if n := len(g.samples); n > 0 {
		last := g.samples[n-1]
		if latest.at-g.moved > stall || latest.Size < last.Size {
			g.resumed = latest.at
		}
		if latest.Size > last.Size || latest.Lag-last.Lag < (latest.at-last.at)/2 {
			g.moved = latest.at
		}
	}
	if len(g.samples) == maxSamples {
		g.samples = slices.Delete(g.samples, 0, 1)
	}
	g.samples = append(g.samples, latest)
}

// since returns the first sample taken at or after a time, or else the last.
func (g *governor) since(at time.Duration) sample {
	return g.samples[sort.Search(len(g.samples)-1, func(i int) bool { return g.samples[i].at >= at })]
}

func (g *governor) adjust(latest sample, carried, offered float64, rising bool) {
	g.excused = max(0, min(g.excused, latest.Lag+2*margin-TargetLag))
	target := TargetLag + g.excused
	late := latest.Lag > target
	if !g.shedding && (!late || !rising) {
		return
	}
	if !g.shedding {
		g.capacity, g.peak, g.doubt = 0, 0, latest
	}
	// The feed's rate dips whenever the backlog runs out, so capacity falls slowly.
	g.capacity = max(carried, g.capacity*decay(Interval, memory))
	g.peak = max(g.peak, carried)
	backlog := float64(latest.admitted - g.since(latest.at-latest.Lag).admitted)
	g.rate = max(g.capacity+(g.capacity*target.Seconds()-backlog)/response.Seconds(), minRate)
	g.shedding = late || g.rate < offered

	if latest.Lag < target+margin/2 || carried > g.peak*0.9 || latest.Lag < g.doubt.Lag-margin/2 {
		g.doubt = latest
	} else if latest.at-g.doubt.at > patience {
		g.excused, g.shedding = min(latest.Lag+margin, MaxLag-margin)-TargetLag, false
	}
}
