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
func (ol *ownLane) reserve() int { return ledger.MaxRoom(ol.Genesis) / 32 }

// fullRoom is Replica.Room, and so must be safe from any goroutine.
func (ol *ownLane) fullRoom() int { return ledger.MaxRoom(ol.Genesis) - 2*ol.reserve() }

// backlogged reports whether entries that are not final yet have nearly used up the
// room. The next final blocks give it back.
func (ol *ownLane) backlogged() bool {
	return ol.room < 2*ol.reserve() && ol.granted >= 2*ol.reserve()
}

// noteRoom takes the room that a final block left, less what the lane has listed since.
func (ol *ownLane) noteRoom(block *consensus.Block, room []int) {
	ol.granted = room[ol.Self]
	ol.room = ol.granted - ol.writer.Unsealed()
	for _, s := range ol.lanes.From(ol.Self, block.Cut[ol.Self].Height+1) {
		ol.room -= s.Txs
	}
}
