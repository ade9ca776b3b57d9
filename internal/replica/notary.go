package replica

import (
	"tidewater/internal/core/ledger"
	"tidewater/protocol"
)

// Notary lets the desk say that IDs will never be ordered: see desk.Notary. Any goroutine may use it.
type Notary struct {
	sealer *ledger.Sealer
	seat   seat
	self   int
}

func (r *Replica) notary() Notary { return Notary{r.execution.currentSealer(), r.seat, r.Self} }

// Seek is ledger.Sealer.Seek.
func (n *Notary) Seek(id protocol.ID, size uint64) (position uint64, placed bool) {
	return n.sealer.Seek(id, size)
}

// SignNevers returns nil unless the operator has a key in the latest committee that it knows of.
func (n *Notary) SignNevers(lists [][]protocol.ID) []protocol.Never {
	if n.seat.key == nil || n.seat.committee.Epoch != n.seat.committee.Latest().Epoch {
		return nil
	}
	return n.seat.committee.SignNevers(n.self, n.seat.key, lists)
}
