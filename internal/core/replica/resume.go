package replica

import (
	"math"
	"slices"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// When every operator stops at once, each comes back with reports that the others
// lack, and with transactions that too few lanes list. This file gets those moving
// before the first new block, which is when the usual means would begin.

// maxPrechecked bounds the signatures that are checked while the peers are awaited.
const maxPrechecked = 1 << 16

// resume queues for relay what the other lanes in the log list and the own lane lacks,
// and finishes a restart of the lane that a crash cut short.
func (r *Replica) resume() {
	r.own.writer.Recover(r.ownSinceCheckpoint())
	r.relay.resumeUntil = r.machine.Status().Certified.Height + uint64(maxLag/r.seat.committee.Params.Tick)
	pending := map[protocol.Ref]bool{}
	for _, tx := range r.chain.retained[0].pending {
		if !tx.Listed && !tx.Done {
			pending[tx.Ref] = true
		}
	}
	unlisted := func(tx *pool.Tx) bool { return !tx.Listed && pending[tx.Ref] }
	for s := range r.lanes.All() {
		// Of what the checkpoint's cut took, all that is not pending is done with.
		beyond := s.Height > r.chain.base.Block.Cut[s.Lane].Height
		r.noteEntries(s.Lane, slices.DeleteFunc(slices.Clone(s.Entries), func(e lane.Entry) bool {
			return s.Lane == r.Self || e.Run.Listed || !beyond && !slices.ContainsFunc(e.Run.Txs, unlisted)
		}))
	}
	r.precheck()
}

func (r *Replica) ownSinceCheckpoint() []*lane.Segment {
	return r.lanes.From(r.Self, r.chain.base.Block.Cut[r.Self].Height+1)
}

// resuming reports whether the network is still about where this node left it.
func (r *Replica) resuming() bool { return r.machine.Status().Certified.Height < r.relay.resumeUntil }

// precheck verifies what the own lane lists and the feed lacks. The verdicts on
// it are gone, so the first blocks would wait for every signature.
func (r *Replica) precheck() {
	var unchecked []*pool.Tx
	for _, s := range r.ownSinceCheckpoint() {
		for _, e := range s.Entries {
			for _, tx := range e.Run.Txs {
				if tx.Body != nil && tx.Check.Verdict() == pool.Unknown && len(unchecked) < maxPrechecked {
					unchecked = append(unchecked, tx)
				}
			}
		}
	}
	if len(unchecked) > 0 {
		r.Env.Go(Seal, func() Event { r.checker.Settle(unchecked); return nil })
	}
}

// resendOpen sends a peer the own segments that it has not acknowledged. It would
// not know to ask for them until both had heard from a quorum.
func (r *Replica) resendOpen(to int) {
	open, _ := r.lanes.Open()
	if latest := r.lanes.Latest(to); latest != nil && len(open) > 0 && r.resuming() {
		r.serveSegments(lane.Request{Peer: to, Lane: r.Self, From: max(latest.Acks[r.Self]+1, open[0].Height), To: math.MaxUint64})
	}
}
