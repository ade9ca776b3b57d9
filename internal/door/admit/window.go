package admit

import (
	"cmp"
	"math"
	"time"

	"tidewater/internal/core/backlog"
)

// P is for the search.
type params struct {
	Target, Horizon, HopeTime, PaceTime, OpenTime, BestTime, Sure, PathCap, Grow, Shrink,
	PeakTime, First, Flat, Span, Ahead, Stood, DoorsPart, Near, FlatTime, Fell, Least, Leap, Full, Rise, MinQueue, MinStood, Hold, Outage, Queue, Young, Aging, After, Dead, Over float64
}

var P = params{Full: 2.19, Target: 0.26, Horizon: 1.4, HopeTime: 0.3, PaceTime: 3, OpenTime: 10, BestTime: 15, Sure: 0.85, PathCap: 0.95, Grow: 1, Shrink: 1.2,
	Least: 0.55, PeakTime: 15, First: 1.7, Flat: 0.15, Span: 0.8, Ahead: 0.6, Stood: 1, DoorsPart: 0.35, Near: 0.8, FlatTime: 2, Fell: 0.33, Leap: 0.15, Rise: 1.5, MinQueue: .28, MinStood: .2, Hold: 1.1, Outage: 1.8, Queue: .15, Young: .7, Aging: .5, After: .5, Dead: .05, Over: 2}

var Ranges = map[string][2]float64{"Full": {2.17, 2.2}, "Target": {.22, .35}, "Horizon": {.7, 2}, "BestTime": {5, 30}, "Sure": {.5, 1}, "PathCap": {.8, 1.3}, "MinQueue": {.25, .8}, "Hold": {.7, 1.5},
	"PeakTime": {4, 30}, "Stood": {.1, 3}, "PaceTime": {1, 8}, "Flat": {.1, .25}, "Span": {.5, 1.5}, "DoorsPart": {.05, 1}, "Near": {.05, 1}, "FlatTime": {1.5, 3}, "Grow": {.5, 4}, "First": {1.3, 2}, "Fell": {.25, .6}, "Least": {.3, .7}, "OpenTime": {2, 15}}

type window struct {
p *params
known, busy, limited, calm float64
	pace, best, hope        float64
	outflow, ahead          float64
	wait, path, peak, floor float64
	slack, stood, queued            float64
	limits                  bool
	loaded, idle            float64
	doors, doorWait         float64
	now                     float64
	looks                   []look
	flat                    struct{ wait, waiting, age float64 }
}

func (b *window) ago(span float64) look {
	return b.looks[max(len(b.looks)-1-int(span/Interval.Seconds()), 0)]
}

