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
func (ls *listing) blameForgers(run *pool.Run) {
	count := 0
	for _, tx := range run.Txs {
		if tx.Check.Verdict() == pool.Invalid {
			count++
		}
	}
	for lane := range run.Listers.All() {
		if count > 0 && ls.blame(lane, count, standing.Lied, "it lists badly signed transactions") {
			ls.relay.allowed[lane].Fine(ls.relayRate(), ls.now.Since, forgeryCost*count)
		}
	}
}

// examine checks the copies that the ledger passed over. Each costs the order more than an honest
// report, and may be done with before a relay would have asked for its body.
func (ls *listing) examine(losers []ledger.Loser) {
	for _, loser := range losers {
		if ls.checks.full() {
			return
		}
		if pair := []*pool.Tx{loser.Tx, loser.Winner}; !ls.out(loser.Lane) && ls.pool.Share(pair) && pair[0].Check.Verdict() == pool.Unknown {
			run := ls.pool.Single(pair[0])
			run.Listers.Add(loser.Lane)
			ls.check(run)
		}
	}
}

// blameWithholders charges the listers that were asked for a run for keeping its bodies back.
func (ls *listing) blameWithholders(run *pool.Run, stamp protocol.Stamp) {
	if run.Listers.Len() > ls.Genesis.F() || ls.state == Resuming { // after an outage the lister may not be up yet
		return
	}
	for lane := range ls.exchange.askedForBodies(run.Name(), ls.now.Since-withheldFor).All() {
		switch {
		case !run.Listers.Has(lane):
		case ls.excused(lane, stamp):
			ls.junk[lane].overdue += len(run.Txs)
		default:
			ls.blame(lane, len(run.Txs), standing.Burdened, "it lists transactions and does not give their bodies")
		}
	}
}

// excused reports whether an honest peer could be late with the bodies of what it listed at stamp: it is giving
// others; it is not known to have read the request, as when either end lags; or it may since have
// restarted its lane and dropped them. Excuses end at twice what a crowded lane has of lonely IDs.
func (ls *listing) excused(lane int, stamp protocol.Stamp) bool {
	j := &ls.junk[lane]
	unread := ls.lanes.ReadUntil(lane) < ls.now.Clock-protocol.SpanOf(withheldFor)
	old := stamp < ls.lanes.Watermark()-strandedAfter
	return (unread || old || ls.now.Since < j.supplyingTill) && j.overdue < ledger.MaxRoom(ls.Genesis)
}

// creditBodies notes that a peer has given so many bodies that this node lacked, in a supply of so many bytes.
func (ls *listing) creditBodies(lane, txs, bytes int) {
	j := &ls.junk[lane]
	j.overdue = max(j.overdue-txs*relayTries/withheldAfter, 0)
	if txs > 0 && bytes > shortSupply { // as every supply is while more wait
		j.supplyingTill = ls.now.Since + withheldFor
	}
}

// blame charges a lane for junk, and reports whether it is past junkRate.
func (ls *listing) blame(lane, txs int, offence standing.Offence, reason string) bool {
	if ls.junk[lane].meter.Take(junkRate, ls.now.Since, txs) {
		return false
	}
	ls.putOut(lane, offence, reason)
	return true
}
