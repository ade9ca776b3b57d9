package door_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/internal/door"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/doortest"
	"tidewater/protocol"
)

func TestStreamsThatAreCheckedSideBySideAreListedAsTheyWereRead(t *testing.T) {
	r := newRig(t, func(c *door.Config, _ *desk.Config) { c.Limits.Checkers, c.Limits.Batch = 6, 16 })
	streams := []*wire{r.dial(1), r.dial(2)}
	var txs []protocol.Tx
	submit := func(stream int) {
		r.now += time.Microsecond
		txs = append(txs, r.call(uint64(len(txs))))
		streams[stream].submit(txs[len(txs)-1])
	}
	submit(0)
	submit(1)
	r.run() // which proves both
	for i := range 21 {
		submit(min(i%3, 1))
	}
	r.now += 20 * time.Millisecond
	first, _ := r.door.Next()
	second, _ := r.door.Next()
	if first.Len() != 7 || second.Len() != 14 {
		t.Fatalf("the batches have %d and %d frames, and the streams sent 7 and 14", first.Len(), second.Len())
	}
	r.door.Finish(first)
	r.take()
	r.expectListed(txs[:3]...)
	r.door.Finish(second)
	r.take()
	r.expectListed(txs...)
}

// A forgery by a proven stream sends the others back among the unproven, so streams change class while they have frames in hand.
func TestFramesAreListedAsTheyWereReadHoweverChecksEnd(t *testing.T) {
	network := doortest.Start(t, nil)
	for seed := range uint64(20) {
		r := newRigOn(network, t, func(c *door.Config, _ *desk.Config) {
			c.Limits.Checkers, c.Limits.Batch, c.Limits.SmallBatch = 12, 4, 2
		})
		random := rand.New(rand.NewPCG(seed, 0))
		var streams []*wire
		for address := range byte(7) {
			streams = append(streams, r.dial(address+1))
		}
		var txs []protocol.Tx
		var checking []*door.Batch
		for step := range 600 {
			r.now += 50 * time.Microsecond
			switch lot := random.IntN(16); {
			case step == 300:
				streams[0].submit(flipped(r.call(1000), -1))
				streams = streams[1:]
			case lot < 8:
				txs = append(txs, r.call(uint64(len(txs))))
				streams[random.IntN(len(streams))].submit(txs[len(txs)-1])
			case lot < 12:
				if batch, _ := r.door.Next(); batch != nil {
					checking = append(checking, batch)
				}
			case len(checking) > 0:
				at := random.IntN(len(checking))
				r.door.Finish(checking[at])
				checking = slices.Delete(checking, at, at+1)
				r.take()
			}
		}
		for _, batch := range checking {
			r.door.Finish(batch)
		}
		r.run()
		r.take()
		r.expectListed(txs...)
	}
}

// One forgery can make most streams unproven, and a door on four cores has three checkers.
func TestTheUnprovenGetHalfOfAnOddNumberOfCheckersAndLeaveOne(t *testing.T) {
	r := newRig(t, func(c *door.Config, _ *desk.Config) { c.Limits.Checkers, c.Limits.SmallBatch = 3, 1 })
	for address := range byte(4) {
		r.dial(address + 1).submit(r.call(uint64(address)))
	}
	r.now += 20 * time.Millisecond
	checking := 0
	for batch, _ := r.door.Next(); batch != nil; batch, _ = r.door.Next() {
		checking++
	}
	if checking != 2 {
		t.Errorf("%d batches are checked at once", checking)
	}
}
