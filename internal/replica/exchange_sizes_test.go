package replica

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/internal/net/peer"
	"tidewater/protocol"
)

// heavy returns the nth run of so many transactions, which share one body.
func heavy(nth, count int, body protocol.Unit) *pool.Run {
	items := make([]pool.Item, count)
	for i := range items {
		items[i].Body = body
		binary.BigEndian.PutUint64(items[i].Ref[24:], uint64(nth*pool.MaxRun+i+1))
	}
	return pool.Draft(items...)
}

// drain checks each message sent against its link's limit, confirms the supplies, and returns the bytes of one kind.
func (b *bench) drain(tag byte) (bytes int) {
	for b.settleDown(); len(b.sent.unsynced) > 0; b.sent.unsynced = b.sent.unsynced[1:] {
		b.sent.unsynced[0]()
	}
	for _, message := range b.sent.all {
		if limit := peer.DefaultLimits[ClassOf(message[0])].Message; len(message) > limit {
			b.t.Errorf("message %d has %d bytes, and its link takes %d", message[0], len(message), limit)
		}
		if message[0] == tag {
			bytes += len(message)
		}
		b.exchange.confirmed(1)
	}
	b.sent.all = nil
	return bytes
}

func TestTheLargestLaneMessagesFitTheirLink(t *testing.T) {
	longest := make(protocol.Unit, protocol.MaxTxSize)
	for name, c := range map[string]struct {
		tag   byte
		least int
		cause func(*bench)
	}{
		"a segment of bodies": {TagSegment, maxPushed, func(b *bench) {
			for i := range lane.MaxSegmentTxs {
				run := heavy(i, 1, longest[:2048])
				run.Form = pool.Bodies
				b.listing.own.writer.List(run, protocol.Stamp(i)<<32)
			}
			b.exchange.broadcast(b.listing.own.writer.Seal(0, make([]uint64, b.Genesis.N())))
		}},
		"a fetched segment": {TagSegment, lane.MaxSegmentTxs * len(protocol.Hash{}), func(b *bench) {
			for i := range lane.MaxSegmentTxs {
				b.listing.own.writer.List(numbered(uint64(i)), 1)
			}
			b.keep(b.listing.own.writer.Seal(0, make([]uint64, b.Genesis.N())), false)
			b.exchange.serveSegments(lane.Request{Peer: 1, From: 1, To: math.MaxUint64})
		}},
		"wants": {tagWant, maxOwed, func(b *bench) {
			b.exchange.sendWants(1, slices.Repeat([]pool.Name{madeUp(0).Name()}, maxOwed), needBulk)
		}},
		"the bodies of the largest run": {TagSupply, pool.MaxRun * protocol.MaxTxSize, func(b *bench) {
			// It is asked for again until it is whole.
			name := b.pool.Adopt(heavy(0, pool.MaxRun, longest)).Name()
			b.exchange.serveRuns(1, []pool.Name{name}, needBodies)
			b.now.Since += waitAgain
			b.exchange.serveRuns(1, []pool.Name{name}, needBodies)
			b.now.Since -= waitAgain
		}},
		"the largest run in bulk": {TagSupply, pool.MaxRun * pool.StubSize, func(b *bench) {
			b.exchange.serveRuns(1, []pool.Name{b.pool.Adopt(heavy(0, pool.MaxRun, longest)).Name()}, needBulk)
		}},
		"the largest parcels": {TagSupply, 3 * (maxParcel - len(longest)), func(b *bench) {
			var names []pool.Name
			for nth := range 3 {
				names = append(names, b.pool.Adopt(heavy(nth, maxParcel/len(longest), longest)).Name())
			}
			b.exchange.serveRuns(1, names, needBodies)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			b, bytes := benchOf(t, protocol.MaxOperators-(protocol.MaxOperators-1)%4), 0
			c.cause(b)
			for range 1500 {
				bytes += b.drain(c.tag)
				b.now.Since += time.Millisecond
				b.exchange.supply(1)
			}
			if bytes < c.least {
				t.Errorf("%d bytes were sent, of at least %d", bytes, c.least)
			}
		})
	}
}
