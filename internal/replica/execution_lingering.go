package replica

import (
	"bytes"
	"slices"
	"sync"

	"tidewater/protocol"
)

// Lingering is the format 1 transactions that have expired but are still
// pending at a final checkpoint. No other format 1 transaction that expired
// before Time can take a position after that checkpoint. A Lingering never
// changes.
type Lingering struct {
	Time protocol.Stamp
	// Names gives the IDs of those, and the references of any that an earlier release left bare, both sorted.
	// It is nil while Time is zero.
	Names func() ([]protocol.ID, []protocol.Ref)
}

func (k *retained) lingering() *Lingering {
	var ids []protocol.ID
	var bare []protocol.Ref
	for _, tx := range k.pending {
		switch {
		case tx.Expiry() >= k.checkpoint.Time, tx.IsBundle():
		case !tx.Bare():
			ids = append(ids, tx.ID)
		default:
			bare = append(bare, tx.Ref)
		}
	}
	// Sort on first use, because liars can make the lists too long to sort in a
	// stage.
	return &Lingering{k.checkpoint.Time, sync.OnceValues(func() ([]protocol.ID, []protocol.Ref) {
		slices.SortFunc(ids, func(a, b protocol.ID) int { return bytes.Compare(a[:], b[:]) })
		slices.SortFunc(bare, func(a, b protocol.Ref) int { return bytes.Compare(a[:], b[:]) })
		return ids, bare
	})}
}
