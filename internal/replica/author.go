package replica

import (
	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// Author makes the only two things that an operator says on its own word: its
// lane and, while it leads, its cuts. Tests replace it to try the other operators.
// Its methods run on the replica's goroutine.
type Author interface {
	// List enters a run that arrived at stamp.
	List(w *lane.Writer, run *pool.Run, stamp protocol.Stamp)
	// Seal makes the next segment: see lane.Writer.Seal.
	Seal(w *lane.Writer, now protocol.Stamp, acks []uint64) *lane.Segment
	// Propose makes the next cut: see lane.Lanes.Propose.
	Propose(lanes *lane.Lanes, parent []consensus.Tip) ([]consensus.Tip, bool)
	// Observe tells the state of agreement, once a tick.
	Observe(consensus.Status)
}

// Faithful is the Author that the protocol asks for.
type Faithful struct{}

func (Faithful) List(w *lane.Writer, run *pool.Run, stamp protocol.Stamp) { w.List(run, stamp) }

func (Faithful) Seal(w *lane.Writer, now protocol.Stamp, acks []uint64) *lane.Segment {
	return w.Seal(now, acks)
}

func (Faithful) Propose(lanes *lane.Lanes, parent []consensus.Tip) ([]consensus.Tip, bool) {
	return lanes.Propose(parent)
}

func (Faithful) Observe(consensus.Status) {}
