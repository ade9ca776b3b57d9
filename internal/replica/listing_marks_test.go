package replica

import (
	"slices"
	"testing"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
)

func TestAForgeryIsNotTakenForALostBody(t *testing.T) {
	for _, lost := range []bool{false, true} {
		b := newBench(t).ready()
		own, forged := b.frame, forgeryOf(b.frame, 0)
		signature := forged.Tx().Signature()
		forged = pool.Item{Ref: forged.Ref, ID: forged.ID, Body: slices.Concat(own.Body[:len(own.Body)-len(signature)], signature[:])}
		if lost {
			own = pool.Stub(own.ID, own.Body.Tx().Signature())
		}
		in := ledger.Input{Block: &consensus.Block{Height: 1, Parent: b.execution.chain.base.Block.Hash(), Cut: make([]consensus.Tip, 9)}, Segments: make([][]*lane.Segment, 9)}
		for lister, item := range map[int]pool.Item{b.Self: own, 1: forged} {
			entries := []lane.Entry{{Stamp: 1, Run: b.pool.Adopt(pool.Draft(item))}}
			in.Segments[lister] = []*lane.Segment{{Header: lane.Header{ByID: true, Frontier: 1}, Entries: lane.EntriesOf(entries)}}
		}
		b.execution.chain.orderer.Order(in)
		for range 2 { // checkpoints
			pending := b.execution.chain.orderer.Freeze()
			b.listing.withdrawBodiless(b.execution.keyless(pending), pending)
			b.settleDown()
		}
		if withdrawn := b.listing.lost > 0; withdrawn != lost {
			t.Errorf("the body is lost: %t, and the report is withdrawn: %t", lost, withdrawn)
		}
	}
}
