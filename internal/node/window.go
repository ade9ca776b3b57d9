package node

import (
	"sort"
	"sync"

	"tidewater/internal/core/ledger"
	"tidewater/internal/store/history"
	"tidewater/protocol"
)

// oldestWindow is that of the oldest checkpoint on disk whose window is not pruned. The ledger
// knows only the checkpoints since its start, so it cannot rule out the pruned past for an older ID.
type oldestWindow struct {
	node *node

	mu sync.Mutex
	// These are the archive's first position and the count of bundles when it was sought.
	first   uint64
	bundles int
	// The node's own checkpoints are in its log. Those from before a join are in the reports that it has fetched.
	own, fetched ledger.Bound
}

// leastPosition is desk.Config.LeastPosition.
func (o *oldestWindow) leastPosition(id protocol.ID) uint64 {
	n := o.node
	o.mu.Lock()
	defer o.mu.Unlock()
	first, head, bundles := n.archive.First(), n.archive.Head(), n.reports.Bundles()
	if first != o.first && head != nil {
		height := sort.Search(int(head.Result.Height), func(height int) bool { return n.windowAt(uint64(height)).From >= first })
		o.first, o.bundles, o.own, o.fetched = first, 0, n.windowAt(uint64(height)), ledger.Bound{}
	}
	if id.UnitExpiry() >= o.own.Oldest && o.own.From >= first {
		return o.own.From
	}
	if bundles != o.bundles {
		var err error
		if o.fetched, err = n.reports.OldestBound(first); err == nil {
			o.bundles = bundles
		}
	}
	if id.UnitExpiry() < o.fetched.Oldest {
		return 0
	}
	return o.fetched.From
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
