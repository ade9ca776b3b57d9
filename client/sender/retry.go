package sender

import (
	"time"

	"tidewater/protocol/advice"
)

const (
	// A forwarded frame that was refused or lost goes to another node after quickRetry.
	// One that all were sent is sent again after slowRetry, in case they
	// lost it; any sooner would double the load on a network that is merely slow.
	quickRetry = 50 * time.Millisecond
	slowRetry  = advice.ResendWithin
	// A relay that brings no receipt in relayRetry is passed over.
	relayRetry = 1500 * time.Millisecond
)

// swallowed reports whether the network has gone well past a frame that an
// operator took to forward, did not refuse, and has given no receipt for.
func (s *Sender) swallowed(f *Flight, now time.Time) bool {
	return f.roaming && !s.config.Relayed && f.lastExpiry > s.Clock(now) && f.refusals == nil && f.doubts > 0 && s.source != nil &&
		f.carrier != nil && f.carrier.carried(f.sent) && now.Sub(f.sent) > quickRetry &&
		s.view.time > s.stopwatch(f.sent)+s.view.reach+forwardingSlack
}

func (s *Sender) retryDue(f *Flight, now time.Time) bool {
	waited := now.Sub(f.sent)
	if waited < quickRetry || f.lapsed(s.Clock(now)) || s.source == nil || f.awaiting || f.unsigned() {
		return false
	}
	if f.bundle != nil && s.resendDue(f, now) {
		return true
	}
	if f.roaming {
		return f.stranded() || waited > relayRetry || s.refusedBy(f, f.carrier)
	}
	return waited > slowRetry
}

// stranded reports whether f is to be forwarded, and is on no connection.
func (f *Flight) stranded() bool {
	return f.roaming && (f.carrier == nil || !f.carrier.carried(f.sent))
}

// refusedBy reports whether l has refused an open item of f, and another node
// is left to try.
func (s *Sender) refusedBy(f *Flight, l *link) bool {
	if f.refusals == nil || s.up.without(f.tried) == (set{}) {
		return false
	}
	for i := range f.items {
		if it := &f.items[i]; !it.ended && s.refusalsOf(it)[l.number] != 0 {
			return true
		}
	}
	return false
}

// mayResend reports whether the budget and the allowance permit resending f. The oldest flight needs no budget, so that the
// client always makes progress. Nor does a flight that is on no connection, that holds up others, or is a cancel.
func (s *Sender) mayResend(f *Flight, now time.Time) bool {
	return s.restraint.allowsCopy(f, f == s.queue.oldest || f.leads() || f.isHole() || f.stranded() || f.urgent() && !s.config.ForStrangers, now)
}

// retry sends f again.
func (s *Sender) retry(f *Flight, now time.Time) {
	s.noteTaken(f)
	if f.bundle != nil {
		f.bundle.resends, f.items[0].shedders = f.bundle.resends+1, set{}
	} else {
		s.inquire(f, now)
	}
	if f.isHole() {
		f.awaited = now
	}
	source := s.source
	if f.roaming {
		if source = s.best(now, f.tried); source == nil {
			source, f.tried = s.source, set{}
		}
	}
	s.launch(f, source, now)
}
