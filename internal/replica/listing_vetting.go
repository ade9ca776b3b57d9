package replica

import (
	"slices"
	"time"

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

// Passes decides what the own lane may list on the word of f or fewer: see pass.Book. Once it has, one more liar makes the order need it.
type Passes interface {
	Vouch(lane int, body protocol.Unit, ref protocol.Ref) bool
	Vouched(ref protocol.Ref) bool
	// Excuses reports whether an honest lane could have listed a unit that Vouch has declined.
	Excuses(lane int, body protocol.Unit) bool
	// Share tells the peers of a unit's passes.
	Share(body protocol.Unit)
}

// For spamMemory after a lane has listed more that nothing covers than an honest one could, bodies are fetched on its
// word only at spamFetches, so that a liar's spam costs little. What it forwards needs no fetch, and goes on.
const spamMemory = 5 * time.Second

var spamFetches = budget.Rate{PerSecond: 200, Burst: 200}

// Each such call counts as spamWaste bodies of no use.
const spamWaste = 4

type spam struct {
	until   time.Duration
	fetches budget.Meter
}

// vouches has passes or the free part pay for a transaction on a lane's word, and reports whether they have.
// Only a well-signed one can be paid for, or a forger could spend any account's pass.
func (vt *vetting) vouches(lane int, tx *pool.Tx) bool {
	return vt.Passes == nil || tx.Body != nil && tx.Check.Verdict() == pool.Valid && vt.Passes.Vouch(lane, tx.Body, tx.Ref)
}

func (vt *vetting) vouched(tx *pool.Tx) bool { return vt.Passes == nil || vt.Passes.Vouched(tx.Ref) }

// declines is for a checked run that few lanes list. It reports whether all that is unlisted of it is well signed, and none of it paid for.
func (vt *vetting) declines(run *pool.Run, cost int) bool {
	lister, declined := vt.Self, true
	for lister = range run.Listers.All() {
		break
	}
	for _, tx := range run.Txs {
		if unlisted(tx) && (vt.vouches(lister, tx) || tx.Check.Verdict() != pool.Valid) {
			declined = false
		}
	}
	switch {
	case !declined || run.Relay&excused != 0: // a run is tried more than once
	case slices.ContainsFunc(run.Txs, func(tx *pool.Tx) bool { return unlisted(tx) && !vt.Passes.Excuses(lister, tx.Body) }):
		for l := range run.Listers.All() {
			vt.spam[l].until = vt.now.Since + spamMemory
			vt.exchange.noteWaste(l, spamWaste*cost)
		}
	default:
		run.Relay |= excused
	}
	return declined
}

// mayFetch charges a lane that has lately listed spam for bodies that are wanted on its word.
func (vt *vetting) mayFetch(lane, calls int) bool {
	s := &vt.spam[lane]
	return vt.now.Since >= s.until || s.fetches.Take(spamFetches, vt.now.Since, calls)
}

// affordable reports whether a run could be relayed if its bodies came. If not, they would only take up memory.
func (vt *vetting) affordable(run *pool.Run) bool {
	if run.Listers.Len() > vt.Genesis.F() {
		return true
	}
	for l := range run.Listers.All() {
		if vt.allowed[l].Left(vt.now.Since) && vt.mayFetch(l, run.Calls()) {
			return true
		}
	}
	return false
}
