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
	// maxSweptLonely bounds how much of what f or fewer lanes list a sweep looks at.
	maxSweptLonely = 1 << 16
)

// sweep lists the pending transactions that the own lane still lacks at a
// checkpoint. It catches what a restart, a limit or a silent peer let slip.
//
// Like a relay it keeps the order of the other lanes, and is not stamped before it began.
// It goes over what is left every relayRetry, and after maxTurnWait passes what is not ready.
type sweep struct {
	left        []swept
	shares      int
	began       protocol.Stamp
	due, waited time.Duration
}

func (ls *listing) beginSweep(unreported []swept) {
	if !ls.state.timely() || !ls.mayList() {
		return
	}
	if ls.state == Trailing { // all but what has long been pending is final by now
		unreported = slices.DeleteFunc(unreported, func(s swept) bool { return (ls.execution.result().Time - s.stamp).Duration() < nearHead })
	}
	var shares set.Set
	for i := range unreported {
		shares.Add(unreported[i].share)
	}
	var taken [protocol.MaxOperators]int
	ls.sweep = sweep{shares: shares.Len(), began: ls.now.trueClock()}
	for _, s := range unreported {
		if taken[s.share] += s.tx.Calls(); !s.lonely || taken[s.share]*ls.sweep.shares <= maxSweptLonely {
			ls.sweep.left = append(ls.sweep.left, s)
		}
	}
}

func (ls *listing) moveSweep() {
	w := &ls.sweep
	if len(w.left) == 0 || ls.now.Since < w.due || ls.now.Clock < w.began {
		return
	}
	var missing [protocol.MaxOperators]int
	kept, patient := w.left[:0], w.waited < maxTurnWait
	for _, s := range w.left {
		switch tx := ls.pool.Best(s.tx); {
		case tx.Listed || tx.Done:
			continue
		case tx.Body == nil:
			if (missing[s.share]+1)*w.shares <= maxSwept { // a long bundle may pass its share
				missing[s.share] += tx.Calls()
				ls.exchange.wantBodies(tx.Name(), tx.Calls(), ls.Self, set.Set{})
			}
		case s.lonely && tx.Check.Verdict() == pool.Unknown:
			if !s.checking && !ls.checks.full() {
				ls.checks.add(tx)
				s.checking = true
			}
		case !ls.mayRelay(tx, s.lonely):
			continue
		case len(kept) == 0 && ls.own.room > 0 && (!s.lonely || ls.window.HasRoom()) && ls.mayList() && ls.affordsEntry(1, s.lonely):
			if run := ls.pool.Single(tx); ls.makeWay(run, ls.now.Clock, s.share) {
				ls.counts.Relayed += uint64(ls.list(run, ls.now.Clock, pool.Stubs, func(int) bool { return false }))
			}
			continue
		}
		if patient {
			kept = append(kept, s)
		}
	}
	if w.left, w.due, w.waited = kept, ls.now.Since+relayRetry, w.waited+relayRetry; len(kept) == 0 {
		w.left = nil
	}
}
