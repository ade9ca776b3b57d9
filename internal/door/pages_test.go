package door_test

import (
	"encoding/binary"
	"slices"
	"testing"

	"tidewater/internal/door/doortest"
	"tidewater/protocol"
)

func TestAReplayThatReadsAheadSkipsNothing(t *testing.T) {
	network := doortest.Start(t, nil)
	const replayDistance = 1 << 17
	size := uint64(0)
	// The large transactions make pages end short of where the read-ahead starts.
	for _, block := range []struct{ count, payload int }{{3000, 8}, {2000, 1000}, {replayDistance, 8}} {
		model, txs := network.Sign(0, block.payload), make([]protocol.Tx, block.count)
		for i := range txs {
			txs[i] = slices.Clone(model) // the feed does not check signatures
			binary.BigEndian.PutUint64(txs[i].Payload(), size)
			size++
		}
		network.Seal(txs...)
	}
	for from, end := range map[uint64]uint64{0: 8000, 1001: size} {
		s := connect(t, network)
		s.send(&protocol.Follow{From: from})
		s.readFeed(from, end)
	}
}
