package replica

import (
	"math"

	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
	"tidewater/internal/store/disk"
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

// rebuild touches no state, so it may run on any goroutine.
func (ex *execution) rebuild(checkpoint *ledger.Checkpoint, window ledger.Window) (ledgerState, error) {
	return ex.rebuildFrom(ledger.Legacy{}, checkpoint, window)
}

func (ex *execution) rebuildFrom(legacy ledger.Legacy, checkpoint *ledger.Checkpoint, window ledger.Window) (state ledgerState, err error) {
	state.checkpoint = checkpoint
	config := ledger.Config{Genesis: ex.Genesis, Rules: ex.Rules, NamesBytes: ex.NamesBytes, Spill: (&disk.Spill{Create: ex.Archive.Scratch}).Put}
	for lane := range ex.Genesis.N() {
		if lane != ex.Self && ex.Published == nil {
			config.Unheeded.Add(lane)
		}
	}
	state.orderer, state.sealer, err = legacy.Restore(config, checkpoint, window, detached)
	if err == nil {
		state.pending = state.orderer.Freeze().Txs()
	}
	return state, err
}

func (ex *execution) install(state ledgerState) {
	ex.chain = chain{orderer: state.orderer, base: state.checkpoint, epoch: ex.chain.epoch + 1,
		result: state.checkpoint.Result(), horizon: state.checkpoint.Horizon, crossover: state.checkpoint.Crossover(),
		moved: ex.now.Since, retained: ex.chain.retained}
	ex.sealer.Store(state.sealer)
	ex.takeFinal(state.checkpoint.Block)
	ex.listing.noteRoom(state.checkpoint.Block, state.orderer.Room())
	ex.listing.reviewHeld()
}

// rebuildNoted rebuilds the ledger at the last checkpoint that the archive knows
// of. It leaves any trouble for restore to meet.
func (ex *execution) rebuildNoted() (state ledgerState) {
	_, loc, err := ex.Archive.Checkpoint(math.MaxUint64)
	if err != nil {
		return state
	}
	record, err := history.ReadCheckpoint(ex.Log, ex.Genesis, loc)
	if err != nil {
		return state
	}
	if checkpoint, err := ledger.DecodeCheckpoint(record.Ledger); err == nil {
		state, _ = ex.rebuildHeld(checkpoint)
	}
	return state
}

// rebuildHeld is rebuild from the archive.
func (ex *execution) rebuildHeld(checkpoint *ledger.Checkpoint) (ledgerState, error) {
	state, err := ex.rebuild(checkpoint, ex.Archive.Entries)
	if err == nil {
		// They only save work, so a hole among them is no matter.
		state.later, _ = ex.Archive.Entries(checkpoint.Size, min(ex.Archive.Size(), checkpoint.Size+maxLater))
	}
	return state, err
}

const maxLater = 1 << 20
