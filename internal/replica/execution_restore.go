package replica

import (
	"fmt"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
	"tidewater/internal/store/history"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// restore brings the ledger back to the last checkpoint. The blocks above it are
// then ordered again. It uses state if that is of the same checkpoint.
func (ex *execution) restore(last *history.Checkpoint, state ledgerState) error {
	checkpoint := ledger.GenesisCheckpoint(ex.Genesis)
	if last != nil {
		var err error
		if checkpoint, err = ledger.DecodeCheckpoint(last.Ledger); err != nil {
			return fmt.Errorf("cannot read the last checkpoint: %w", err)
		}
	}
	ex.joining.service.Passed(checkpoint.Size)
	var err error
	if state.orderer == nil || state.checkpoint.Block.Height != checkpoint.Block.Height {
		state, err = ex.rebuildHeld(checkpoint)
	}
	if protocol.CodeOf(err) != 0 && last != nil {
		// The node had joined, and stopped before it had the feed's recent past. It starts from nothing, and fetches that.
		ex.joining.hollow = &storedCheckpoint{checkpoint, last.Certificate}
		state, err = ex.rebuild(ledger.GenesisCheckpoint(ex.Genesis), nil)
	}
	if err != nil {
		return fmt.Errorf("cannot restore the last checkpoint: %w", err)
	}
	ex.install(state)
	// The blocks above the checkpoint are ordered again, but need no signature checked twice.
	for i := range state.later {
		tx := ex.pool.Tx(state.later[i].Ref)
		if tx.Done, tx.Reached = true, pool.Output; !state.later[i].ID.InBundle() { // a bundle's verdict comes with its body
			tx.Check.Settle(pool.Valid)
		}
	}
	ex.retain(state.checkpoint, false, state.pending)
	// Nothing that was read may be forgotten before a newer checkpoint is final.
	ex.chain.retained[0].logEnd = max(ex.Log.Mark(wal.OwnerReplica), ex.Log.First())
	if ex.joining.hollow != nil {
		return ex.keepFor(checkpoint)
	}
	return nil
}

// keepFor has the first retained checkpoint keep the window of a stored one, and what was pending at it.
func (ex *execution) keepFor(checkpoint *ledger.Checkpoint) error {
	pending, err := ledger.PendingAt(ledger.Config{Genesis: ex.Genesis}, checkpoint, detached)
	if err != nil {
		return fmt.Errorf("cannot read the checkpoint of block %d: %w", checkpoint.Block.Height, err)
	}
	kept := &ex.chain.retained[0]
	ex.pin(&kept.pins, pending)
	kept.window, kept.pending = checkpoint.Window, append(kept.pending, pending...)
	return nil
}

// resumeRetention prunes, sparing what a peer needs to join from the checkpoint offered.
func (ex *execution) resumeRetention(last, offered *history.Checkpoint) error {
	if offered != nil && offered != last {
		older, err := ledger.DecodeCheckpoint(offered.Ledger)
		if err != nil {
			return fmt.Errorf("cannot read the last certified checkpoint: %w", err)
		}
		if err := ex.keepFor(older); err != nil {
			return err
		}
	}
	// Retention may have to free a full disk before anything can be written.
	ex.Archive.SetFloor(ex.chain.retained[0].logEnd, ex.chain.retained[0].window)
	return ex.Archive.MakeRoom()
}

// start returns the block of the checkpoint that was restored.
func (ex *execution) start() *consensus.Block {
	// The log does not say which blocks had a commit, but each had a certificate first.
	ex.chain.moved, ex.pledged = ex.now.Since, ex.machine.Status().Certified.Height
	if base := ex.chain.base.Block; base.Height > 0 {
		ex.noteFinalRules(base)
	}
	return ex.chain.base.Block
}

// restored returns the block of the last final checkpoint, and what is kept as pending with it.
func (ex *execution) restored() (*consensus.Block, []*pool.Tx) {
	return ex.chain.base.Block, ex.chain.retained[len(ex.chain.retained)-1].pending
}
