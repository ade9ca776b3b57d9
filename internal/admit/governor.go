package admit

import (
	"math"
	"slices"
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
	// response is the time in which an error in the lag is worked off. A change in
	// admission shows only one lag later, so a quicker response would oscillate.
	response = 2500 * time.Millisecond
	// stall is a silence that means lost agreement, not too much work.
	stall = 600 * time.Millisecond
	// patience is how long deep shedding may fail to shorten the lag before the lag
	// is put down to the network, and margin is the room then left above it.
	patience = 2 * time.Second
	margin   = 300 * time.Millisecond
	// minRate is a load that any operator can carry.
	minRate = 1000
	// maxSamples bounds the history if Observe is called too often.
	maxSamples = 256
)

var unlimited = math.Inf(1)

type sample struct {
	at time.Duration
	Load
}

// governor turns the feed's rate and lag into a rate to admit. While the feed
// lags, its rate is the network's capacity; admitting that, corrected for the
// lag, holds the lag steady. It keeps no running sum of errors, which would let
// operators drift apart.
type governor struct {
	samples  []sample      // the last window, since the last stall
	moved    time.Duration // when the watermark last rose
	shedding bool
	rate     float64
	peak     float64       // the feed's best rate while shedding
	excused  time.Duration // what the network adds to TargetLag
	deep     sample        // since when the rate has been well under peak with the lag no shorter
}

// step returns the rate to admit.
func (g *governor) step(now time.Duration, load Load, offered float64) float64 {
	latest := sample{now, load}
	g.record(latest)
	if oldest := g.samples[0]; now-oldest.at >= window/2 && now-g.moved < stall/2 {
		carried := float64(load.Size-oldest.Size) / (now - oldest.at).Seconds()
		g.adjust(latest, carried, offered, load.Lag > oldest.Lag)
	}
	switch {
	case load.Lag > MaxLag:
		return 0
	case g.shedding:
		return g.rate
	}
	return unlimited
}

func (g *governor) record(latest sample) {
	if n := len(g.samples); n > 0 {
		last := g.samples[n-1]
		if latest.Size > last.Size || latest.Lag-last.Lag < (latest.at-last.at)/2 {
			g.moved = latest.at
		}
		if latest.at-g.moved > stall || latest.Size < last.Size {
			g.samples = g.samples[:0]
		}
	}
	g.samples = append(g.samples, latest)
	for len(g.samples) > maxSamples || len(g.samples) > 1 && latest.at-g.samples[1].at >= window {
		g.samples = slices.Delete(g.samples, 0, 1)
	}
}

func (g *governor) adjust(latest sample, carried, offered float64, rising bool) {
	g.excused = max(0, min(g.excused, latest.Lag+2*margin-TargetLag))
	excess := latest.Lag - TargetLag - g.excused
	if !g.shedding && (excess <= 0 || !rising) {
		return
	}
	if !g.shedding {
		g.peak, g.deep = 0, latest
	}
	g.peak = max(g.peak, carried)
	g.rate = max(carried*(1-excess.Seconds()/response.Seconds()), minRate)
	g.shedding = excess > 0 || g.rate < offered

	if g.rate > g.peak*3/4 || latest.Lag < g.deep.Lag-margin/2 {
		g.deep = latest
	} else if excess > 0 && latest.at-g.deep.at > patience {
		g.excused, g.shedding = latest.Lag+margin-TargetLag, false
	}
}
