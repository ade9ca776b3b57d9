package sender

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater/protocol"
)

// DefaultLifetime is how long a bundle lives unless its Chain says otherwise.
const DefaultLifetime = 2 * time.Second

var (
	errNoWay  = NotSent(errors.New("no node can be reached"))
	errNoTime = NotSent(errors.New("no node has confirmed this machine's clock, which has jumped"))
	errBehind = NotSent(protocol.Errorf(protocol.CodeBusy, "earlier calls of the stream are refused or overdue, and new ones would expire behind them"))
)

// Chain is bundles that each come after the one before. The zero value is ready for use, with one Sender.
type Chain struct {
	// Lifetime is how long operators may still admit a bundle, counted from when
	// it should reach them.
	Lifetime time.Duration

	after protocol.ID // the last bundle, unless that is known to be decided
	// The bundles from first to last are not known to be decided.
	first, last *Flight
	broken      bool      // one has died, and those may follow it
	holes       []*Flight // those that were refused, and may not be filled
	dead        *Flight   // the last that was left behind, until it is known to be decided
	asked       time.Time // when Admit last was
	disabled    time.Time // until when operators are taken to refuse all bundles
	// gates has, by node, the last call that was sent behind a bundle which that node turned away. It is nil until the first.
	gates []uint64
}

// lifetime keeps the default clear of the cap: a node whose clock trails, as a follower's does, refuses an expiry there.
func (s *Sender) lifetime(c *Chain) time.Duration {
	params := s.genesis.Params
	return min(cmp.Or(c.Lifetime, min(DefaultLifetime, params.UsualLifetime())), params.MaxExpiry.Duration())
}

// Admit says whether calls may be sent on a chain: all of them, or with ErrNotSent none. Ask it about
// each group that must not be parted. What it admits must go to PrepareBundle and Link soon.
func (s *Sender) Admit(c *Chain, calls []protocol.UnsignedCall, now time.Time) error {
	if err := s.maySign(c, calls, now); err != nil {
		return err
	}
	c.asked = now
	s.leaveBehind(c, now)
	switch {
	case s.holed(c) && c.holes[0].bundle.refusal.OfPasses():
		return NotSent(c.holes[0].bundle.refusal.Err())
	case s.stuck(c, now):
		return errBehind
	case s.wouldGoStale(s.lifetime(c)):
		return ErrNotSent
	case !s.restraint.allowsCalls(calls, false, now):
		return s.whyHeldBack()
	}
	return nil
}

// stuck reports whether a new bundle would only wait behind earlier ones of its chain.
func (s *Sender) stuck(c *Chain, now time.Time) bool {
	return s.holed(c) || c.first != nil && (c.dead != nil || s.overdue(c, s.lifetime(c), now.Sub(c.first.created)))
}

// leaveBehind stops waiting for a chain's bundles once the agreed time has passed them all, since their proofs may take much longer.
//
// The next bundle still names the last. If that is dead, operators hold the next until their horizon has passed it, which
// may be seconds. So only one goes, and the rest wait for an outcome of either.
func (s *Sender) leaveBehind(c *Chain, now time.Time) {
	if c.last == nil || c.last.lastExpiry >= s.view.time {
		return
	}
	if s.stuck(c, now) {
		c.dead = c.last
	}
	c.first, c.last, c.holes, c.broken = nil, nil, nil, false
}

// overdue reports whether a chain waits for a bundle that is not listed: it has died, or the agreed
// time has passed it by more than any cycle explains, or has stood still for longer than operators admit anything.
func (s *Sender) overdue(c *Chain, life, waited time.Duration) bool {
	passed := s.view.time - s.view.reach - s.stopwatch(c.first.awaited)
	return c.broken || passed > max(protocol.SpanOf(life/3), 3*s.genesis.Latest().Params.Deadline) || waited > life+protocol.MaxLag.Duration()
}

// AdmitUrgent is Admit for calls that are to go Alone. They pass the allowance and a chain that is behind.
func (s *Sender) AdmitUrgent(c *Chain, calls []protocol.UnsignedCall, now time.Time) error {
	err := s.maySign(c, calls, now)
	if err == nil {
		s.restraint.allowsCalls(calls, true, now)
	}
	return err
}

