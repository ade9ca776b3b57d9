package sender

import (
	"time"

	"tidewater/protocol"
)

const (
	// A receipt is overdue once the agreed time is orderingSlack past its
	// transaction's arrival, or after blindWait whatever the heartbeats say.
	orderingSlack = 30 * protocol.Millisecond
	blindWait     = 2 * time.Second
	doubtBackoff  = 50 * time.Millisecond
	// A client that hears from one node alone asks f+1 after alarmAfter, whatever that one says.
	alarmAfter = time.Second
)

// askAnother asks one more node for f's receipts, if the budget allows.
func (s *Sender) askAnother(f *Flight, l *link, now time.Time) bool {
	if f != s.queue.oldest {
		if !s.restraint.allowsWatch(f, s.open, now) {
			return false
		}
		f.charged = true
	}
	f.ask(l, now)
	return true
}

// raiseAlarm handles a late flight of a client that sends too seldom to get
// Heads from all nodes. Such a client hears only from the node that it asked,
// which may lie. So raiseAlarm probes the other nodes once, and asks f+1 for
// the receipts.
func (s *Sender) raiseAlarm(f *Flight, now time.Time) {
	w := f.watcher
	if w == nil || !w.carried(f.asked) || w.strained(now) && now.Sub(f.sent) < blindWait {
		return
	}
	if min(now.Sub(w.spoke), now.Sub(f.asked)-w.roundTrip) > w.head.Period()+lateAfter {
		w.probe(now)
	}
	passed := w.head.Time > s.stopwatch(f.sent)+s.view.reach+forwardingSlack
	if f.late || w.speaking(now) && !passed && now.Sub(f.sent) < alarmAfter {
		return
	}
	if f.late = true; !w.strained(now) {
		s.Refresh(now)
	}
	// Ask only about the oldest flight, or in a stall a busy client would ask for
	// everything f+1 times.
	if f != s.queue.oldest {
		return
	}
	f.suspect, f.doubted = w, max(s.view.time, w.head.Time)
	for other := s.best(now, f.watchers); other != nil && f.watchers.count() < s.Vouchers(); other = s.best(now, f.watchers) {
		f.doubts++
		f.ask(other, now)
	}
}

// chase asks another node for f's receipts if the one that was asked is gone,
// unhealthy or late. Asking twice is cheap, so it asks on suspicion.
func (s *Sender) chase(f *Flight, now time.Time) {
	switch {
	case s.source == nil:
		return
	case f.watcher == nil || !f.watcher.carried(f.asked):
		f.ask(s.source, now)
		return
	case !f.rewatched && f.lapsed(s.Clock(now)):
		// Watch anew after the expiry. No more copies will ask for the receipts,
		// and a node that refused the last copy watches only for a while.
		// It is the last chance of an outcome, so the budget does not apply.
		f.rewatched = true
		f.ask(s.source, now)
		return
	case !f.watchers.has(s.source.number) && !f.watcher.healthy(now, s.view) && s.source.healthy(now, s.view):
		s.askAnother(f, s.source, now)
		return
	case f.inLine() && !f.leads():
		// It cannot be ordered before its chain's first, which will show up a node that withholds receipts.
		return
	}
	// Frames are ordered as they were sent, so a receipt for a later one tells sooner than the heartbeats.
	skipped := !f.roaming && !f.awaiting && !f.inLine() && f.doubts == 0 && f.sent.Before(f.watcher.answered)
	overdue := skipped || s.view.time > s.stopwatch(f.sent)+s.view.reach+orderingSlack
	waited := now.Sub(f.asked)
	if f.doubts > s.genesis.F() || waited < f.watcher.roundTrip+doubtBackoff<<min(f.doubts, maxDoublings) || (!overdue && waited < blindWait) {
		return
	}
	if last, other := f.watcher, s.best(now, f.watchers); other != nil && s.askAnother(f, other, now) {
		f.doubts++
		if f.suspect == nil || last == s.source {
			f.suspect, f.doubted, f.skipped = last, max(s.view.time, last.agreed), skipped
		}
	}
}
