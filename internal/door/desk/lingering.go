package desk

import (
	"bytes"
	"cmp"
	"slices"

	"tidewater/protocol"
)

// Lingering is what the ledger held as pending at Time though it had expired. Nothing else that
// expired before Time can take a position, unless the archive has it already. Time never passes the ledger.Crossover.
type Lingering struct {
	Time protocol.Stamp
	// Names gives the IDs of those, and the references of any that an earlier release left bare, both sorted.
	// It is nil while Time is zero.
	Names func() ([]protocol.ID, []protocol.Ref)
}

// mayHold reports whether id may yet take a position. It may belong to any bare reference of its expiry.
func (l *Lingering) mayHold(id protocol.ID) bool {
	if id.Expiry() >= l.Time {
		return true
	}
	ids, bare := l.Names()
	_, known := slices.BinarySearchFunc(ids, id, func(a, b protocol.ID) int { return bytes.Compare(a[:], b[:]) })
	_, unknown := slices.BinarySearchFunc(bare, id.Expiry(), func(ref protocol.Ref, expiry protocol.Stamp) int { return cmp.Compare(ref.Expiry(), expiry) })
	return known || unknown
}
