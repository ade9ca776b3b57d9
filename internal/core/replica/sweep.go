package replica

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/core/ledger"
	"tidewater/internal/core/order"
	"tidewater/internal/core/pool"
	"tidewater/internal/set"
	"tidewater/protocol"
)

// Lanes share these limits equally, so that one's junk keeps out nothing of another's.
const (
	// maxSwept bounds the bodies asked for at one time.
	maxSwept = 8192
	// maxSweptLonely bounds how many of the references that f or fewer lanes list a sweep looks at.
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

type swept struct {
	tx    *pool.Tx
	stamp protocol.Stamp // the (f+1)-th lowest, or the lowest of a lonely one
	// share is the lane that was first to list a lonely one. All the others are the own lane's.
	share            int
	lonely, checking bool
}

// sweptOf takes each lane's stamp of a transaction, which it reorders.
func (r *Replica) sweptOf(tx *pool.Tx, stamps []order.Stamp) swept {
	first := slices.Index(stamps, slices.Min(stamps))
	slices.Sort(stamps)
	if stamp := stamps[r.Genesis.F()]; stamp != order.Missing {
		return swept{tx: tx, stamp: stamp, share: r.Self}
	}
	return swept{tx: tx, stamp: stamps[0], share: first, lonely: true}
}

// sortSwept puts A before B if every lane that lists B lists A earlier.
func sortSwept(txs []swept) {
	slices.SortFunc(txs, func(a, b swept) int {
		switch {
		case a.lonely == b.lonely:
			return cmp.Compare(a.stamp, b.stamp)
		case a.lonely:
			return 1
		}
		return -1
	})
}

// pendingOf returns all that is pending, and what the own lane lacks of that. It runs on the orderer's stage.
func (r *Replica) pendingOf(orderer *ledger.Orderer) (pending []*pool.Tx, unreported []swept) {
	var stamps []order.Stamp
	for tx, reported := range orderer.Pending(r.Self) {
		copies, f := orderer.Copies(tx), r.Genesis.F()
		for _, c := range copies {
			pending = append(pending, c.Tx)
		}
		if reported {
			continue
		}
		stamps = orderer.Stamps(tx, stamps[:0])
		s := r.sweptOf(tx, stamps)
		for _, c := range ledger.Contenders(copies, f) {
			s.tx, s.lonely = c.Tx, c.Listers <= f // an ID's listers vouch for no signature but their own
			unreported = append(unreported, s)
		}
	}
	sortSwept(unreported)
	return pending, unreported
}

func (r *Replica) beginSweep(unreported []swept) {
	if !r.current() || !r.mayList() {
		return
	}
	var shares set.Set
	for i := range unreported {
		shares.Add(unreported[i].share)
	}
	var taken [protocol.MaxOperators]int
	r.sweep = sweep{shares: shares.Len(), began: r.now.trueClock()}
	for _, s := range unreported {
		if taken[s.share]++; !s.lonely || taken[s.share]*r.sweep.shares <= maxSweptLonely {
			r.sweep.left = append(r.sweep.left, s)
		}
	}
}

func (r *Replica) moveSweep() {
	w := &r.sweep
	if len(w.left) == 0 || r.now.Since < w.due || r.now.Clock < w.began {
		return
	}
	var missing [protocol.MaxOperators]int
	kept, patient := w.left[:0], w.waited < maxTurnWait
	for _, s := range w.left {
		switch tx := r.pool.Best(s.tx); {
		case tx.Listed || tx.Done:
			continue
		case tx.Body == nil:
			if missing[s.share]++; missing[s.share]*w.shares <= maxSwept {
				r.wants.Want(r.now.Since, lack{tx.Name(), true}, 1, r.Self, set.Set{})
			}
		case s.lonely && tx.Check.Verdict() == pool.Unknown:
			if !s.checking && !r.checks.full() {
				r.checks.add(tx)
				s.checking = true
			}
		case !r.mayRelay(tx, s.lonely):
			continue
		case len(kept) == 0 && r.own.room > 0 && r.mayList() && r.affordsEntry(1):
			r.counts.Relayed += uint64(r.list(r.pool.Single(tx), r.now.Clock, pool.Stubs, func(int) bool { return false }))
			continue
		}
		if patient {
			kept = append(kept, s)
		}
	}
	if w.left, w.due, w.waited = kept, r.now.Since+relayRetry, w.waited+relayRetry; len(kept) == 0 {
		w.left = nil
	}
}
