package replica

import (
	"tidewater/internal/core/ledger"
	"tidewater/protocol"
)

// Notary lets the desk say that IDs will never be ordered, and sign its clock and sections: see desk.Notary. Any goroutine may use it.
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
	if !n.seated() {
		return nil
	}
	return n.seat.committee.SignNevers(n.self, n.seat.key, lists)
}

// SignClock reports false where SignNevers returns nil.
func (n *Notary) SignClock(nonce protocol.Hash, time protocol.Stamp) (protocol.SignedClock, bool) {
	if !n.seated() {
		return protocol.SignedClock{}, false
	}
	return n.seat.committee.SignClock(n.self, n.seat.key, nonce, time), true
}

// SignSection reports false where SignNevers returns nil.
func (n *Notary) SignSection(section *protocol.Section) (protocol.SectionVote, bool) {
	if !n.seated() {
		return protocol.SectionVote{}, false
	}
	return n.seat.committee.SignSection(n.self, n.seat.key, section), true
}

func (n *Notary) seated() bool {
	return n.seat.key != nil && n.seat.committee.Epoch == n.seat.committee.Latest().Epoch
}
