package replica

import (
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/fifo"
	"tidewater/protocol"
)

// relayed works out Status.RelayedUntil.
//
// A transaction that has expired here may have reached another operator in time. Once a final
// block's time is past its expiry, it can be ordered only if that block's cut has it. So when the
// relay has worked through the cut, the transaction is in the own lane or will never have a position.
type relayed struct {
	until  protocol.Stamp
	blocks fifo.Queue[publication] // that the relay has not worked through, for maxTurnWait at most
}

type publication struct {
	block *consensus.Block
	at    time.Duration
}

// awaitRelays takes a block that has just been published.
func (ls *listing) awaitRelays(block *consensus.Block) {
	ls.relay.published = ls.now.Clock
	ls.relayed.blocks.Push(publication{block, ls.now.Since})
}

// noteRelayed moves RelayedUntil on. A liar can withhold bodies, so no block waits longer than maxTurnWait.
func (ls *listing) noteRelayed() {
	blocks := &ls.relayed.blocks
	if !ls.reporting() || ls.execution.trailing() { // so it relays nothing, and a later block must stand for these
		*blocks = fifo.Queue[publication]{}
	}
	for p := blocks.First(); p != nil && (ls.workedThrough(p.block) || ls.now.Since-p.at >= maxTurnWait); p = blocks.First() {
		ls.relayed.until = blocks.Pop().block.Watermark()
	}
}

// workedThrough reports whether nothing in a block's cut still waits to be relayed.
func (ls *listing) workedThrough(block *consensus.Block) bool {
	for l, tip := range block.Cut {
		if ls.relay.lines.byLane[l].reaches(tip.Frontier) {
			return false
		}
	}
	doubts := &ls.relay.doubts
	return len(ls.sweep.left) == 0 && (len(doubts.runs) == 0 || doubts.reviewed >= block.Watermark())
}
