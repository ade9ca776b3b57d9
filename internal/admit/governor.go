package admit

import (
	"math"
	"time"
)

const (
	// calmLag is the lag up to which shedding never starts.
	calmLag = time.Second
	// MaxLag is the lag past which nothing is admitted.
	MaxLag = 2 * time.Second
	// targetWait is the queueing that shedding holds: enough that the node is never idle.
	targetWait = 150 * time.Millisecond
	// A lag that is detour above the least, or over longestLag, counts as queueing in
	// a place that this node cannot see.
	detour     = 500 * time.Millisecond
	longestLag = 1350 * time.Millisecond
	// smoothing is the time over which queueing is averaged.
	smoothing = 200 * time.Millisecond

	// window is the least time over which the feed's rate is measured.
	window = time.Second
	// response is the time in which an excess of backlog is worked off.
	response = time.Second
	// The known capacity follows the feed's rate over tracking while work queues,
	// and fades over memory while the feed is past MaxLag.
	tracking = 1500 * time.Millisecond
	memory   = 10 * time.Second
	// stall is a silence that may mean lost agreement rather than too much work.
	stall = 500 * time.Millisecond
	// surge is how far the offer must exceed the known capacity to explain a stall, or to be advised against in a reopening.
	surge = 1.25
	// doubling is how long a node must have had room to try twice the known capacity.
	doubling = 600 * time.Millisecond
	// Past easyShare of its processors, a node tries at most nudge times the known capacity.
	easyShare = 0.67
	nudge     = 1.15
	// patience is how long shedding may be needless before it ends, or useless
	// before the wait is put down to something other than load.
	patience = 1500 * time.Millisecond
	// leastShare of the capacity stays open while a backlog is worked off, for the light accounts.
	leastShare = 0.5
	// The backlog is kept under roomShare of the room, and approaches that over braking.
	roomShare = 0.9
	braking   = 400 * time.Millisecond
	// For reopening after the door was shut, the room is firstShare of itself and what the feed has carried since.
	reopening  = 5 * time.Second
	firstShare = 0.25
	// minRate is a load that any operator can carry.
	minRate = 1000
)

var unlimited = math.Inf(1)

// governor turns the feed's rate and the node's queueing into a rate to admit.
//
// The lag alone cannot tell a backlog from a long way round, but queueing can.
// While work queues, the feed's rate is the capacity; admitting that, corrected
// for the backlog, holds the queues steady. The backlog is what was admitted since
// the watermark. Unlike the queues it responds to a change at once, so the loop
// does not oscillate. While nothing queues, the feed's rate proves nothing, and
// the governor tries more, ever faster.
type governor struct {
	samples history
	moves   history       // the samples at which the feed had moved
	resumed time.Duration // when it last moved after a stall
	strain  Strain        // the recent mean
	least   time.Duration // the least lag since a while before shedding began
	base    time.Duration // the recent mean of the lag that load does not cause

	taking   float64 // the rate admitted lately
	relaying float64 // the part of it that did not come through the door
	carried  float64 // the feed's latest rate
	capacity float64 // the rate that it has shown it can carry
	peak     float64 // the best that it has carried while shedding

	aim    float64       // the rate to advise
	trying time.Duration // how long the known capacity has been taken without the queues growing
	tried  time.Duration // the least wait meanwhile

	shedding bool
	room     time.Duration // how long the feed has moved with the queues short
	shut     time.Duration // when nothing was last admitted
	doneThen float64       // what the watermark had passed by then
	roomy    time.Duration // when the lane's room last held nothing back
	needed   time.Duration // when shedding was last needed
	doubt    sample        // since when the feed has carried less than peak with the lag no shorter
	excused  time.Duration // the wait that shedding did not shorten
}

// step returns the rate to admit. While advised, clients may have more than they offer.
func (g *governor) step(latest sample, offered float64, advised bool) float64 {
	var elapsed time.Duration
	if len(g.samples) > 0 && latest.at > g.samples.last().at {
		elapsed = latest.at - g.samples.last().at
		taken, own := latest.admitted-g.samples.last().admitted, latest.own-g.samples.last().own
		g.taking += (taken/elapsed.Seconds() - g.taking) * (1 - decay(elapsed, smoothing))
		g.relaying += ((taken-own)/elapsed.Seconds() - g.relaying) * (1 - decay(elapsed, window))
	}
	g.samples.add(latest)
	latest.done = g.samples.admittedBy(latest.at - latest.Lag)
	wait := g.wait(latest, elapsed)
	g.measure(latest, g.shedding && wait > targetWait)
	backlog := latest.admitted - latest.done
	// The narrow room of a reopening is no sign of overload, unless the offer surges too.
	room := float64(latest.Room)
	if offered > surge*g.capacity {
		room = g.openRoom(latest)
	}
	if g.fits(room, backlog) > offered && !advised {
		g.roomy = latest.at
	}
	// By then the feed has shown the rate that it can carry.
	cramped := latest.at-g.roomy > g.base+window && g.steady(latest)
	if !g.shedding && (cramped || wait > targetWait && g.losing(latest, offered)) {
		g.shedding, g.peak, g.doubt = true, 0, latest
	}
	rate := unlimited
	if g.shedding {
		// Short queues say little until the known capacity has been put to the test.
		if wait > targetWait*2/3 || latest.Lag > min(g.plausible(), g.samples.leastLag(latest.at-window)+2*targetWait) {
			g.room = 0
		} else if g.moving(latest) && backlog > 0.8*g.capacity*latest.Lag.Seconds() {
			g.room += elapsed
		}
		trial := g.trial()
		toward := func(lag time.Duration) float64 { return trial + (trial*lag.Seconds()-backlog)/response.Seconds() }
		rate = max(toward(g.base+targetWait), min(toward(longestLag+targetWait), trial*leastShare), minRate)
		if rate < offered || wait > targetWait || advised {
			g.needed = latest.at
		}
		g.shedding = latest.at-g.needed < patience
		g.review(latest, wait)
	} else {
		g.room = 0
	}
	if g.shedding || g.roomy < latest.at {
		g.aim = g.direct(g.steadyRate(wait, elapsed))
	} else {
		g.aim, g.trying = unlimited, 0
	}
	if latest.Lag > MaxLag {
		g.shut, g.doneThen, g.aim = latest.at, latest.done, 0
		return 0
	}
	return g.direct(min(rate, g.fits(g.openRoom(latest), backlog)))
}

