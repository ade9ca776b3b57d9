package replica

import (
	"cmp"
	"slices"
	"sync"

	"tidewater/internal/core/ledger"
	"tidewater/internal/core/order"
	"tidewater/internal/core/pool"
	"tidewater/internal/set"
	"tidewater/protocol"
)

// sweepUp makes the own lane list whatever is pending at a final checkpoint and
// missing from the lane. It does nothing if a newer checkpoint comes first.
func (ex *execution) sweepUp(checkpoint *ledger.Checkpoint, pending *ledger.Frozen) {
	ex.Env.Go(Check, func() Event {
		unreported, keyless := ex.unreported(pending), ex.keyless(pending)
		ex.markNeeded(unreported, checkpoint)
		return func() {
			if ex.chain.base == checkpoint {
				ex.listing.withdrawBodiless(keyless, pending)
				ex.listing.beginSweep(unreported)
			}
		}
	})
}

// unreported returns what the own lane lacks. It touches no state, so it may run on any goroutine.
func (ex *execution) unreported(pending *ledger.Frozen) (unreported []swept) {
	var stamps []order.Stamp
	var copies []ledger.Copy
	f := ex.Genesis.F()
	for i := range pending.Slots {
		if pending.Reported(ex.Self, i) {
			continue
		}
		stamps, copies = pending.Stamps(i, stamps[:0]), pending.Copies(i, copies)
		s := ex.sweptOf(stamps)
		for _, c := range ledger.Contenders(copies, f) {
			s.tx, s.lonely = c.Tx, c.Listers <= f // an ID's listers vouch for no signature but their own
			unreported = append(unreported, s)
		}
	}
	sortSwept(unreported)
	return unreported
}

// markNeeded finds the lonely units that only absent lanes keep alive. Their listers and those lanes are over f, so within
// f faults one lister is honest, and has paid. It may run on any goroutine.
func (ex *execution) markNeeded(unreported []swept, checkpoint *ledger.Checkpoint) {
	for i := range unreported {
		if s := &unreported[i]; s.lonely {
			s.needed = checkpoint.Absent(s.tx.Expiry()).Without(set.Of(ex.Self)).Or(s.listers).Len() > ex.Genesis.F()
		}
	}
}

func (ex *execution) absent() set.Set {
	return ex.chain.base.Absent(ex.chain.base.Time).Without(set.Of(ex.Self))
}

// keyless returns the own lane's reports of units that have no key. It may run on any goroutine.
func (ex *execution) keyless(pending *ledger.Frozen) (reports []ownReport) {
	var stamps []order.Stamp
	for i := range pending.Slots {
		if pending.Listers(i) <= 2*ex.Genesis.F() && pending.Reported(ex.Self, i) {
			stamps = pending.Stamps(i, stamps[:0])
			reports = append(reports, ownReport{stamps[ex.Self], i})
		}
	}
	return reports
}

// sweptOf takes each lane's stamp of a transaction, which it reorders.
func (ex *execution) sweptOf(stamps []order.Stamp) swept {
	first, listers := slices.Index(stamps, slices.Min(stamps)), set.Set{}
	for lane, stamp := range stamps {
		if stamp != order.Missing {
			listers.Add(lane)
		}
	}
	slices.Sort(stamps)
	if stamp := stamps[ex.Genesis.F()]; stamp != order.Missing {
		return swept{stamp: stamp, share: ex.Self}
	}
	return swept{stamp: stamps[0], share: first, listers: listers, lonely: true}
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

// dead returns a test for IDs that no block after the last final checkpoint can order.
func (ex *execution) dead() func(protocol.ID) bool {
	last := ex.chain.retained[len(ex.chain.retained)-1]
	lapsed := sync.OnceValue(last.lapsed) // which loads all that is pending
	return func(id protocol.ID) bool {
		if last.checkpoint.Crossover().ByHorizon(id) {
			return id.UnitExpiry() < last.checkpoint.Horizon
		}
		return lapsed()(id)
	}
}

func (ex *execution) findUnordered(txs []*pool.Tx, done func(map[protocol.Ref]bool)) {
	orderer := ex.chain.orderer
	ex.Env.Go(Order, func() Event {
		unordered := orderer.Unordered(txs)
		return func() { done(unordered) }
	})
}
