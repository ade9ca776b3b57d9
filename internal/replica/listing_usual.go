package replica

import (
	"tidewater/internal/core/pool"
	"tidewater/protocol"
	"tidewater/protocol/advice"
)

// Nearly every arrival is a bundle that the door has admitted, that is new to the pool and in its turn, and that comes while the lane is
// at ease. This file lists those as admit would, without loading their bodies or asking again what a whole pass has in common.
// It never refuses or holds one: any doubt leaves it to admit. So a new reason for that in place needs one here to step aside.
// TestUsualBundlesAreListedAsAnyOther holds the two together.

// bundleFacts is what Draft reads in a bundle's header, while it has that in its cache. It is zero for format 1.
type bundleFacts struct {
	linked bool
	cost   float32
	key    pool.Key
	expiry protocol.Stamp
	after  protocol.ID
}

func (f *bundleFacts) read(bundle *pool.Run) {
	tx := bundle.Txs[0]
	header := tx.Header()
	f.after, f.linked = header.After()
	f.cost, f.key, f.expiry = advice.WeighBundle(header), bundle.Key(), tx.ID.UnitExpiry()
}

// takesUsual reports whether the lane is at ease. No arrival changes that.
func (in *intake) takesUsual() bool {
	own := in.own
	return in.gate.enabled && !in.edition.closed && own.mayList() && !own.crowded() && !in.conduct.restrains() && in.conduct.entriesAreFree() &&
		in.outcomes.lonelyWeight(own.lonely, false) < float64(own.mostLonely())
}

// listUsual lists an arrival if it is usual, and otherwise does nothing. takesUsual must hold.
func (in *intake) listUsual(a *Arrival) bool {
	own, run, facts := in.own, a.run, &a.bundle
	switch {
	case facts.key == 0 || a.refused != nil || a.forward || a.confirm || a.Late || own.hasPassed(a.Stamp),
		facts.expiry < max(own.writer.Next(a.Stamp), own.execution.horizon()) || in.Genesis.Params.TooFar(facts.expiry, a.Stamp),
		own.room <= own.reserve() || !in.outcomes.awaited.fits(a),
		facts.linked && !in.gate.mayFollow(facts.after),
		!in.pool.Enlist(run):
		return false
	}
	tx := run.Txs[0]
	own.write(run, a.Stamp, in.forms.formWithin(a, run, run.Source, len(tx.Body), protocol.BundleHeaderSize), float64(facts.cost))
	in.gate.held.open(tx.ID)
	in.forms.credit(run.Source, 1)
	in.counts.Listed++
	in.ahead = append(in.ahead, run)
	in.outcomes.await(a, run)
	return true
}
