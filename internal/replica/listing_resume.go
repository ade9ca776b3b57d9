package replica

import (
	"cmp"
	"slices"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// When every operator stops at once, each comes back with reports that the others
// lack, and with transactions that too few lanes list. This file gets those moving
// before the first new block, which is when the usual means would begin.

// maxPrechecked bounds the signatures that are checked while the peers are awaited.
const maxPrechecked = 1 << 16

// replayOwn takes an own segment from the log.
func (ls *listing) replayOwn(s *lane.Segment) {
	ls.noteSigned(&s.Header)
	for _, e := range s.Entries.All() {
		if e.Run.IsBundle() { // see trustOwnLane
			ls.enabled = true
		} else {
			markListed(e.Run, true)
		}
	}
}

// recoverLane finishes a restart of the lane that a crash cut short. It takes the restored checkpoint's block.
func (ls *listing) recoverLane(base *consensus.Block) { ls.own.writer.Recover(ls.ownAbove(base)) }

func (ls *listing) ownAbove(b *consensus.Block) []*lane.Segment {
	return ls.lanes.From(ls.Self, b.Cut[ls.Self].Height+1)
}

// resume queues for relay what the other lanes list and the own lane lacks. It takes the restored checkpoint's block, and what was pending then.
func (ls *listing) resume(base *consensus.Block, wasPending []*pool.Tx) {
	pending := map[protocol.Ref]bool{}
	for _, tx := range wasPending {
		if !tx.Listed && !tx.Done {
			pending[tx.Ref] = true
		}
	}
	var verdicts pool.Memo[bool] // so that only one lane's entry costs a lookup
	stillOpen := func(e lane.Entry) bool {
		open, known := verdicts.Get(e.Number)
		if !known {
			open = slices.ContainsFunc(e.Run.Txs, func(tx *pool.Tx) bool { return !tx.Listed && pending[tx.Ref] })
			verdicts.Put(e.Number, open)
		}
		return open
	}
	// Segments of one time list the same runs, which are then in the cache.
	for _, s := range slices.SortedStableFunc(ls.lanes.All(), func(a, b *lane.Segment) int { return cmp.Compare(a.Frontier, b.Frontier) }) {
		// Of what the checkpoint's cut took, all that is not pending is done with.
		beyond := s.Height > base.Cut[s.Lane].Height
		var open []lane.Entry
		for _, e := range s.Entries.All() {
			if s.Lane != ls.Self && (beyond || stillOpen(e)) && !e.Run.Listed() {
				open = append(open, e)
			}
		}
		ls.noteEntries(s.Lane, open)
	}
	ls.precheck(ls.ownAbove(base))
}

// precheck verifies what the own lane lists and the feed lacks. The verdicts on
// it are gone, so the first blocks would wait for every signature.
func (ls *listing) precheck(own []*lane.Segment) {
	var unchecked []*pool.Tx
	for _, s := range own {
		for _, e := range s.Entries.All() {
			for _, tx := range e.Run.Txs {
				if tx.Body != nil && tx.Check.Verdict() == pool.Unknown && len(unchecked) < maxPrechecked {
					unchecked = append(unchecked, tx)
				}
			}
		}
	}
	if len(unchecked) > 0 {
		ls.Env.Go(Seal, func() Event { ls.checker.Settle(unchecked); return nil })
	}
}

// awaitsLedger reports whether the lane's restart waits until the ledger shows what became of the old chain. That
// is nearly all final if the network has gone on, and every peer would have to fetch it again.
func (sg *signer) awaitsLedger() bool {
	last := sg.lanes.Latest(sg.Self)
	if !sg.mustRestart || last == nil || sg.execution.stuck() || sg.state == Joining {
		return false
	}
	past := last.Frontier + protocol.SpanOf(nearHead)
	return sg.execution.result().Time < past && past <= sg.head.Time
}

// mayKeepTime says whether the lane can go on through a join, with nothing new in it. With f operators dead the watermark
// waits for it, though the quorum may do without its vote. A new key must wait for the ledger. So must
// a restart, until the cuts of a network that goes on have left little of the old chain to list again.
func (sg *signer) mayKeepTime() bool {
	last := sg.lanes.Latest(sg.Self)
	if !sg.own.maySign() || sg.rekey || last == nil {
		return false
	}
	_, untaken := sg.lanes.Open()
	passed := sg.lanes.Watermark() >= last.Frontier+protocol.SpanOf(nearHead) && sg.finalLag() <= maxLag
	return !sg.mustRestart || passed && untaken <= lane.MaxSegmentTxs
}
