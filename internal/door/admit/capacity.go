package admit

import (
	"math"
	"time"

	"tidewater/internal/core/backlog"
)

// These times are in seconds.
const (
	// The capacity fades over half the time since it was guessed, and over at most longestFade.
	longestFade = 8
	// It may be the load that shuts the doors, and operators then have much to make up. So the capacity fades over outageFade
	// while they are shut.
	outageFade = 6
	// Doors do about doorsPart of a call's work before it is listed. So a backlog that shrinks becomes final faster than any load could.
	// A guess is too unsure to be spared that, until it has lasted for trustTime.
	doorsPart = 0.4
	trustTime = 4
	// A feed that catches up by itself in half a second will fall behind again. For about lumpTime, a backlog is then excused
	// for lumpTimes what it gained beyond smooth, up to longestLump.
	lumpTime    = 10
	lumpTimes   = 5.5
	smooth      = 0.08
	longestLump = 1
)

// estimate is what the feed has shown that the network carries.
//
// Its capacity rises at once to the best rate of a second, and falls only slowly, while a queue proves it too high.
// A stall proves nothing.
type estimate struct {
	capacity float64
	carried  float64 // the capacity before the limit, which fades as usual rates do
	mean     float64 // the final rate over about a second
	lumps    float64 // the seconds of backlog that come and go by themselves
	loaded   bool    // something has been final at over minRate

	now, guessed float64
	looks        []look // of the last 2 s
}

type look struct {
	at float64
	backlog.State
}

// guess starts again from a capacity.
func (e *estimate) guess(capacity float64) { e.capacity, e.guessed = capacity, e.now }

// add takes the latest look. Under a limit, a backlog that takes longer than proves to become final shows that the capacity is too high.
// One that has shut the doors brings it back to no more than the usual rate.
func (e *estimate) add(dt float64, w backlog.State, in traffic, limits bool, proves float64) {
	e.now += dt
	e.looks = append(e.looks[max(len(e.looks)-int(2*time.Second/Interval), 0):], look{e.now, w})
	e.mean, e.capacity = max(e.mean, minRate), max(e.capacity, minRate)
	follow(&e.lumps, 0, dt, lumpTime)
	age := e.now - e.guessed
	if !w.Stalled {
		follow(&e.mean, w.Rate, dt, 1)
	}
	switch fade := min((1+age)/2, longestFade); {
	case w.Wait > MaxLag:
		e.capacity = max(e.capacity*math.Exp(-dt/outageFade), min(w.Rate, in.usual))
	case w.Stalled:
	case !limits && !in.limited:
		follow(&e.capacity, min(max(e.mean, in.offered), e.capacity), dt, fade)
	case e.standing() >= e.mean*proves:
		follow(&e.capacity, min(e.mean, e.capacity), dt, fade)
	}
	if then := e.ago(time.Second / 2); then.Wait <= MaxLag {
		gained := min((then.Wait - w.Wait).Seconds(), (w.Final-then.Final)/e.capacity-(e.now-then.at))
		e.lumps = max(e.lumps, min(lumpTimes*(gained-smooth), longestLump))
	}
	// Entries that catch up show no more than the rate at which they came.
	then := e.ago(time.Second)
	done := w.Final - then.Final - doorsPart*min(age/trustTime, 1)*max(then.Waiting-w.Waiting, 0)
	e.capacity = max(e.capacity, done/max(e.now-then.at+max(then.Wait-w.Wait, 0).Seconds(), 1))
	if e.loaded = e.loaded || w.Rate > minRate; !e.loaded { // a first load is taken to fit
		e.capacity = max(e.capacity, in.offered)
	}
	if follow(&e.carried, e.capacity, dt, memory.Seconds()); !limits {
		e.carried = e.capacity
	}
}

func (e *estimate) ago(span time.Duration) look {
	return e.looks[max(len(e.looks)-1-int(span/Interval), 0)]
}

// standing returns the backlog without its lumps. What has stood through all the looks is no lump.
func (e *estimate) standing() float64 {
	latest := e.ago(0).Waiting
	least := latest
	for _, l := range e.looks {
		least = min(least, l.Waiting)
	}
	return max(least, latest-e.lumps*e.capacity)
}

// least returns the shortest that a time has been in the last second.
func (e *estimate) least(of func(look) time.Duration) float64 {
	least := of(e.ago(0))
	for span := Interval; span <= time.Second; span += Interval {
		least = min(least, of(e.ago(span)))
	}
	return least.Seconds()
}

func waitOf(l look) time.Duration { return l.Wait }
func tookOf(l look) time.Duration { return l.Took }

// follow moves a mean over a span of seconds towards its latest value.
func follow(mean *float64, to, dt, span float64) { *mean += (to - *mean) * stride(dt, span) }