func (b *window) step(elapsed time.Duration, w backlog.State, in traffic) float64 {
	dt := elapsed.Seconds()
	P := cmp.Or(b.p, &P)
	b.now += dt
	b.looks = append(b.looks[max(len(b.looks)-int(3*time.Second/Interval), 0):], look{b.now, w})
	offered, age := max(in.offered, minRate), w.Wait.Seconds()
	final := (w.Final - b.looks[max(len(b.looks)-2, 0)].Final) / dt
	follow(&b.outflow, final, dt, 0.7)

	// the path
	if latest := max(w.Wait, w.Took).Seconds(); w.Took > 0 {
		b.wait = cmp.Or(b.wait, latest)
		follow(&b.wait, latest, dt, smoothing.Seconds())
	}
	if b.floor = cmp.Or(b.floor, b.wait); !b.limits {
		b.floor += drift * dt
	}
	follow(&b.ahead, b.ago(w.Took.Seconds()).Waiting, dt, smoothing.Seconds())
	ahead, took := b.ahead, min(b.wait, w.Took.Seconds())
	switch near := b.path + P.Target*P.Near; {
	case b.limits && took <= near:
	case b.limits && ahead < near*P.Sure*b.best:
		b.path = min(took, P.PathCap)
	default:
		b.path = b.floor
	}
	switch f := &b.flat; {
	case !b.limits || math.Abs(b.wait-f.wait) > P.Flat*f.wait || ahead > f.waiting:
		f.wait, f.waiting, f.age = b.wait, ahead, 0
	case f.age > P.FlatTime && ahead < (1-P.Fell)*f.waiting && b.wait < MaxLag.Seconds():
		b.floor, b.pace = b.wait, max(b.pace, f.waiting/f.wait)
	default:
		f.age += dt
	}
	b.floor = min(b.floor, b.wait, MaxLag.Seconds()+in.ticks)
	b.path = max(min(b.path, b.wait), b.floor)
	follow(&b.peak, b.path, dt, P.PeakTime)
	if then := b.ago(0.5); then.Wait <= MaxLag && then.Wait.Seconds() > age+P.Leap && !b.limits {
		b.peak = max(b.peak, then.Wait.Seconds())
	}

	// the doors
	switch {
	case in.doorWait <= doorTarget:
		b.doors = 0
	case b.limits:
		b.doors += dt
	case in.doorWait > 0.99*b.doorWait:
		b.doors += dt * min(in.doorWait*in.doorWait/doorTooLong/doorTooLong, 1.5)
	}
	b.doorWait = in.doorWait
	lateDoors := b.doors >= doorProof

	// the pace
	queue := age - b.path
	then := b.ago(P.Span)
	done := w.Final - then.Final - P.DoorsPart*max(then.Waiting-w.Waiting, 0)
	shown := done / max(b.now-then.at+max(then.Wait-w.Wait, 0).Seconds(), P.Span)
	if b.limited += dt; !b.limits {
		b.limited = 0
	}
	switch {
	case lateDoors:
		follow(&b.pace, min(b.pace, offered), dt, doorProof)
	case w.Stalled && (!b.limits || age > P.Outage):
	case !b.limits:
		follow(&b.pace, final, dt, P.OpenTime)
	case queue > P.Queue:
		follow(&b.pace, final, dt, min(P.Young+P.Aging*b.limited, P.PaceTime))
	}
	if !b.limits || queue <= P.Queue {
		b.pace = max(b.pace, shown)
	} else {
		follow(&b.pace, max(b.pace, shown), dt, P.Rise)
	}
	if w.Rate > minRate || b.loaded > 0 {
		b.loaded += dt
	}
	if b.loaded < P.First && !b.limits {
		b.pace = max(b.pace, offered)
	}
	b.pace = max(b.pace, minRate)
	follow(&b.best, shown, dt, P.BestTime)
	b.best = max(b.best, shown)

	switch {
	case b.limits:
		b.hope = 0
	case age < max(b.path+0.03, b.peak):
		b.hope, b.stood, b.queued = offered, 0, 0
if in.busy > 0 {
follow(&b.busy, in.busy, dt, 2)
b.known = min(b.known, b.known+(b.outflow*0.75/b.busy-b.known)*dt/2)+max(b.outflow*0.75/b.busy-b.known, 0)*dt/2
}
	case w.Stalled:
		b.stood = 0
	default:
		follow(&b.hope, w.Rate, dt, P.HopeTime)
		b.queued += dt
		if b.stood += dt; then.Wait > w.Wait {
			b.stood = 0
		}
	}

	full := max(P.Full+in.ticks, b.path+0.5+P.Target)
	pace := max(b.pace, b.hope)
	if b.queued < P.Hold {
		pace = max(pace, min(offered, b.known))
	}
	if !b.limits {
		if !lateDoors && (w.Waiting+max(offered-pace*(1+P.Dead), 0)*(P.Ahead+P.Stood*b.stood) <= pace*full || queue*max(w.Waiting/(pace*P.Over), 1) < P.MinQueue || b.queued*max(w.Waiting/(pace*P.Over), 1) < P.MinStood) && age <= full {
			return unlimited
		}
		if b.limits, b.idle, b.slack = true, 0, 0; lateDoors {
			b.pace = offered
		}
	}
	if queue < P.Target && b.doors == 0 {
		if b.calm += dt; b.calm > P.After {
			b.slack = min(b.slack+dt*P.Grow*min(1-queue/P.Target, 1), full-b.path-P.Target)
		}
	} else {
		b.calm = 0
		follow(&b.slack, 0, dt, P.Shrink)
	}
	if b.idle += dt; in.limited || b.doors > 0 || age > full {
		b.idle = 0
	}
	if b.idle > forgetTime {
		b.limits = false
		return unlimited
	}
	size := b.path + P.Target + b.slack
	room := size - w.Waiting/b.pace
	budget := b.pace * (1 + min(room, doorTooLong*max(2*(doorTarget/max(in.doorWait, 0)-1), -1))/P.Horizon)
	flow := min(b.outflow, b.pace)
	if age > full {
		return max(min(budget, P.Least*flow), minRate)
	}
	return max(budget, P.Least*flow, min(in.protected/usualShare, max(keptShare*flow, smallShare*came(w))), minRate)
}