// direct returns what relays leave of a rate.
func (g *governor) direct(rate float64) float64 { return max(rate-max(g.relaying, 0), rate*leastShare) }

// fits returns the rate that keeps the backlog within the lane's room. Lanes run out
// of that at different moments, and would then admit different frames.
func (g *governor) fits(room, backlog float64) float64 {
	if room == 0 {
		return unlimited
	}
	return max(g.capacity+(roomShare*room-backlog)/braking.Seconds(), minRate)
}

// openRoom returns how much of the lane's room the door may fill.
func (g *governor) openRoom(latest sample) float64 {
	room := float64(latest.Room)
	// Clients have saved up retries, and a node that has just started is slow. A whole
	// room of them, admitted before the feed shows its pace, could take over 5 s to order.
	if g.shut > 0 && latest.at-g.shut < reopening {
		return min(room, firstShare*room+max(latest.done-g.doneThen, 0))
	}
	return room
}

// trial returns the capacity to count on: more than is known while there is room,
// but quickly only while the processors have plenty to spare.
func (g *governor) trial() float64 {
	hope := max(g.capacity, minRate) * (1 + growth(g.room, doubling) + growth(g.trying, steadyDoubling))
	return min(hope, max(g.capacity*nudge, g.taking*easyShare/max(g.strain.Busy, 0.01)))
}

// growth is how much more to try after a time without harm: little at first, and then ever more.
func growth(elapsed, doubling time.Duration) float64 {
	return math.Pow(elapsed.Seconds()/doubling.Seconds(), 3)
}

// wait returns the part of the lag that less load would take away.
func (g *governor) wait(latest sample, elapsed time.Duration) time.Duration {
	lag, weight := min(latest.Lag, MaxLag), 1-decay(elapsed, smoothing)
	g.strain.Queueing += time.Duration(float64(min(latest.Queueing, lag)-g.strain.Queueing) * weight)
	g.strain.Busy += (latest.Busy - g.strain.Busy) * weight
	if g.least = min(g.least, lag); !g.shedding {
		g.least = g.samples.leastLag(0)
	}
	wait := max(g.strain.Queueing, lag-g.plausible(), 0)
	g.excused = min(g.excused, wait+targetWait/2)
	base := max(min(lag-latest.Queueing, g.plausible()), 0) + g.excused
	g.base += time.Duration(float64(base-g.base) * (1 - decay(elapsed, window)))
	return max(wait-g.excused, 0)
}

// plausible returns the longest lag that the network alone is thought to explain.
func (g *governor) plausible() time.Duration { return min(max(g.least+detour, calmLag), longestLag) }

// losing reports whether more is offered than the network carries. A stall is no
// sign of that while this node is idle, nor is its backlog while that shrinks.
func (g *governor) losing(latest sample, offered float64) bool {
	if latest.Lag <= max(calmLag, g.samples.asOf(latest.at-window).Lag) || latest.Lag > MaxLag {
		return false
	}
	return g.steady(latest) || g.strain.Queueing > targetWait && g.capacity >= minRate && offered > surge*g.capacity
}

// measure updates the feed's rate and the capacity.
func (g *governor) measure(latest sample, full bool) {
	if len(g.moves) == 0 {
		g.moves.add(latest)
		return
	}
	last := g.moves.last()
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
		if g.room == 0 {
			span = max(span, s.Lag)
		}
	}
	earlier := g.moves.asOf(latest.at - span)
	g.moves.add(latest)
	g.carried = max(latest.done-earlier.done, 0) / max(latest.at-earlier.at, window).Seconds()
	switch {
	case full && earlier.at > g.shut+g.base: // but not in the gap that a shut door leaves
		g.capacity += (g.carried - g.capacity) * (1 - decay(silence, tracking))
	case last.Lag+silence > MaxLag: // a stall proves little
		g.capacity = max(g.capacity*decay(min(silence, stall), memory), g.carried)
	default: // a node with room may be able to carry more
		g.capacity = max(g.capacity, g.carried)
	}
}

func (g *governor) moving(latest sample) bool { return latest.at-g.moves.last().at < stall/2 }

// steady reports whether the feed has kept moving for a window.
func (g *governor) steady(latest sample) bool {
	return g.moving(latest) && latest.at-g.resumed > window
}

// review ends shedding that lowers the feed's rate but not its lag, as when a
// disk or a link is slow whatever the load.
func (g *governor) review(latest sample, wait time.Duration) {
	g.peak = max(g.peak, g.carried)
	if !g.steady(latest) || wait < targetWait || g.carried > g.peak*0.8 || (latest.Lag-g.doubt.Lag).Abs() > targetWait/2 {
		g.doubt = latest
	} else if latest.at-g.doubt.at > patience {
		g.excused, g.shedding, g.roomy = g.excused+wait, false, latest.at
	}
}
