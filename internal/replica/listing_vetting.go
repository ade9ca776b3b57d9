package replica

import (
	"tidewater/internal/core/pool"
	"tidewater/internal/net/budget"
	"tidewater/protocol"
)

// vetting decides what is taken on the word of f or fewer lanes. It meters
// that, has the signatures checked, and blames a lane for what proves to be junk.
type vetting struct {
	*common
	exchange exchangeForListing
	// checked is called when some signatures have their verdicts.
	checked func()

	allowed [protocol.MaxOperators]budget.Meter // see relayRate
	spam    [protocol.MaxOperators]spam
	checks  checks
	junk    junk
}

// relayRate bounds the transactions that one lane's word alone can bring
// into this one, past every limit at the door. Any f lanes share 100,000 a second.
func (vt *vetting) relayRate() budget.Rate {
	perSecond := 100_000 / max(vt.Genesis.F(), 3)
	return budget.Rate{PerSecond: perSecond, Burst: 2 * perSecond}
}

// pay charges one of a run's listers for it, once, and then has it checked if need be.
func (vt *vetting) pay(run *pool.Run, txs int, unchecked bool) bool {
	for l := range run.Listers.All() {
		if run.Relay&paid != 0 || unchecked && vt.checks.full() {
			break
		}
		if !vt.out(l) && vt.allowed[l].Take(vt.relayRate(), vt.now.Since, txs) {
			if run.Relay |= paid; unchecked {
				vt.check(run)
			}
		}
	}
	return run.Relay&paid != 0
}

// affordable reports whether a run could be relayed if its bodies came. If not, they would only take up memory.
func (vt *vetting) affordable(run *pool.Run) bool {
	if run.Listers.Len() > vt.Genesis.F() {
		return true
	}
	for l := range run.Listers.All() {
		if vt.allowed[l].Left(vt.now.Since) && (run.Relay&sought != 0 || vt.mayFetch(l, run.Calls())) {
			return true
		}
	}
	return false
}
