package node

import (
	"cmp"

	"tidewater/internal/door/desk"
	"tidewater/internal/net/clock"
	"tidewater/internal/replica"
	"tidewater/internal/store/archive"
	"tidewater/protocol"
)

// backend is the node as its desk sees it: see desk.Backend.
type backend struct{ *node }

func (b backend) Draft(frames []desk.Frame) desk.Draft { return b.intake.Draft(frames) }

func (b backend) State() desk.State {
	state := StateOf(b.status.Load(), b.archive, b.clock)
	state.Behind = cmp.Or(state.Behind, b.lackOfSpace())
	return state
}

// StateOf describes an operator to its desk.
func StateOf(status *replica.Status, feed *archive.Archive, own *clock.Clock) desk.State {
	behind := status.Behind
	now, inStep := own.Read()
	if !inStep { // after a pause, the status is as old as the time
		behind = cmp.Or(behind, "checking its clock against the other operators'")
	}
	var archived protocol.Stamp
	if head := feed.Head(); head != nil {
		archived = head.Result.Time
	}
	return desk.State{Notary: &status.Notary, Clock: now, Behind: behind, NeedlessUntil: status.NeedlessUntil, Lag: (now - status.Result.Time).Duration(), ArchiveLag: (now - archived).Duration(),
		PeersAdmit: status.PeersAdmit, Excused: status.Excuse.At(now), Lingering: (*desk.Lingering)(status.Lingering),
		Horizon: status.Horizon, Crossover: status.Crossover}
}

func (b backend) Positions(ids []protocol.ID, positions []uint64) {
	b.replica.Positions(positions[:0], ids)
}
