package replica

import (
	"tidewater/internal/core/lane"
	"tidewater/protocol"
)

// This file keeps track of what the own lane has signed, with which key, and whether it may sign more.

// noteSigned takes a header that the lane signed before this process began.
func (ls *listing) noteSigned(h *lane.Header) { ls.own.writer.Resume(h) }

// forgot reports whether evidence is a header of the own lane, at the least height or above, that the log lacks.
// If so, the lane goes on above it.
func (ls *listing) forgot(evidence []byte, least uint64) bool {
	in := protocol.NewReader(evidence)
	header := lane.ReadHeader(in, ls.Genesis)
	if in.Finish() != nil || header.Lane != ls.Self || header.Height < least || !ls.own.writer.Forgot(&header) || !header.Verify(ls.Genesis) {
		return false
	}
	ls.noteSigned(&header)
	return true
}

// unsigned reports whether a height is above all that the lane is known to have signed.
func (ls *listing) unsigned(height uint64) bool {
	return height > max(ls.own.writer.Height(), ls.leastHeight())
}

// syncedHeight is that of the last own segment that is durable.
func (ls *listing) syncedHeight() uint64 { return ls.own.synced.Load() }

// requireRestart makes the next segment begin a new chain.
func (ls *listing) requireRestart() { ls.own.mustRestart = true }

// leaveChain is for every start, since an old disk that nobody exposes would fork the chain that it
// holds. A log that has ever been stale is not whole: it may end with own segments that were fetched back.
func (ls *listing) leaveChain(whole bool) {
	if ls.own.writer.Height() > 0 && !ls.SharesKey || !whole {
		ls.requireRestart()
		ls.rival.wholeLog = whole
	}
}

func (ls *listing) rejoined() bool { return ls.own.rejoined }

// suspend stops the lane from signing until rejoin.
func (ls *listing) suspend() { ls.own.rejoined = false }

// rejoin takes the peers' verdict on this operator's disk.
func (ls *listing) rejoin(stale bool) {
	ls.rival.waiting, ls.own.rejoined, ls.own.stale = false, true, stale
	if !stale {
		ls.trustOwnLane()
		return
	}
	// An old disk's reports are long ordered, and peers would have to fetch them.
	ls.distrustOwnLane()
	ls.restartLane(func(protocol.ID) bool { return true })
}

// noteStale takes agreement's word on whether this operator still has no vote.
func (ls *listing) noteStale(stale bool) { ls.own.stale = stale }

// noteNewKey says that the seat's key has changed, and whether this process had the old one.
func (ls *listing) noteNewKey(hadKey bool) {
	own := &ls.own
	own.rekey, own.unbroken = true, hadKey && !own.rekey && own.rejoined && !own.stale
}

// rekeyLane moves the own lane to a new key, and reports whether it may be sealed. It waits
// for the seam, whose cut is the last to take the old key's segments. The rest are signed
// again as they were, so that the ledger reads what it would have read with no change.
func (ls *listing) rekeyLane() bool {
	if !ls.own.rekey {
		return true
	}
	moves := ls.own.writer.Height() < ls.leastHeight()
	if moves && ls.machine.Status().Final < ls.seat.committee.Seam().Result.Height {
		return false
	}
	if moves && (!ls.own.unbroken || ls.own.mustRestart) {
		ls.restartLane(ls.execution.dead())
	}
	open, _ := ls.lanes.Open()
	if ls.own.writer.Rekey(ls.seat.key, ls.leastHeight(), open); moves {
		ls.lanes.Abandon()
	}
	ls.own.rekey = false
	return true
}

func (ls *listing) tellKeyNote(h lane.Header) {
	if ls.KeyNote != nil && ls.machine.Status().Certified.Height > 0 {
		ls.Env.Synced(func() { ls.KeyNote.Keep(h.Append(nil)) })
	}
}
