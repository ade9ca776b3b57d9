package sender

import (
	"slices"
	"sync/atomic"
	"time"

	"tidewater/protocol"
)

// Every clock is kept as its lead over the stopwatch, which nobody can set.

// MaxSkew is how wrong this machine's clock must be for an error to say so.
const MaxSkew = time.Second

const (
	// clockDoubt is how long the program must run, with no break over maxBreak,
	// before it believes that a node's clock has gone back.
	clockDoubt = 2 * time.Second
	maxBreak   = MaxSkew / 2
	// A node's clock loses at most one part in slewParts against the stopwatch.
	slewParts = 100
)

// stopwatch is the monotonic clock, set by the wall clock as the Sender began.
func (s *Sender) stopwatch(now time.Time) protocol.Stamp {
	return s.beganStamp + protocol.SpanOf(now.Sub(s.began))
}

// reading is what the client knows of one node's clock.
type reading struct {
	lead protocol.Stamp
	// sure means that it is from a ready node. One that is not ready may have just woken, with an old clock.
	sure bool
	// While the node's Heads seem old, the program has run from doubted until awake. Otherwise both are zero.
	doubted, awake time.Time
	// peak is the highest lead since a Head that was surely new. asked is when the client last sought such a Head.
	peak  protocol.Stamp
	asked time.Time
}

// hear records a Head. A Head can be late but never early, so a clock that
// seems to have gone back is not believed at once. The Head may have waited out
// a pause of this program, which would then sign calls that have expired.
func (l *link) hear(head *protocol.Head, now time.Time) {
	lead, r := head.Clock-l.sender.stopwatch(now), &l.clock
	next := reading{lead: lead, sure: true, peak: r.peak}
	switch {
	case !r.sure:
		next.sure, next.peak = head.Ready, lead
	case !head.Ready:
		next.lead = r.lead
	case lead >= r.lead-protocol.SpanOf(MaxSkew):
		next.lead = max(lead, r.lead-protocol.SpanOf(now.Sub(l.heard)/slewParts))
	case !r.doubt(now):
		next.lead, next.doubted, next.awake = r.lead, r.doubted, r.awake
	}
	if next.lead > next.peak || now.Sub(r.asked) < maxBreak {
		next.peak = next.lead
	}
	*r = next
	l.head, l.heard = *head, now
}

// doubt notes that the program is running. It reports whether it has run for long enough to have read every old Head.
func (r *reading) doubt(now time.Time) bool {
	if now.Sub(r.awake) > maxBreak {
		r.doubted = now
	}
	r.awake = now
	return now.Sub(r.doubted) >= clockDoubt
}

// settleDoubts asks for the Heads that will end doubts, and reports whether any doubt is open.
func (s *Sender) settleDoubts(now time.Time) (open bool) {
	for _, l := range s.links {
		if !s.Doubts(l.number) {
			continue
		}
		// After a silence no earlier Head is on its way, so a quick answer is new.
		r, silent := &l.clock, now.Sub(l.heard) >= clockDoubt
		if silent && r.asked.IsZero() {
			r.asked = now
		}
		if open = true; !r.doubted.IsZero() && r.doubt(now) || silent {
			l.probe(now)
		}
	}
	return open
}

// Doubts reports whether a node's clock seems to have gone back. Sweeps are then due, even with no call open.
// On a slow line every Head is late, so the client goes on asking until the line is quick again.
func (s *Sender) Doubts(node int) bool {
	r := &s.links[node].clock
	return s.links[node].up && (!r.doubted.IsZero() || r.peak-r.lead > protocol.SpanOf(maxBreak))
}

// clock is the time by which the client signs.
type clock struct {
	lead  atomic.Int64 // a Stamp
	given atomic.Bool  // by SetClock
	// The wall clock last jumped against the stopwatch at jumped. byStopwatch is
	// the lead if the stopwatch was right, and byWall if the wall clock was.
	jumped              time.Time
	byStopwatch, byWall protocol.Stamp
	// compared means that a node has given its time since. skew is how far the client was ahead of it.
	compared bool
	skew     time.Duration
}

