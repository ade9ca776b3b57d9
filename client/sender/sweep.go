package sender

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tidewater/protocol"
)

const (
	// SweepEvery is the time between two calls to Sweep.
	SweepEvery = 20 * time.Millisecond
	// Between two visits, a flight rests for its age divided by restParts, up to
	// a heartbeat.
	restParts = 16
	// A sweep stops after sweepWork, and the next goes on from there, so that
	// answers never wait long. A resting flight counts as 1. A visited flight
	// counts as visitWork plus its items.
	sweepWork = 1 << 15
	visitWork = 8
	// refusalGrace is how long the last f operators get to admit a transaction
	// that the others refused.
	refusalGrace = time.Second
	// A node that forwards gets forwardingSlack more, before it is taken to have dropped the frame.
	forwardingSlack = 250 * protocol.Millisecond
)

// Sweep looks after open flights: it asks other nodes for missing receipts, sends again what may be lost,
// and gives up on what has expired. It reports whether another sweep is due.
func (s *Sender) Sweep(now time.Time) bool {
	s.resumeWrites(now)
	s.resumeWatches(now)
	q, more := &s.queue, s.settleDoubts(now)
	s.settleMarks(now)
	more = s.sweepSequels(now) || more || s.unmarked.count() > 0
	more = s.sweepLines(now) || more
	if q.oldest == nil || s.untroubled(q.oldest, now) {
		s.backlog = backlog{}
		return q.oldest != nil || more
	}
	if s.source != nil && !s.source.healthy(now, s.view) {
		s.chooseSource(now)
	}
	s.attend(now)
	s.rush(now)
	s.gauge(now)
	// The oldest holds up the rest, so it does not wait for its turn.
	if q.unswept != nil && q.unswept != q.oldest {
		s.visit(q.oldest, now)
	}
	next := cmp.Or(q.unswept, q.oldest)
	for work := 0; next != nil && work < sweepWork; {
		f := next
		if next = f.newer; s.untroubled(f, now) {
			next = nil
		} else {
			work += s.visit(f, now)
		}
	}
	q.unswept = next
	return q.oldest != nil || more || len(s.sequels) > 0
}

// visit does what is due for f, and returns how much work that was.
func (s *Sender) visit(f *Flight, now time.Time) (work int) {
	if now.Before(f.due) && f.swept.After(s.upset) {
		return 1
	}
	work = visitWork + len(f.items)
	s.noteCancel(f, now)
	if f.needsProof() {
		s.dropFarIDs(f, now)
		s.seekProof(f, now)
	} else {
		s.giveUp(f, now)
	}
	switch {
	case f.open == 0:
	case !f.unasked:
		s.pursue(f, now)
	case now.Sub(f.sent) > refusalGrace:
		s.failAll(f, ErrUnasked)
	}
	f.swept, f.due = now, now.Add(min(now.Sub(f.sent)/restParts, protocol.Heartbeat))
	if f.inLine() && !f.leads() && f.refusals == nil { // the first stands for it
		f.due = f.due.Add(max((f.lastExpiry - s.Clock(f.due)).Duration(), 0))
	}
	return work
}

// pursue does what is due to get the receipts of f.
func (s *Sender) pursue(f *Flight, now time.Time) {
	switch {
	case s.swallowed(f, now):
		f.carrier.shunAsCensor(now)
		s.chooseSource(now)
		s.retry(f, now)
	case s.retryDue(f, now) && s.mayResend(f, now):
		s.retry(f, now)
	}
	if !s.spurned(f, now) {
		s.raiseAlarm(f, now)
		s.chase(f, now)
	}
}

// untroubled reports whether f is too new to need anything, and so all newer flights are too.
func (s *Sender) untroubled(f *Flight, now time.Time) bool {
	return f.created.After(s.upset) && f.created.After(s.answered) && f.created.After(s.holedAt) &&
		now.Sub(f.created) < min(protocol.Heartbeat, s.config.Patience) &&
		s.view.time <= s.stopwatch(f.created)+s.view.reach+orderingSlack
}

// giveUp ends the items of f that are long expired or widely refused.
func (s *Sender) giveUp(f *Flight, now time.Time) {
	cutoff, waited := s.Clock(now.Add(-s.config.Patience)), now.Sub(f.created)
	// No wait outlasts the longest life that operators accept, whatever the expiry or the wall clock says.
	if waited > s.genesis.Params.MaxExpiry.Duration()+s.config.Patience {
		cutoff = math.MaxInt64
	}
	// Even a transaction that was sent expired is given time for an answer.
	expired := f.firstExpiry < cutoff && waited > s.config.Patience
	refused := f.refusals != nil && now.Sub(f.sent) > refusalGrace
	// No copy asks what became of an item that is not sent again, so its sequel must.
	provable := !s.config.EndOnRefusal && !f.unasked && f.firstExpiry < s.Clock(now)
	var delay protocol.Stamp
	if provable {
		delay = f.provableAfter()
	}
	if provable && f.firstExpiry+delay < s.Clock(now) && !s.shedding(now) && now.Sub(f.seeking().polled) >= alarmAfter {
		f.quest.polled = now
		s.Refresh(now) // only Heads show that the network has passed it
	}
	if !expired && !refused && !provable {
		return
	}
	for i := range f.items {
		it := &f.items[i]
		if it.ended {
			continue
		}
		switch err := s.verdict(it, refused); {
		case refused && err != nil:
			s.fail(it, err)
		case expired && it.id.Expiry() < cutoff:
			s.fail(it, it.noReceipt())
		case provable && !it.question() && it.id.Expiry()+delay < min(s.view.time, s.Clock(now)):
			s.fail(it, unansweredError{it.noReceipt()})
		}
	}
}

// inquire asks every node for the receipts of f, if a node could not tell what became of one of its items.
func (s *Sender) inquire(f *Flight, now time.Time) {
	if s.inquiring(f) || !slices.ContainsFunc(f.items, func(it item) bool { return !it.ended && it.unsure != 0 }) {
		return
	}
	f.inquired = now
	for _, l := range s.links {
		l.watch(f)
	}
}

// inquiring reports whether an honest node is among those that still have the last inquiry.
func (s *Sender) inquiring(f *Flight) bool {
	asked := 0
	for _, l := range s.links {
		if l.carried(f.inquired) {
			asked++
		}
	}
	return asked >= s.Vouchers()
}
