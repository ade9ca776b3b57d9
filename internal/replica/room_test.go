package replica

import (
	"encoding/binary"
	"testing"

	"tidewater/internal/consensus"
	"tidewater/internal/lane"
	"tidewater/internal/pool"
	"tidewater/protocol"
)

func TestTrustedClientsCannotGetAnHonestLaneBarred(t *testing.T) {
	r := nineOperators(t)
	r.pool, r.Author, r.now.InStep = pool.New(), faithful{}, true
	r.own = ownLane{writer: lane.NewWriter(r.Genesis, 0, protocol.KeyFromSeed([32]byte{})), rejoined: true}
	count := uint64(0)
	frame := func() pool.Mention {
		items := make([]pool.Item, pool.MaxRun)
		for i := range items {
			count++
			binary.BigEndian.PutUint64(items[i].Ref[24:], count)
			items[i].Body = protocol.Tx{0}
		}
		return pool.MentionOf(items)
	}
	// No block takes the lane, so nothing tells it that all it lists is lonely.
	room := 2 * r.reserve()
	for i := range 2 * room / pool.MaxRun {
		r.noteRoom(consensus.GenesisBlock(9), []int{room})
		r.admit(&Arrival{Source: &pool.Source{Credit: maxCredit}, Run: frame()})
		if i%3 == 0 {
			r.lanes.Add(r.own.writer.Seal(0, make([]uint64, 9)))
		}
	}
	if listed := int(r.counts.Listed); listed != room-r.reserve() || !r.backlogged() {
		t.Errorf("clients had %d listed, want %d; they are refused: %v", listed, room-r.reserve(), r.backlogged())
	}
	var pending []*pool.Tx
	for len(pending) < room {
		pending = append(pending, r.pool.Resolve(frame()).Txs...)
	}
	if r.sweep(pending, nil); int(r.counts.Listed) != room {
		t.Errorf("%d listed after a sweep, want %d", r.counts.Listed, room)
	}
}
