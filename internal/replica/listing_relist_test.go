package replica

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// unsigned returns a frame of transactions that differ only in their signatures, as if a door had checked them.
func (b *bench) unsigned(nth, count, payload int) Frame {
	body, err := protocol.SignTx(b.Genesis.Network(), keyOf(99), uint64(nth), 10*protocol.Second, make([]byte, payload))
	must(b.t, err)
	frame := Frame{Stamp: b.now.Clock, Items: make([]pool.Item, count)}
	for i := range frame.Items {
		item := &frame.Items[i]
		item.Body = binary.BigEndian.AppendUint32(append(protocol.Tx{}, body[:len(body)-4]...), uint32(i))
		item.ID, item.Ref = item.Body.Names(b.Genesis.Network())
	}
	return frame
}

func (b *bench) advance(length time.Duration) {
	b.now.Since, b.now.Clock = b.now.Since+length, b.now.Clock+protocol.SpanOf(length)
	b.lanes.SetTime(b.now.Time)
}

// reopened returns the operator after a restart on its disk.
func (b *bench) reopened() *bench {
	_, err := b.Log.Sync()
	must(b.t, err)
	r, err := Open(b.Config)
	must(b.t, err)
	again := &bench{Replica: r, t: b.t, sent: b.sent}
	again.now = b.now
	again.listing.recoverLane(again.execution.start())
	again.listing.resume(again.execution.restored())
	return again.ready()
}

// lastChain returns the stamps that the own lane has given since its last restart.
func (b *bench) lastChain() (stamps map[protocol.Ref]protocol.Stamp, txs int) {
	open, _ := b.lanes.Open()
	for _, s := range open {
		if s.Restarts() {
			stamps, txs = map[protocol.Ref]protocol.Stamp{}, 0
		}
		for _, e := range s.Entries.All() {
			for i, tx := range e.Run.Txs {
				stamps[tx.Ref], txs = e.Stamp+protocol.Stamp(i), txs+1
			}
		}
	}
	return stamps, txs
}

// A frontier never passes a stamp that is still to come, so the watermark then passes no expiry either.
func TestABacklogKeepsItsStampsThroughRestartsOfTheLane(t *testing.T) {
	restart := func(b *bench) *bench {
		b = b.reopened()
		b.listing.mustRestart = true
		return b
	}
	for name, fault := range map[string]func(*bench) *bench{
		"one": restart,
		"two": func(b *bench) *bench {
			b = restart(b)
			b.listing.sealLane()
			return restart(b)
		},
		"a crash after the first segment": func(b *bench) *bench {
			b.listing.restartLane(b.execution.dead())
			b.listing.publishSegment(b.listing.own.writer.Seal(b.now.Clock, b.lanes.Acks()))
			return b.reopened()
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t).ready()
			for nth := range lane.MaxSegmentTxs/pool.MaxRun + 2 {
				b.advance(100 * time.Millisecond)
				b.read(b.unsigned(nth, pool.MaxRun, 0))
				b.listing.sealLane()
			}
			first, count := b.lastChain()
			b.advance(time.Minute)
			b = fault(b)
			b.listing.sealLane()
			again, txs := b.lastChain()
			if txs != count {
				t.Fatalf("the new chain lists %d of %d", txs, count)
			}
			for ref, stamp := range first {
				if again[ref] != stamp {
					t.Fatalf("a stamp has moved by %v", (again[ref] - stamp).Duration())
				}
			}
		})
	}
}

// While references count, as they do just after an upgrade, the old chain may yet make a second signature pending.
func TestARestartedLaneListsASecondSignatureAgainOnlyWhileReferencesCount(t *testing.T) {
	for _, byID := range []bool{false, true} {
		b := newBench(t).ready()
		b.advance(100 * time.Millisecond)
		frame := b.unsigned(0, 2, 0)
		first, again := b.pool.Adopt(pool.Draft(frame.Items[0])), frame.Items[1]
		first.Txs[0].Check.Settle(pool.Valid)
		b.read(Frame{Stamp: frame.Stamp, Items: []pool.Item{again}})
		b.listing.sealLane()

		in := ledger.Input{Block: &consensus.Block{Height: 1, Parent: b.execution.chain.base.Block.Hash()}}
		for author := range b.Genesis.N() {
			header := lane.Header{ByID: byID, Lane: author, Frontier: protocol.Second}
			in.Segments = append(in.Segments, []*lane.Segment{{Header: header, Entries: lane.EntriesOf([]lane.Entry{{Stamp: 1, Run: first}})}})
			in.Block.Cut = append(in.Block.Cut, consensus.Tip{Frontier: header.Frontier})
		}
		if b.execution.chain.result = b.execution.sealer.Load().Seal(b.execution.chain.orderer.Order(in)).Result; b.execution.chain.result.Size != 1 {
			t.Fatal("the first signature has no position")
		}
		b.listing.restartLane(b.execution.dead())
		b.settleDown()
		if listed := slices.Contains(b.listed(), again.Ref); listed == byID {
			t.Errorf("by ID: %t; the second signature is listed again: %t", byID, listed)
		}
	}
}
