package node

import (
	"tidewater/internal/gateway"
	"tidewater/protocol"
)

// backend is the node as its gateway sees it: see gateway.Backend.
type backend struct{ *node }

func (b backend) Receive() gateway.Ticket { return b.intake.receive() }

func (b backend) State() gateway.State {
	status, now := b.status.Load(), b.clock.Now()
	var archived protocol.Stamp
	if head := b.archive.Head(); head != nil {
		archived = head.Result.Time
	}
	return gateway.State{Clock: now, Behind: status.Behind, Lag: (now - status.Result.Time).Duration(), ArchiveLag: (now - archived).Duration()}
}

func (b backend) Positions(ids []protocol.ID, positions []uint64) {
	b.replica.Positions(positions[:0], ids)
}