// medianLead returns the median of the clocks that were heard since the last jump, and counts them.
func (s *Sender) medianLead(onlyReady bool) (protocol.Stamp, int) {
	var space [protocol.MaxOperators]protocol.Stamp
	leads := space[:0]
	for _, l := range s.links {
		if l.up && (l.head.Ready || !onlyReady) && !l.heard.Before(s.clock.jumped) {
			leads = append(leads, l.clock.lead)
		}
	}
	if len(leads) == 0 {
		return 0, 0
	}
	slices.Sort(leads)
	return leads[len(leads)/2], len(leads)
}

// timekeeper returns the relay whose clock is nearest to one of this machine's, or nil. Relays come with no bound on liars,
// so no median of theirs is safe. It goes by those that were heard since the last jump.
func (s *Sender) timekeeper() (keeper *link) {
	if !s.config.Relayed {
		return nil
	}
	c := &s.clock
	own := [2]protocol.Stamp{c.byWall, c.byStopwatch}
	if given := protocol.Stamp(c.lead.Load()); c.given.Load() {
		own = [2]protocol.Stamp{given, given}
	}
	off := func(l *link) time.Duration {
		return min((l.clock.lead - own[0]).Duration().Abs(), (l.clock.lead - own[1]).Duration().Abs())
	}
	for _, l := range s.links {
		if l.up && !l.heard.Before(c.jumped) && (keeper == nil || off(l) < off(keeper)) {
			keeper = l
		}
	}
	return keeper
}

// measureClock adopts the nodes' median clock, if it comes from at least 2f+1
// operators. A lying clock could otherwise lengthen the life of signed calls,
// which a relay could then send when it liked. So fewer nodes, or relays, only
// choose between this machine's two clocks.
func (s *Sender) measureClock() {
	c := &s.clock
	median, count := s.medianLead(true)
	if keeper := s.timekeeper(); keeper != nil {
		median, count = keeper.clock.lead, 1
	} else if count > 2*s.genesis.F() {
		c.byStopwatch, c.byWall = median, median
	} else {
		median, count = s.medianLead(false)
	}
	lead := c.byWall
	if count > 0 && (c.byStopwatch-median).Duration().Abs() < (lead-median).Duration().Abs() {
		lead = c.byStopwatch
	}
	if !c.given.Load() && (count > 0 || !c.compared) {
		c.lead.Store(int64(lead))
	}
	if count > 0 {
		c.compared, c.skew = true, (protocol.Stamp(c.lead.Load()) - median).Duration()
	}
}

// AskTheTime probes the nodes whose last Head came before since, and dials those that are down. It reports whether to wait for them.
func (s *Sender) AskTheTime(since, now time.Time) bool {
	old := 0
	for _, l := range s.links {
		if !l.up {
			l.hurry(now)
		} else if l.heard.Before(since) {
			l.probe(now)
			old++
		}
	}
	return old > s.genesis.F() || old == s.up.count() && (old > 0 || s.mayConnect(now))
}

// Jumped says that the wall clock has moved against the monotonic clock. Heads from before since no longer count.
func (s *Sender) Jumped(by time.Duration, since time.Time) {
	c := &s.clock
	c.jumped, c.compared, c.skew = since, false, 0
	c.byStopwatch, c.byWall = protocol.Stamp(c.lead.Load()), c.byWall+protocol.SpanOf(by)
	s.measureClock()
}

// SetClock gives the operators' time at now, in place of what the nodes say. It is safe for concurrent use.
func (s *Sender) SetClock(clock protocol.Stamp, now time.Time) {
	s.clock.given.Store(true)
	s.clock.lead.Store(int64(clock - s.stopwatch(now)))
}

// Clock returns the operators' time at now. It is safe for concurrent use.
func (s *Sender) Clock(now time.Time) protocol.Stamp {
	return s.stopwatch(now) + protocol.Stamp(s.clock.lead.Load())
}

// AboutTheClock reports whether a code is a verdict on an expiry.
func AboutTheClock(code protocol.Code) bool {
	return code == protocol.CodeExpired || code == protocol.CodeExpiryTooFar
}
