package replica

import (
	"bytes"
	"slices"
	"sync"

	"tidewater/protocol"
)

// Lingering is what a final checkpoint holds of format 1 as pending though it has expired. Nothing
// else of that format that expired before Time can take a position after it. It never changes.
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
	// Whoever asks first sorts them, since liars can make them too many for any stage to wait for.
	return &Lingering{k.checkpoint.Time, sync.OnceValues(func() ([]protocol.ID, []protocol.Ref) {
		slices.SortFunc(ids, func(a, b protocol.ID) int { return bytes.Compare(a[:], b[:]) })
		slices.SortFunc(bare, func(a, b protocol.Ref) int { return bytes.Compare(a[:], b[:]) })
		return ids, bare
	})}
}
