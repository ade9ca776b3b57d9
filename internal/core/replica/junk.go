package replica

import (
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
	// Every so many tries to relay a run, whoever was asked for its bodies before
	// the last but one of them is withholding them.
	withheldAfter = 6
)

// Past junkRate a lane is put out. An honest lane lists no forgery and has every
// body, but its bodies can be late.
var junkRate = budget.Rate{PerSecond: 100, Burst: 1 << 14}

type junk [protocol.MaxOperators]budget.Meter

// blameForgers charges a run's listers for what its check has found.
func (r *Replica) blameForgers(run *pool.Run) {
	count := 0
	for _, tx := range run.Txs {
		if tx.Check.Verdict() == pool.Invalid {
			count++
		}
	}
	for lane := range run.Listers.All() {
		if count > 0 && r.blame(lane, count, standing.Lied, "it lists badly signed transactions") {
			r.relay.allowed[lane].Fine(r.relayRate(), r.now.Since, forgeryCost*count)
		}
	}
}

// examine checks the copies that the ledger passed over. Each costs the order more than an honest
// report, and may be done with before a relay would have asked for its body.
func (r *Replica) examine(losers []ledger.Loser) {
	for _, loser := range losers {
		if r.checks.full() {
			return
		}
		if pair := []*pool.Tx{loser.Tx, loser.Winner}; !r.out(loser.Lane) && r.pool.Share(pair) && pair[0].Check.Verdict() == pool.Unknown {
			run := r.pool.Single(pair[0])
			run.Listers.Add(loser.Lane)
			r.check(run)
		}
	}
}

// blameWithholders charges the listers that were asked for a run for keeping its bodies back.
func (r *Replica) blameWithholders(run *pool.Run) {
	if run.Listers.Len() > r.Genesis.F() || r.resuming() { // after an outage the lister may not be up yet
		return
	}
	for lane := range r.wants.AskedBefore(lack{run.Name(), true}, r.now.Since-(withheldAfter-2)*relayRetry).All() {
		if run.Listers.Has(lane) {
			r.blame(lane, len(run.Txs), standing.Burdened, "it lists transactions and does not give their bodies")
		}
	}
}

// blame charges a lane for junk, and reports whether it is past junkRate.
func (r *Replica) blame(lane, txs int, offence standing.Offence, reason string) bool {
	if r.junk[lane].Take(junkRate, r.now.Since, txs) {
		return false
	}
	r.putOut(lane, offence, reason)
	return true
}

func (r *Replica) out(lane int) bool { return r.standing.Grade(lane) == standing.Out }

func (r *Replica) putOut(lane int, offence standing.Offence, reason string) {
	if r.standing.Charge(lane, offence) {
		r.Logger.Warn("ignoring an operator's lane for a while", "operator", lane, "reason", reason)
	}
}
