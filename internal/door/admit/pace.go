package admit

import (
	"time"

	"tidewater/internal/core/backlog"
)

// These times are in seconds.
const (
	// The final rate is measured over span, and the flow over flowTime.
	span, flowTime = 1.2, 1.3
	// The best rate fades over bestTime, and so does the pace while nothing queues.
	bestTime = 7.1
	// While a narrow window has a queue, the pace is the mean final rate. That spans youngTime, and a part aging of
	// the time since the window narrowed, up to paceTime.
	youngTime, aging, paceTime = 0.15, 0.37, 3.8
	// A stall counts in that mean once it has ended, unless it has lasted for longestLump.
	longestLump = 1.4
	// A network's first load is taken to fit, once it has been offered for firstTime.
	firstTime = 1.7
	// The processors' use is averaged over busyTime. An operator is full at about fullShare of them.
	busyTime, fullShare = 2.0, 0.75
)

// pace is what the network is taken to carry. All its rates are in weight a second.
type pace struct {
	// rate is at least what has lately become final with no queue. With one, it comes to what does become final.
	rate float64
	best float64
	// flow is the final rate of about the last second, and unstalled the same without stalls.
	flow, unstalled float64
	// With no queue, so much work has been listed, and has taken so great a share of this operator's processors.
	work, busy float64
	stalled    float64 // the seconds of the present stall
	loaded     float64 // the seconds since something was first final at over minRate
}

// observe takes the latest look. narrowed is window's.
func (p *pace) observe(dt float64, l looks, offered, busy, narrowed float64, queue bool) {
	now, last, then, narrow := l.ago(0), l.ago(Interval.Seconds()), l.ago(span), narrowed > 0
	final := (now.Final - last.Final) / dt
	// Entries that catch up show no more than the rate at which they came.
	shown := (now.Final - then.Final) / max(now.at-then.at+max(then.Wait-now.Wait, 0).Seconds(), span)
	follow(&p.flow, final, dt, flowTime)
	follow(&p.best, shown, dt, bestTime)
	p.best = max(p.best, shown)
	if !now.Stalled {
		follow(&p.unstalled, max(now.Rate, minRate), dt, 1)
	}
	switch {
	case now.Stalled:
	case !narrow && !queue:
		follow(&p.rate, final, dt, bestTime)
		follow(&p.work, final+(now.Waiting-last.Waiting)/dt, dt, busyTime)
		follow(&p.busy, busy, dt, busyTime)
	case narrow && queue:
		if took := dt + p.stalled; took < longestLump {
			follow(&p.rate, final*dt/took, took, min(youngTime+aging*narrowed, paceTime))
		}
	}
	if p.stalled += dt; !now.Stalled {
		p.stalled = 0
	}
	if !narrow || !queue {
		p.rate = max(p.rate, shown)
	}
	if now.Rate > minRate || p.loaded > 0 {
		p.loaded += dt
	}
	if p.loaded < firstTime && !narrow {
		p.rate = max(p.rate, offered)
	}
	p.rate = max(p.rate, minRate)
}

// known returns the rate that would fill this operator's processors, or zero if their use is not known. The final rate
// says nothing of that before a step. It is too high where hosts are shared, and says nothing of other machines.
func (p *pace) known() float64 {
	if p.busy == 0 {
		return 0
	}
	return fullShare * p.work / p.busy
}

// looks are those at the backlog of the last seconds, with the latest last.
type looks []look

type look struct {
	at float64
	backlog.State
}

func (l *looks) add(dt float64, s backlog.State) {
	const kept = int(3 * time.Second / Interval)
	*l = append((*l)[max(len(*l)-kept, 0):], look{l.ago(0).at + dt, s})
}

// ago returns the one of so many seconds before the latest, or the oldest.
func (l looks) ago(seconds float64) look {
	if len(l) == 0 {
		return look{}
	}
	return l[max(len(l)-1-int(seconds/Interval.Seconds()), 0)]
}

// follow moves a mean over so many seconds towards its latest value.
func follow(mean *float64, to, dt, seconds float64) { *mean += (to - *mean) * stride(dt, seconds) }
