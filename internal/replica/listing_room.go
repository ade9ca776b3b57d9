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
func (ls *listing) reserve() int { return ledger.MaxRoom(ls.Genesis) / 32 }

// fullRoom is Replica.Room, and so must be safe from any goroutine.
func (ls *listing) fullRoom() int { return ledger.MaxRoom(ls.Genesis) - 2*ls.reserve() }

// backlogged reports whether entries that are not final yet have nearly used up the
// room. The next final blocks give it back.
func (ls *listing) backlogged() bool {
	return ls.own.room < 2*ls.reserve() && ls.own.granted >= 2*ls.reserve()
}

// noteRoom takes the room that a final block left, less what the lane has listed since.
func (ls *listing) noteRoom(block *consensus.Block, room []int) {
	ls.own.granted = room[ls.Self]
	ls.own.room = ls.own.granted - ls.own.writer.Unsealed()
	for _, s := range ls.lanes.From(ls.Self, block.Cut[ls.Self].Height+1) {
		ls.own.room -= s.Txs
	}
}
