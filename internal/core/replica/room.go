package replica

import (
	"tidewater/internal/core/consensus"
	"tidewater/internal/core/ledger"
)

// The ledger bars a lane with too many lonely IDs, and any entry may turn out
// lonely: clients choose whom they send to, and a leader which lanes a block takes.
// So the own lane lists no more than the last final block left it room for.

// reserve is the room that only the sweep may use, so that lanes which are full can
// still list each other's lonely IDs.
func (r *Replica) reserve() int { return ledger.MaxRoom(r.Genesis) / 32 }

// Room returns how many entries may wait to be final before clients are refused, if
// none is lonely. It is safe from any goroutine.
func (r *Replica) Room() int { return ledger.MaxRoom(r.Genesis) - 2*r.reserve() }

// backlogged reports whether entries that are not final yet have nearly used up the
// room. That befalls all operators at once, so clients must be told.
func (r *Replica) backlogged() bool {
	return r.own.room < 2*r.reserve() && r.own.granted >= 2*r.reserve()
}

// noteRoom takes the room that a final block left, less what the lane has listed since.
func (r *Replica) noteRoom(block *consensus.Block, room []int) {
	r.own.granted = room[r.Self]
	r.own.room = r.own.granted - r.own.writer.Unsealed()
	for _, s := range r.lanes.From(r.Self, block.Cut[r.Self].Height+1) {
		r.own.room -= s.Txs
	}
}
