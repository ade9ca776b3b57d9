package replica

import (
	"testing"
	"time"

	"tidewater/internal/committeetest"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// rotate gives every seat a new key, and has the bench's operator hold its own.
func (b *bench) rotate() {
	var keys []*protocol.PrivateKey
	for seat := range b.Genesis.N() {
		keys = append(keys, keyOf(seat))
	}
	key := committeetest.Rotate(b.t, b.Genesis, keys, protocol.Result{})[b.Self]
	b.FindKey = func(protocol.PublicKey) *protocol.PrivateKey { return key }
}

// started returns the operator after a restart on its disk, once its peers have answered.
func (b *bench) started() *bench {
	_, err := b.Log.Sync()
	must(b.t, err)
	r, err := Open(b.Config)
	must(b.t, err)
	r.now = b.now
	r.Start()
	return (&bench{Replica: r, t: b.t, sent: b.sent}).ready()
}

func TestABacklogKeepsItsStampsThroughACrashAtARotation(t *testing.T) {
	for name, fault := range map[string]func(*bench) *bench{
		"as the handover is stored": (*bench).started,
		"after the new key's first segment": func(b *bench) *bench {
			b.succeed()
			b.listing.rekeyLane()
			b.listing.publishSegment(b.listing.own.writer.Seal(b.now.Clock, b.lanes.Acks()))
			return b.started()
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t).started()
			for nth := range lane.MaxSegmentTxs/pool.MaxRun + 2 {
				b.advance(100 * time.Millisecond)
				b.read(b.unsigned(nth, pool.MaxRun, 0))
				b.listing.sealLane()
			}
			first, count := b.lastChain()
			b.advance(time.Minute)
			b.rotate()
			b = fault(b)
			b.listing.sealLane()
			again, txs := b.lastChain()
			if txs != count || lane.TermOf(b.listing.own.writer.Height()) != 1 {
				t.Fatalf("the key of term %d lists %d of %d", lane.TermOf(b.listing.own.writer.Height()), txs, count)
			}
			for ref, stamp := range first {
				if again[ref] != stamp {
					t.Fatalf("a stamp has moved by %v", (again[ref] - stamp).Duration())
				}
			}
		})
	}
}

type keptHeader []byte

func (h keptHeader) Last() []byte { return h }
func (keptHeader) Keep([]byte)    {}
func (keptHeader) NeverRan() bool { return false }
func (keptHeader) MarkRun() error { return nil }

// The note beside the key may be a second old, and so be the retired key's.
func TestTheRetiredKeysLastHeaderExposesAnEmptyDisk(t *testing.T) {
	b := newBench(t).started()
	b.advance(time.Second)
	b.read(b.unsigned(0, 1, 0))
	b.listing.sealLane()
	b.KeyNote = keptHeader(host{b.Replica}.Latest(b.Self))
	b.rotate()
	if b.started().machine.Status().Stale {
		t.Error("the current disk counts as stale")
	}
	b.Config = emptyDiskOf(t, b.Config)
	if !b.started().machine.Status().Stale {
		t.Error("an empty disk passes for a newcomer's")
	}
}
