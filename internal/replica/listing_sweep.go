package replica

import (
	"slices"
	"time"

	"tidewater/internal/core/pool"
	"tidewater/internal/set"
	"tidewater/protocol"
)

// These limits count calls. Lanes share them equally, so that one's junk keeps out nothing of another's.
const (
	// maxSwept bounds the bodies asked for at one time.
	maxSwept = 8192
	// maxSweptLonely bounds how much of what is optional a sweep looks at.
	maxSweptLonely = 1 << 16
)

// sweep lists the pending transactions that the own lane still lacks at a
// checkpoint. It catches what a restart, a limit or a silent peer let slip.
//
// Like a relay it keeps the order of the other lanes, and is not stamped before it began.
// It goes over what is left every relayRetry, and after maxTurnWait passes what is not ready.
type sweep struct {
	*common
	exchange  exchangeForListing
	execution executionForListing
	conduct   *conduct
	vetting   *vetting
	own       *ownLane
	relay     *relay

	left        []swept
	shares      int
	began       protocol.Stamp
	due, waited time.Duration
}

// optional reports whether it dies at its expiry if no more lanes list it.
func (s swept) optional() bool { return s.lonely && !s.needed }

func (sw *sweep) beginSweep(unreported []swept) {
	switch {
	case !sw.own.mayList():
		return
	case sw.state == Trailing: // all but what has long been pending is final by now
		unreported = slices.DeleteFunc(unreported, func(s swept) bool { return (sw.execution.result().Time - s.stamp).Duration() < nearHead })
	case sw.state == Late: // the rest must be ordered in any case, and holds the horizon until then
		unreported = slices.DeleteFunc(unreported, swept.optional)
	case sw.state != InStep:
		return
	}
	var shares set.Set
	for i := range unreported {
		shares.Add(unreported[i].share)
	}
	var taken [protocol.MaxOperators]int
	sw.left, sw.shares, sw.began, sw.due, sw.waited = nil, shares.Len(), sw.now.trueClock(), 0, 0
	for _, s := range unreported {
		if taken[s.share] += s.tx.Calls(); !s.optional() || taken[s.share]*sw.shares <= maxSweptLonely {
			sw.left = append(sw.left, s)
		}
	}
}

func (sw *sweep) moveSweep() {
	if len(sw.left) == 0 || sw.now.Since < sw.due || sw.now.Clock < sw.began {
		return
	}
	var missing [protocol.MaxOperators]int
	kept, patient := sw.left[:0], sw.waited < maxTurnWait
	for _, s := range sw.left {
		switch tx := sw.pool.Best(s.tx); {
		case tx.Listed || tx.Done:
			continue
		case tx.Body == nil && !s.wanted && !s.needed && !sw.vetting.mayFetch(s.share, tx.Calls()):
			continue
		case tx.Body == nil:
			s.wanted = true
			if (missing[s.share]+1)*sw.shares <= maxSwept { // a long bundle may pass its share
				missing[s.share] += tx.Calls()
				sw.exchange.wantBodies(tx.Name(), tx.Calls(), sw.Self, set.Set{})
			}
		case s.lonely && tx.Check.Verdict() == pool.Unknown:
			if !s.checking && !sw.vetting.checks.full() {
				sw.vetting.checks.add(tx)
				s.checking = true
			}
		case !sw.relay.sound(tx, s.lonely), s.share != sw.Self && !s.needed && !sw.vetting.vouches(s.share, tx): // an ID that f+1 list is paid for, whatever its signatures
			continue
		case len(kept) == 0 && sw.own.room > 0 && (!s.optional() || sw.own.window.HasRoom()) && sw.own.mayList() && sw.conduct.affordsEntry(1, s.lonely):
			if run := sw.pool.Single(tx); sw.relay.makeWay(run, sw.now.Clock, s.share) {
				sw.relay.take(run, sw.now.Clock, pool.Stubs, func(int) bool { return false })
			}
			continue
		}
		if patient {
			kept = append(kept, s)
		}
	}
	if sw.left, sw.due, sw.waited = kept, sw.now.Since+relayRetry, sw.waited+relayRetry; len(kept) == 0 {
		sw.left = nil
	}
}
