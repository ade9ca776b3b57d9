package sender

import (
	"slices"
	"time"

	"tidewater/protocol"
)

// A node that has refused a transaction holds back the later ones, because
// other nodes may have admitted it. Only the client hears from all nodes. So
// the client sends a Release once the transaction has its outcome or has lost
// its turn. An earlier Release could let the transaction be ordered behind the
// later ones.

// A connection with maxReleases waiting is not being read, and is replaced.
const maxReleases = 1 << 20

// hold notes that l's node holds later calls back for id. it is the open item that has id, or nil.
func (l *link) hold(it *item, id protocol.ID) {
	if it != nil && !it.passed {
		it.holders.add(l.number)
		it.flight.held = true
	} else {
		l.release(id)
	}
}

func (s *Sender) releaseHolders(it *item) {
	if it.holders == (set{}) {
		return
	}
	for _, l := range s.links {
		if it.holders.has(l.number) {
			l.release(it.id)
		}
	}
	it.holders = set{}
}

// withdraw is for an item that ends as refused while some nodes are silent. They may be
// keeping it waiting, and would admit it behind later calls, so they get its Release too.
func (it *item) withdraw() {
	for _, l := range it.flight.targets {
		if it.flight.carried.has(l.number) && !it.answers.has(l.number) && it.newest && it.twin == nil {
			it.holders.add(l.number)
			l.withdrawing = true
		}
	}
}

// widely reports whether refusers has every reachable target of the flight, or
// all but as many as can be faulty.
func (s *Sender) widely(f *Flight, refusers set) bool {
	return refusers != (set{}) && (refusers.count() >= len(f.targets)-s.genesis.F() || !s.awaits(f, refusers))
}

// releaseStalled is for a flight that is forwarded or names its operators, and so has no promise of order. It releases
// what is widely refused and yet has no verdict: an earlier copy may have been admitted, or a forwarder is silent.
func (s *Sender) releaseStalled(f *Flight) {
	for i := range f.items {
		if it := &f.items[i]; f.roaming || s.widely(f, it.holders) {
			s.releaseHolders(it)
		}
	}
}

// stalled reports whether only another copy of f can unblock the later calls.
// That is so when its replay was widely refused, but a copy on a lost
// connection may have been admitted, or after an outage any copy.
func (s *Sender) stalled(f *Flight) bool {
	return f.held && !f.forward && !f.named && slices.ContainsFunc(f.items, func(it item) bool {
		return !it.ended && !it.passed && (it.takers.count() >= s.enough(f) || s.keepers(&it) != (set{})) && s.widely(f, it.refusers)
	})
}

// jams reports whether an overload keeps refusing the replay of f. New calls would only be refused behind it, or pass it.
func (s *Sender) jams(f *Flight, now time.Time) bool {
	return f.stalls >= maxStalls && !f.lapsed(s.Clock(now)) && slices.ContainsFunc(f.items, func(it item) bool {
		return !it.ended && !it.passed && s.widely(f, it.shedders)
	})
}

// endStall fails a stalled item as busy if every node that had the lost copy
// keeps refusing it as busy. It first waits until the feed has passed the
// previous attempt: had any of them admitted the lost copy, it would be ordered
// by then. Without this, an overload would keep the item open until it expired,
// and every later call would be refused behind it.
//
// A refusal does not say which copy it answers. So an item stays if any node has
// kept a copy waiting, since that may yet be listed.
func (s *Sender) endStall(f *Flight, now time.Time) {
	if f.stalls < maxStalls || now.Sub(f.sent) <= refusalGrace || s.view.time <= s.stopwatch(f.sent.Add(-refusalGrace))+s.view.reach {
		return
	}
	for i := range f.items {
		if it := &f.items[i]; it.takers.with(s.keepers(it)).without(it.shedders).with(it.unanswered()).with(it.delayers) == (set{}) && s.widely(f, it.shedders) {
			s.fail(it, &RefusedError{Code: protocol.CodeBusy, Count: it.shedders.count()})
		}
	}
}

func (l *link) release(id protocol.ID) {
	if l.up && len(l.released) < maxReleases {
		l.released = append(l.released, id)
		l.wake()
	} else if l.up {
		l.sender.transport.Cut(l.number)
	}
}

// takeReleases adds the waiting Releases to w. If no flight is open, a few may
// wait for the next call, unless one is a withdrawal.
func (l *link) takeReleases(w *Load) {
	if l.sender.queue.oldest == nil && !l.withdrawing && len(l.released) < protocol.MaxFrameItems {
		return
	}
	for ids := range slices.Chunk(l.released, protocol.MaxFrameItems) {
		w.add((&protocol.Release{IDs: ids}).AppendFrame(make([]byte, 0, (len(ids)+1)*len(protocol.ID{}))))
	}
	l.released, l.withdrawing = l.released[:0], false
	if cap(l.released) > protocol.MaxFrameItems {
		l.released = nil
	}
}
