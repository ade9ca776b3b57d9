package replica

import (
	"math"

	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
	"tidewater/internal/store/history"
	"tidewater/protocol"
)

// ledgerState is both stages of the ledger at a checkpoint.
type ledgerState struct {
	checkpoint *ledger.Checkpoint
	orderer    *ledger.Orderer
	sealer     *ledger.Sealer
	pending    []*pool.Tx
	later      []protocol.Entry // the feed beyond the checkpoint, up to maxLater
}

// rebuild touches nothing in r, so it may run on any goroutine.
func (r *Replica) rebuild(checkpoint *ledger.Checkpoint, window ledger.Window) (state ledgerState, err error) {
	state.checkpoint = checkpoint
	state.orderer, state.sealer, err = ledger.Restore(ledger.Config{Genesis: r.Genesis, Rules: r.Rules}, checkpoint, window, detached)
	if err == nil {
		state.pending, _ = r.pendingOf(state.orderer)
	}
	return state, err
}

func (r *Replica) install(state ledgerState) {
	r.chain = chain{orderer: state.orderer, base: state.checkpoint, epoch: r.chain.epoch + 1,
		result: state.checkpoint.Result(), moved: r.now.Since, retained: r.chain.retained}
	r.sealer.Store(state.sealer)
	r.takeFinal(state.checkpoint.Block)
	r.noteRoom(state.checkpoint.Block, state.orderer.Room())
}

// rebuildNoted rebuilds the ledger at the last checkpoint that the archive knows
// of. It leaves any trouble for restore to meet.
func (r *Replica) rebuildNoted() (state ledgerState) {
	_, loc, err := r.Archive.Checkpoint(math.MaxUint64)
	if err != nil {
		return state
	}
	record, err := history.ReadCheckpoint(r.Log, r.Genesis, loc)
	if err != nil {
		return state
	}
	if checkpoint, err := ledger.DecodeCheckpoint(record.Ledger); err == nil {
		state, _ = r.rebuildHeld(checkpoint)
	}
	return state
}

// rebuildHeld is rebuild from the archive.
func (r *Replica) rebuildHeld(checkpoint *ledger.Checkpoint) (ledgerState, error) {
	state, err := r.rebuild(checkpoint, r.Archive.Entries)
	if err == nil {
		// They only save work, so a hole among them is no matter.
		state.later, _ = r.Archive.Entries(checkpoint.Size, min(r.Archive.Size(), checkpoint.Size+maxLater))
	}
	return state, err
}

const maxLater = 1 << 20
