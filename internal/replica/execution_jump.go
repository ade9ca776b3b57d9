package replica

import (
	"fmt"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/ledger"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/catchup"
	"tidewater/protocol"
)

// restoreJoined rebuilds the ledger from a checkpoint that has been fetched, and then jumps to it.
func (ex *execution) restoreJoined(joined *catchup.Joined) {
	j := &ex.joining
	block, certificate, own := joined.Checkpoint.Block, joined.Certificate, joined.Certificate == nil
	if !ex.requireRules(block) {
		return
	}
	if own {
		certificate = j.hollow.certificate
	} else if err := ex.checkHistory(block, certificate.Result); err != nil {
		ex.Env.Fail(err)
		return
	} else {
		ex.archivePledged(certificate.Result, joined.Proofs)
	}
	ex.exchange.skipBefore(func(lane int) protocol.Stamp { return block.Cut[lane].Frontier })
	fetched, orderer, sealer, base := ex.now.Since, ex.chain.orderer, ex.sealer.Load(), ex.chain.base
	ex.Env.Go(Order, func() Event {
		state, err := ex.rebuildFrom(ledger.Bequeath(orderer, sealer, base), joined.Checkpoint, joined.Window)
		return func() {
			if j.hollow = nil; err != nil {
				ex.Logger.Warn("cannot restore a checkpoint; looking for another", "height", block.Height, "error", err)
			}
			if ex.publishFinal(); err != nil || block.Height <= ex.chain.result.Height {
				j.Failed()
				return
			}
			message := "restored its last checkpoint, with the peers' help"
			if !own {
				message = "joined from a checkpoint"
				ex.counts.Joins++
			}
			ex.Logger.Info(message, "height", block.Height, "size", state.checkpoint.Size,
				"fetching", (fetched - j.Began()).Round(time.Millisecond), "restoring", (ex.now.Since - fetched).Round(time.Millisecond))
			j.Landed(ex.now.Since, own)
			ex.jump(state, certificate)
		}
	})
}

// jump goes on from a checkpoint. Only the node's own may lack a certificate.
func (ex *execution) jump(state ledgerState, certificate *protocol.Certificate) {
	block := state.checkpoint.Block
	ex.markFolder(block)
	ex.noteFinalRules(block)
	ex.install(state)
	var passed []retained
	if certificate != nil { // otherwise peers must join from an older one, and need all since
		passed, ex.chain.retained = ex.chain.retained, nil
		ex.lanes.Prune(block)
	}
	ex.listing.forgetRelays()
	ex.machine.Jump(ex.now.Since, block, certificate)
	ex.handOver(block, certificate)
	ex.rebase(state.checkpoint, certificate, state.pending)
	if certificate != nil {
		// Only after rebase has moved the floor, or backfill would fetch down to the old one, whatever is to be retained.
		ex.store(func() {
			ex.failOn(ex.Archive.Append(archive.Page{Certificate: certificate}))
			ex.joining.service.Passed(certificate.Result.Size)
		})
	}
	// Only now that rebase has pinned what is still pending: this may be the only copy of a body.
	for _, old := range passed {
		ex.pool.Unpin(&old.pins)
	}
	ex.storeFinal(block, certificate)
}

// checkHistory fails for a certified checkpoint that plainly does not continue what is final here.
// A quorum has then gone back, and this disk may be the last that holds what they signed before.
func (ex *execution) checkHistory(block *consensus.Block, theirs protocol.Result) error {
	own := ex.chain.result
	if ex.machine.Contradicts(block) || theirs.Height > own.Height && (theirs.Size < own.Size || theirs.Size == own.Size && own.Size > 0 && theirs.Root != own.Root) {
		return fmt.Errorf("the other operators' block %d does not continue this one's history, which has %d positions; keep this disk, since theirs are empty or old", block.Height, own.Size)
	}
	return nil
}
