package replica

import (
	"tidewater/internal/consensus"
	"tidewater/internal/ledger"
)

// The ledger bars a lane with too many lonely references, and any entry may turn out
// lonely: clients choose whom they send to, and a leader which lanes a block takes.
// So the own lane lists no more than the last final block left it room for.

// reserve is the room that only the sweep may use, so that lanes which are full can
// still list each other's lonely references.
func (r *Replica) reserve() int { return ledger.MaxRoom(r.Genesis) / 32 }

// backlogged reports whether entries that are not final yet have nearly used up the
// room. That befalls all operators at once, so clients must be told.
func (r *Replica) backlogged() bool {
	return r.own.room < 2*r.reserve() && r.own.granted >= 2*r.reserve()
}

// NoRoom is why a node is behind while its lane has no room.
const NoRoom = "waiting for a block to take its reports"

// OfferRoom returns how many transactions the door may admit, beyond those of the
// turns so far. What the door admits must be listed, or its client would never hear
// of it again, so relays leave that room alone. Call it between turns.
func (r *Replica) OfferRoom() int {
	if r.own.granted < 2*r.reserve() {
		r.own.offered = 0
		return ledger.MaxRoom(r.Genesis) // only this lane is full, and the others list it all
	}
	r.own.offered = max(r.own.room-2*r.reserve(), 0) / 2
	return r.own.offered
}

// mayRelay says whether the lane may grow on other lanes' word.
func (r *Replica) mayRelay() bool { return r.mayList() && r.own.room > r.reserve()+r.own.offered }

// noteRoom takes the room that a final block left, less what the lane has listed since.
func (r *Replica) noteRoom(block *consensus.Block, room []int) {
	r.own.granted = room[r.Self]
	r.own.room = r.own.granted - r.own.writer.Unsealed()
	for _, s := range r.lanes.From(r.Self, block.Cut[r.Self].Height+1) {
		r.own.room -= s.Txs
	}
}
