package node

import (
	"sort"
	"sync"

	"tidewater/internal/core/ledger"
	"tidewater/internal/store/history"
	"tidewater/protocol"
)

// oldestWindow is that of the oldest checkpoint in the log whose window is not pruned. The ledger
// knows only the checkpoints since its start, so it cannot rule out the pruned past for an older ID.
type oldestWindow struct {
	node *node

	mu     sync.Mutex
	first  uint64 // the archive's first position when it was sought
	window ledger.Bound
}

// leastPosition is desk.Config.LeastPosition.
func (o *oldestWindow) leastPosition(id protocol.ID) uint64 {
	n := o.node
	o.mu.Lock()
	defer o.mu.Unlock()
	if first, head := n.archive.First(), n.archive.Head(); first != o.first && head != nil {
		height := sort.Search(int(head.Result.Height), func(height int) bool { return n.windowAt(uint64(height)).From >= first })
		o.first, o.window = first, n.windowAt(uint64(height))
	}
	if id.UnitExpiry() < o.window.Oldest {
		return 0
	}
	return o.window.From
}

// windowAt returns that of the last checkpoint up to a height. If that cannot be read, the window rules nothing out.
func (n *node) windowAt(height uint64) (none ledger.Bound) {
	_, loc, err := n.archive.Checkpoint(height)
	if err != nil {
		return none
	}
	record, err := history.ReadCheckpoint(n.log, n.Genesis, loc)
	if err != nil {
		return none
	}
	checkpoint, err := ledger.DecodeCheckpoint(record.Ledger)
	if err != nil {
		return none
	}
	return ledger.BoundOf(checkpoint)
}
