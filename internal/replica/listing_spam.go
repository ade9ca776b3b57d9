package replica

import (
	"time"

	"tidewater/internal/core/pool"
	"tidewater/internal/net/budget"
	"tidewater/internal/set"
	"tidewater/protocol"
)

// Among issuers, vetting also declines what no pass covers, and spends little on a lane that lists much of that.
// See journal/lanes-that-list-spam.md.

// Passes decides what the own lane may list on the word of f or fewer: see pass.Book. Once it has, one more liar makes the order need it.
type Passes interface {
	Vouch(lane int, body protocol.Unit, ref protocol.Ref) bool
	Vouched(ref protocol.Ref) bool
	// Share tells the peers of a unit's passes.
	Share(body protocol.Unit)
	// FreeCalls returns how many calls with no pass one operator may take in a second.
	FreeCalls() int
}

// A lane is spamming once it lists over twice its free part of what is declined here, and until it has listed none for spamMemory. Bodies are
// then fetched on its word only at spamFetches, in calls and relayBytes. A holder can make an honest lane do that. What it forwards needs no fetch, and goes on.
const spamMemory = 5 * time.Second

var spamFetches = budget.Rate{PerSecond: 200, Burst: 200}

// Each call that is declined or spurned counts as spamWaste bodies of no use.
const spamWaste = 4

type spam struct {
	until             time.Duration
	declined, fetches budget.Meter
}

func (vt *vetting) spamming(lane int) bool { return vt.now.Since < vt.spam[lane].until }

func (vt *vetting) allSpamming(lanes set.Set) bool {
	for l := range lanes.All() {
		if !vt.spamming(l) {
			return false
		}
	}
	return lanes.Len() > 0
}

// vouches has passes or the free part pay for a transaction on a lane's word, and reports whether they have.
// Only a well-signed one can be paid for, or a forger could spend any account's pass.
func (vt *vetting) vouches(lane int, tx *pool.Tx) bool {
	return vt.Passes == nil || tx.Body != nil && tx.Check.Verdict() == pool.Valid && vt.Passes.Vouch(lane, tx.Body, tx.Ref)
}

func (vt *vetting) vouched(tx *pool.Tx) bool { return vt.Passes == nil || vt.Passes.Vouched(tx.Ref) }

// declines is for a checked run that few lanes list. It reports whether all that is unlisted of it is well signed, and none of it paid for.
func (vt *vetting) declines(run *pool.Run) bool {
	if run.Relay&declined == 0 {
		vt.judge(run, run.Listers)
	}
	return run.Relay&declined != 0
}

// judge asks the passes about a run on the word of some of its listers, and charges those if it is declined.
func (vt *vetting) judge(run *pool.Run, listers set.Set) {
	lister := vt.Self
	for lister = range listers.All() {
		break
	}
	run.Relay |= declined
	for _, tx := range run.Txs {
		if unlisted(tx) && (vt.vouches(lister, tx) || tx.Check.Verdict() != pool.Valid) {
			run.Relay &^= declined
		}
	}
	if run.Relay&declined == 0 {
		return
	}
	free, weight := vt.Passes.FreeCalls(), run.BodyBytes()/relayBytes
	for l := range listers.All() {
		s := &vt.spam[l]
		s.declined.Fine(budget.Rate{PerSecond: 2 * free, Burst: 4*free + 1}, vt.now.Since, run.Calls())
		if vt.spamming(l) || !s.declined.Left(vt.now.Since) {
			s.until = vt.now.Since + spamMemory
		}
		if run.Relay&sought != 0 { // its size was not known when it was wanted
			s.fetches.Fine(spamFetches, vt.now.Since, weight)
		}
		vt.exchange.noteWaste(l, spamWaste*(run.Calls()+weight))
	}
}

// mayFetch charges a lane that is spamming for bodies that are wanted on its word.
func (vt *vetting) mayFetch(lane, calls int) bool {
	return !vt.spamming(lane) || vt.spam[lane].fetches.Take(spamFetches, vt.now.Since, calls)
}

// spurns is for a run whose bodies are not affordable. It reports whether all its listers are spamming, so that it is not worth another try.
func (vt *vetting) spurns(run *pool.Run) bool {
	if !vt.allSpamming(run.Listers) {
		return false
	}
	for l := range run.Listers.All() { // so that their segments' runs go on being asked for without bodies
		vt.exchange.noteWaste(l, spamWaste*run.Calls())
	}
	return true
}
