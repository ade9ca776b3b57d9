package replica

import (
	"cmp"
	"math/rand/v2"

	"tidewater/internal/pool"
)

// A lane can list what no client sent: forgeries, which every operator must then
// relay and refute, and references with no body, which stay pending. Neither can
// take a position, so they are metered far below what a lane may relay.
const (
	// One in inspectEvery of the bodies that come on a lane's word is verified before any is relayed.
	inspectEvery = 256
	// A forgery costs as much of an allowance to relay as forgeryCost good transactions.
	forgeryCost = 16
	// A run whose bodies have not come after this many tries is withheld.
	withheldAfter = 5
)

var (
	// Past either of these a lane is muted. An honest lane has every body, but clients
	// and relays bring it forgeries, and must not be able to get it muted.
	forgedAllowance   = allowance{perSecond: 30_000, burst: 1 << 15}
	withheldAllowance = allowance{perSecond: 100, burst: 1 << 14}
)

type junk struct {
	random           *rand.Rand
	gap              int      // how many bodies go by before the next is verified
	forged, withheld []bucket // by lane
}

func newJunk(n int, seed uint64) junk {
	return junk{random: rand.New(rand.NewPCG(cmp.Or(seed, rand.Uint64()), 0)), forged: make([]bucket, n), withheld: make([]bucket, n)}
}

// forgeries estimates how many of txs are badly signed.
func (r *Replica) forgeries(txs []*pool.Tx) (estimate int) {
	j := &r.junk
	for ; j.gap < len(txs); j.gap += 1 + j.random.IntN(2*inspectEvery-1) {
		if tx := txs[j.gap]; !r.answeredFor(tx) && !tx.Body.Verify(r.Genesis.Network(), tx.ID) {
			estimate += inspectEvery
		}
	}
	j.gap -= len(txs)
	return estimate
}

// answeredFor reports whether tx is known to be good, or passed the door, which takes its own sample.
func (r *Replica) answeredFor(tx *pool.Tx) bool {
	verdict := tx.Check.Verdict()
	return verdict == pool.Valid || verdict == pool.Unknown && tx.Source.Load() != nil && tx.Ref.Expiry() >= r.now.Clock
}

// inspect charges a lane for the forgeries in a whole run that it has brought.
func (r *Replica) inspect(run *pool.Run, lane int) {
	if count := r.forgeries(run.Txs); count > 0 {
		r.relay.allowed[lane].fine(r.relayAllowance(), r.now.Since, forgeryCost*count)
		if !r.junk.forged[lane].take(forgedAllowance, r.now.Since, count) {
			r.mute(lane, "it lists badly signed transactions")
		}
	}
}

// blame charges the listers that were asked for a run for keeping its bodies back.
func (r *Replica) blame(asked pool.Set, run *pool.Run) {
	for lane := range r.junk.withheld {
		if asked.Has(lane) && !r.junk.withheld[lane].take(withheldAllowance, r.now.Since, len(run.Txs)) {
			r.mute(lane, "it lists transactions and does not give their bodies")
		}
	}
}

func (r *Replica) mute(lane int, reason string) {
	if r.lanes.Mute(lane) {
		r.Logger.Warn("ignoring an operator's lane for a while", "operator", lane, "reason", reason)
	}
}
