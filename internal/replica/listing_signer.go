package replica

import (
	"sync/atomic"

	"tidewater/internal/core/lane"
	"tidewater/protocol"
)

// signer makes the own lane's segments. It keeps track of what has been signed, with which key, and whether it may sign more.
type signer struct {
	*common
	exchange  exchangeForListing
	execution executionForListing
	machine   agreementForListing
	conduct   *conduct
	vetting   *vetting
	gate      *gate
	own       *ownLane

	mustRestart bool           // before the next segment
	strandedAt  uint64         // the last height of a stranded chain, until the next begins
	sealed      protocol.Stamp // the sealTime of the last segment
	lost        protocol.Stamp // its lane.Marks.Lost
	reopening   reopening
	fullness    fullness
	stillness   stillness
	bunching    bunching
	rival       rival
	synced      atomic.Uint64 // the height of the last that is durable, and so has been sent
	// rekey holds until the lane has moved to the seat's key. If unbroken, this process was writing it at the seam.
	rekey, unbroken bool
}

// noteSigned takes a header that the lane signed before this process began.
func (sg *signer) noteSigned(h *lane.Header) { sg.own.writer.Resume(h) }

// forgot reports whether evidence is a header of the own lane, at the least height or above, that the log lacks.
// If so, the lane goes on above it.
func (sg *signer) forgot(evidence []byte, least uint64) bool {
	in := protocol.NewReader(evidence)
	header := lane.ReadHeader(in, sg.Genesis)
	if in.Finish() != nil || header.Lane != sg.Self || header.Height < least || !sg.own.writer.Forgot(&header) || !header.Verify(sg.Genesis) {
		return false
	}
	sg.noteSigned(&header)
	return true
}

// unsigned reports whether a height is above all that the lane is known to have signed.
func (sg *signer) unsigned(height uint64) bool {
	return height > max(sg.own.writer.Height(), sg.leastHeight())
}

// syncedHeight is that of the last own segment that is durable.
func (sg *signer) syncedHeight() uint64 { return sg.synced.Load() }

// requireRestart makes the next segment begin a new chain.
func (sg *signer) requireRestart() { sg.mustRestart = true }

// leaveChain is for every start, since an old disk that nobody exposes would fork the chain that it
// holds. A log that has ever been stale is not whole: it may end with own segments that were fetched back.
func (sg *signer) leaveChain(whole bool) {
	if sg.own.writer.Height() > 0 && !sg.SharesKey || !whole {
		sg.requireRestart()
		sg.rival.wholeLog = whole
	}
}

func (sg *signer) rejoined() bool { return sg.own.rejoined }

// suspend stops the lane from signing until rejoin.
func (sg *signer) suspend() { sg.own.rejoined = false }

// rejoin takes the peers' verdict on this operator's disk.
func (sg *signer) rejoin(stale bool) {
	sg.rival.waiting, sg.own.rejoined, sg.own.stale = false, true, stale
	if !stale {
		sg.trustOwnLane()
		return
	}
	// An old disk's reports are long ordered, and peers would have to fetch them.
	sg.distrustOwnLane()
	sg.restartLane(func(protocol.ID) bool { return true })
}

// noteStale takes agreement's word on whether this operator still has no vote.
func (sg *signer) noteStale(stale bool) { sg.own.stale = stale }

// noteNewKey says that the seat's key has changed, and whether this process had the old one.
func (sg *signer) noteNewKey(hadKey bool) {
	sg.rekey, sg.unbroken = true, hadKey && !sg.rekey && sg.own.rejoined && !sg.own.stale
}

// rekeyLane moves the own lane to a new key, and reports whether it may be sealed. It waits
// for the seam, whose cut is the last to take the old key's segments. The rest are signed
// again as they were, so that the ledger reads what it would have read with no change.
func (sg *signer) rekeyLane() bool {
	if !sg.rekey {
		return true
	}
	moves := sg.own.writer.Height() < sg.leastHeight()
	if moves && sg.machine.Status().Final < sg.seat.committee.Seam().Result.Height {
		return false
	}
	if moves && (!sg.unbroken || sg.mustRestart) {
		sg.restartLane(sg.execution.dead())
	}
	open, _ := sg.lanes.Open()
	if sg.own.writer.Rekey(sg.seat.key, sg.leastHeight(), open); moves {
		sg.lanes.Abandon()
	}
	sg.rekey = false
	return true
}

func (sg *signer) tellKeyNote(h lane.Header) {
	if sg.KeyNote != nil && sg.machine.Status().Certified.Height > 0 {
		sg.Env.Synced(func() { sg.KeyNote.Keep(h.Append(nil)) })
	}
}

// trustOwnLane takes the peers' word that the log has the own lane as it is. Until then no bundle in it counts
// as listed, and nor does one in a chain that a restart has replaced.
func (sg *signer) trustOwnLane() {
	for _, e := range sg.own.writer.Chain(sg.lanes.Own()) {
		if e.Run.IsBundle() {
			markListed(e.Run, true)
		}
	}
	sg.gate.reviewHeld()
}

// distrustOwnLane shuts the gate behind every bundle in the own lane, since another history of it may be the one that counts.
func (sg *signer) distrustOwnLane() {
	for _, s := range sg.lanes.Own() {
		for _, e := range s.Entries.All() {
			if e.Run.IsBundle() {
				markListed(e.Run, false)
			}
		}
	}
}
