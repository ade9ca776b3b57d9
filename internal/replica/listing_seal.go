package replica

import (
	"slices"

	"tidewater/internal/core/lane"
	"tidewater/protocol"
)

func (sg *signer) sealLane() {
	now, joining := sg.sealTime(), sg.state == Joining
	if sg.sameTick(sg.sealed, now) || !joining && (!sg.own.maySign() || !sg.rekeyLane()) {
		return
	}
	if sg.sealed = now; joining && !sg.mayKeepTime() || sg.awaitsLedger() {
		sg.pulse()
		return
	}
	if stranded := !joining && !sg.mustRestart && sg.stranded(); stranded || sg.mustRestart {
		whole := stranded || sg.rival.wholeLog
		if sg.restartLane(sg.execution.dead()); whole { // after a stale disk, the heights that it skips may be its own
			sg.strandedAt = sg.own.writer.Height()
		}
	}
	if sg.lanes.Full() || sg.own.writer.Unsealed() == 0 && sg.resting() {
		sg.pulse()
		return
	}
	for more := true; more; more = sg.own.writer.Unsealed() > 0 && !sg.lanes.Full() {
		sg.publishSegment(sg.Author.Seal(sg.own.writer, sg.nextFrontier(), sg.acks()))
	}
}

// nextFrontier settles how far the next segment reaches. An operator that refuses all that its doors
// are checking need not wait for them, and with f others dead every block waits for its lane.
// The doors must have shown the break first, which drops the marks that the frontier has yet to reach.
func (sg *signer) nextFrontier() protocol.Stamp {
	if sg.now.OpenFor == 0 && sg.state.refuses(sg.now.Clock-sg.execution.result().Time) {
		sg.own.passed = sg.now.trueClock()
		return sg.own.passed
	}
	return sg.now.Clock
}

// resting reports whether the lane may go without an empty segment.
func (sg *signer) resting() bool {
	if !sg.lanes.Resting() {
		return false
	}
	due := sg.execution.checkpointDue()
	return sg.now.Clock < due || due <= sg.lanes.Latest(sg.Self).Frontier
}

// acks promises nothing new during a join, which may drop what arrives meanwhile.
func (sg *signer) acks() []uint64 {
	if sg.state == Joining {
		return slices.Clone(sg.lanes.Latest(sg.Self).Acks)
	}
	return sg.lanes.Acks()
}

func (sg *signer) publishSegment(s *lane.Segment) {
	sg.keep(s, true)
	sg.conduct.chargeEntries(&s.Header, s.Entries.Len(), s.Txs)
	height := s.Height
	if after := sg.strandedAt; after > 0 {
		sg.rival.skip(after, height)
		sg.strandedAt = 0
	}
	sg.Env.Synced(func() { sg.synced.Store(height) })
	sg.tellKeyNote(s.Header)
	sg.exchange.broadcast(s)
}
