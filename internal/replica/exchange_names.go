package replica

import (
	"tidewater/internal/core/pool"
	"tidewater/internal/net/peer"
)

// Any client can make short names clash, at either end of a link, and before or after a segment is sent.
// So they are only a hint, which an author gives in the first copy of a segment. Every later copy has whole
// names, and whichever end finds a hint unclear has such a copy sent. See journal/short-names.md.

// findWanted returns the run that a peer asks for, or nil.
func (xc *exchange) findWanted(by int, name pool.Name) *pool.Run {
	run := xc.pool.Find(name)
	if run == nil && xc.clashes(name) {
		xc.outlets[by].unclear = true
	}
	return run
}

func (xc *exchange) clashes(name pool.Name) bool { return name.Short() && xc.pool.Clashes(name.Key) }

// clarify sends a peer the own segments again, if it has asked for a short name that means several runs here.
func (xc *exchange) clarify(to int) {
	if o := &xc.outlets[to]; o.unclear {
		o.unclear = false
		xc.stopHints(to)
		xc.resendOpen(to)
	}
}

// stopHints gives a peer whole names for a while.
func (xc *exchange) stopHints(to int) { xc.namedUntil[to] = xc.now.Since + suspicion }

// unclear drops a segment if one of its short names may mean several runs, and reports whether it did.
func (xc *exchange) unclear(from int, w *waiting, name pool.Name) bool {
	clashes := xc.clashes(name)
	if clashes {
		xc.misled(from, w)
	}
	return clashes
}

// misled drops a segment whose short names have failed.
// This node's lag is never the cause, so the sender is fined even while it trails.
func (xc *exchange) misled(from int, w *waiting) {
	xc.inbox.senders[from].futile.Fine(futileRate, xc.now.Since, w.Len()+w.wanted)
	xc.counts.Misled++
	xc.refuseHints(from)
}

// refuseHints tells a segment's sender to use whole names for a while.
func (xc *exchange) refuseHints(from int) { xc.Env.Send(from, peer.Lane, []byte{tagUnclear}) }
