package replica

import (
	"slices"

	"tidewater/internal/core/lane"
	"tidewater/protocol"
)

func (ls *listing) sealLane() {
	now, joining := ls.sealTime(), ls.state == Joining
	if ls.sameTick(ls.own.sealed, now) || !joining && (!ls.maySign() || !ls.rekeyLane()) {
		return
	}
	if ls.own.sealed = now; joining && !ls.mayKeepTime() || ls.awaitsLedger() {
		ls.pulse()
		return
	}
	if stranded := !joining && !ls.own.mustRestart && ls.stranded(); stranded || ls.own.mustRestart {
		whole := stranded || ls.rival.wholeLog
		if ls.restartLane(ls.execution.dead()); whole { // after a stale disk, the heights that it skips may be its own
			ls.own.strandedAt = ls.own.writer.Height()
		}
	}
	if ls.lanes.Full() || ls.own.writer.Unsealed() == 0 && ls.resting() {
		ls.pulse()
		return
	}
	for more := true; more; more = ls.own.writer.Unsealed() > 0 && !ls.lanes.Full() {
		ls.publishSegment(ls.Author.Seal(ls.own.writer, ls.now.Clock, ls.acks()))
	}
}

// awaitsLedger reports whether the lane's restart waits until the ledger shows what became of the old chain. That
// is nearly all final, and every peer would have to fetch it again. A network that needs the lane leaves nobody Trailing.
func (ls *listing) awaitsLedger() bool {
	last := ls.lanes.Latest(ls.Self)
	return ls.state == Trailing && ls.own.mustRestart && last != nil && ls.execution.result().Time < last.Frontier+protocol.SpanOf(nearHead)
}

// resting reports whether the lane may go without an empty segment.
func (ls *listing) resting() bool {
	if !ls.lanes.Resting() {
		return false
	}
	due := ls.execution.checkpointDue()
	return ls.now.Clock < due || due <= ls.lanes.Latest(ls.Self).Frontier
}

// mayKeepTime says whether the lane can go on through a join, with nothing in it. With f operators dead the watermark
// waits for it, though the quorum may do without its vote. A restart or a new key must wait for the ledger.
func (ls *listing) mayKeepTime() bool {
	return ls.maySign() && !ls.own.mustRestart && !ls.own.rekey && ls.lanes.Latest(ls.Self) != nil
}

// acks promises nothing new during a join, which may drop what arrives meanwhile.
func (ls *listing) acks() []uint64 {
	if ls.state == Joining {
		return slices.Clone(ls.lanes.Latest(ls.Self).Acks)
	}
	return ls.lanes.Acks()
}

func (ls *listing) publishSegment(s *lane.Segment) {
	ls.keep(s, true)
	ls.chargeEntries(&s.Header, s.Entries.Len(), s.Txs)
	height := s.Height
	if after := ls.own.strandedAt; after > 0 {
		ls.rival.skip(after, height)
		ls.own.strandedAt = 0
	}
	ls.Env.Synced(func() { ls.own.synced.Store(height) })
	ls.tellKeyNote(s.Header)
	ls.exchange.broadcast(s)
}
