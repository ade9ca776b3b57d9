package replica

import (
	"time"

	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
	"tidewater/internal/core/standing"
	"tidewater/internal/net/budget"
	"tidewater/protocol"
)

// A lane can list what no client sent: forgeries, which every operator must then
// refute, and references with no body. Both stay pending and can take no position,
// so they are metered far below what a lane may relay.
const (
	// A lane that is past junkRate is still relayed while the watermark needs it. A forgery
	// then costs as much of its relays as forgeryCost good transactions.
	forgeryCost = 16
	// After every withheldAfter tries to relay a run, the peers that were asked
	// for its bodies over withheldFor ago count as withholding them.
	withheldAfter = 6
	withheldFor   = (withheldAfter - 2) * relayRetry
)

// Past junkRate a lane is put out. An honest lane lists no forgery and has every
// body, but its bodies can be late.
var junkRate = budget.Rate{PerSecond: 100, Burst: 1 << 14}

type junk [protocol.MaxOperators]struct {
	meter budget.Meter
	// overdue counts the charges for late bodies that were put off, less those that it has made up for.
	overdue       int
	supplyingTill time.Duration
}

// blameForgers charges a run's listers for what its check has found.
func (vt *vetting) blameForgers(run *pool.Run) {
	count := 0
	for _, tx := range run.Txs {
		if tx.Check.Verdict() == pool.Invalid {
			count++
		}
	}
	for lane := range run.Listers.All() {
		if count > 0 && vt.blame(lane, count, standing.Lied, "it lists badly signed transactions") {
			vt.allowed[lane].Fine(vt.relayRate(), vt.now.Since, forgeryCost*count)
		}
	}
}

// examine checks the copies that the ledger passed over. Each costs the order more than an honest
// report, and may be done with before a relay would have asked for its body.
func (vt *vetting) examine(losers []ledger.Loser) {
	for _, loser := range losers {
		if vt.checks.full() {
			return
		}
		if pair := []*pool.Tx{loser.Tx, loser.Winner}; !vt.out(loser.Lane) && vt.pool.Share(pair) && pair[0].Check.Verdict() == pool.Unknown {
			run := vt.pool.Single(pair[0])
			run.Listers.Add(loser.Lane)
			vt.check(run)
		}
	}
}

// blameWithholders charges the listers that were asked for a run for keeping its bodies back.
func (vt *vetting) blameWithholders(run *pool.Run, stamp protocol.Stamp) {
	if run.Listers.Len() > vt.Genesis.F() || vt.state == Resuming { // after an outage the lister may not be up yet
		return
	}
	for lane := range vt.exchange.askedForBodies(run.Name(), vt.now.Since-withheldFor).All() {
		switch {
		case !run.Listers.Has(lane):
		case vt.excused(lane, stamp):
			vt.junk[lane].overdue += len(run.Txs)
		default:
			vt.blame(lane, len(run.Txs), standing.Burdened, "it lists transactions and does not give their bodies")
		}
	}
}

// excused reports whether an honest peer could be late with the bodies of what it listed at stamp: it is giving
// others; it is not known to have read the request, as when either end lags; or it may since have
// restarted its lane and dropped them. Excuses end at twice what a crowded lane has of lonely IDs.
func (vt *vetting) excused(lane int, stamp protocol.Stamp) bool {
	j := &vt.junk[lane]
	unread := vt.lanes.ReadUntil(lane) < vt.now.Clock-protocol.SpanOf(withheldFor)
	old := stamp < vt.lanes.Watermark()-strandedAfter
	return (unread || old || vt.now.Since < j.supplyingTill) && j.overdue < ledger.MaxRoom(vt.Genesis)
}

// creditBodies notes that a peer has given so many bodies that this node lacked, in a supply of so many bytes.
func (vt *vetting) creditBodies(lane, txs, bytes int) {
	j := &vt.junk[lane]
	j.overdue = max(j.overdue-txs*relayTries/withheldAfter, 0)
	if txs > 0 && bytes > shortSupply { // as every supply is while more wait
		j.supplyingTill = vt.now.Since + withheldFor
	}
}

// blame charges a lane for junk, and reports whether it is past junkRate.
func (vt *vetting) blame(lane, txs int, offence standing.Offence, reason string) bool {
	if vt.junk[lane].meter.Take(junkRate, vt.now.Since, txs) {
		return false
	}
	vt.putOut(lane, offence, reason)
	return true
}