// maySign says why no call at all may be signed now.
func (s *Sender) maySign(c *Chain, calls []protocol.UnsignedCall, now time.Time) error {
	s.attend(now)
	switch {
	case s.full(len(calls), Size(calls)):
		return NotSent(ErrFull)
	case s.source == nil && (!s.clock.compared || !s.mayConnect(now)):
		return errNoWay
	case now.Before(c.disabled), c.first != nil && c.first.bundle.refusal == protocol.CodeNotEnabled:
		return NotSent(protocol.CodeNotEnabled.Err())
	case !s.clock.compared:
		s.Refresh(now)
		return errNoTime
	case s.clock.skew.Abs() > MaxSkew:
		// They would expire on the way, or could be held back for longer than their owner meant.
		s.Refresh(now)
		return NotSent(fmt.Errorf("this machine's clock is off by %v from the nodes'", s.clock.skew.Round(time.Second)))
	}
	return nil
}

// expiry is for a bundle that leaves now. The client's reading of the operators' clocks is
// half a round trip old, and the bundle takes the other half to reach them.
func (s *Sender) expiry(c *Chain, now time.Time) protocol.Stamp {
	var space [protocol.MaxOperators]time.Duration
	trips := space[:0]
	for _, l := range s.links {
		if l.up {
			trips = append(trips, l.roundTrip)
		}
	}
	life := s.lifetime(c)
	if slices.Sort(trips); len(trips) > 0 {
		life += min(trips[len(trips)/2], MaxSkew)
	}
	return s.Clock(now.Add(life))
}

// extend makes f the last. One whose receipts nobody awaits tells nothing of the chain's health.
func (c *Chain) extend(f *Flight) {
	c.after = f.items[0].id
	if f.bundle.chained = !f.unasked; f.unasked {
		return
	}
	if c.last != nil {
		c.last.bundle.next = f
	}
	c.first, c.last = cmp.Or(c.first, f), f
}

// end notes how one of its bundles has ended. A receipt or a proof shows that all before it are decided too.
func (c *Chain) end(f *Flight, err error) {
	decided := err == nil || errors.Is(err, ErrNever)
	if decided && c.after == f.items[0].id {
		c.after = protocol.ID{}
	}
	if decided && c.dead != nil && f.bundle.chained && f.call >= c.dead.call {
		c.dead = nil
	}
	if c.first == nil || f.call < c.first.call {
		return
	}
	for c.first != nil && (c.first.open == 0 || decided && c.first.call < f.call) {
		b := c.first.bundle
		c.first, b.next = b.next, nil
	}
	if c.broken = err != nil && c.first != nil; c.first == nil {
		c.last, c.holes = nil, nil
	} else {
		c.first.due = time.Time{}
	}
}

// noteGates records the nodes that turned away a bundle which is ending. All that has been sent behind it has waited there.
func (s *Sender) noteGates(it *item) {
	c := it.flight.bundle.chain
	if it.missers == (set{}) {
		return
	}
	if c.gates == nil {
		c.gates = make([]uint64, len(s.links))
	}
	for number := range c.gates {
		if it.missers.has(number) {
			c.gates[number] = s.queue.calls
		}
	}
}

// gated returns the nodes at which f has waited for an earlier bundle. Their Tallies count it all the same.
func (f *Flight) gated() (nodes set) {
	if f.bundle == nil || f.bundle.after == (protocol.ID{}) {
		return nodes
	}
	switch before := f.bundle.before; {
	case before != nil && before.flight.bundle.alone:
		return before.missers.with(before.flight.bundle.waited)
	case before != nil:
		return before.missers.with(before.flight.gated())
	case f.bundle.alone:
		return f.bundle.waited
	}
	c := f.bundle.chain
	for number, last := range c.gates {
		if f.call <= last {
			nodes.add(number)
		}
	}
	if c.first != nil && c.first.call < f.call {
		nodes = nodes.with(c.first.items[0].missers)
	}
	return nodes
}

// inLine reports whether f is a bundle that no later one of its chain has passed. The receipts of other flights say nothing of it.
func (f *Flight) inLine() bool {
	b := f.bundle
	return b != nil && b.chained && b.chain.first != nil && b.chain.first.call <= f.call
}

// leads reports whether f is the first of its chain, and so holds up the rest.
func (f *Flight) leads() bool {
	return f.bundle != nil && f.bundle.chained && f.bundle.chain.first == f
}
