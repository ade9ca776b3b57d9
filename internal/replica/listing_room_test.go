package replica

import (
	"encoding/binary"
	"testing"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

func TestTrustedClientsCannotGetAnHonestLaneBarred(t *testing.T) {
	r := newBench(t).ready()
	count := uint64(0)
	frame := func() []pool.Item {
		items := make([]pool.Item, pool.MaxRun)
		for i := range items {
			count++
			binary.BigEndian.PutUint16(items[i].Ref[4:], 1000) // its expiry, in milliseconds
			binary.BigEndian.PutUint64(items[i].Ref[24:], count)
			items[i].Body = protocol.Unit{0}
		}
		return items
	}
	// No block takes the lane, so nothing tells it that all it lists is lonely.
	room := 2 * r.listing.own.reserve()
	for i := range 2 * room / pool.MaxRun {
		r.listing.noteRoom(consensus.GenesisBlock(9), []int{room})
		r.read(Frame{Source: &pool.Source{Credit: maxCredit}, Items: frame()})
		if i%3 == 0 {
			r.lanes.Add(r.listing.own.writer.Seal(0, make([]uint64, 9)))
		}
	}
	if listed := int(r.counts.Listed); listed != room-r.listing.own.reserve() || !r.listing.own.backlogged() {
		t.Errorf("clients had %d listed, want %d; they are refused: %v", listed, room-r.listing.own.reserve(), r.listing.own.backlogged())
	}
	var pending []swept
	for len(pending) < room {
		for _, tx := range r.pool.Adopt(pool.Draft(frame()...)).Txs {
			pending = append(pending, r.pendingIn(tx, 1, 1, 2, 3))
		}
	}
	if r.sweepUp(pending...); int(r.counts.Listed) != room {
		t.Errorf("%d listed after a sweep, want %d", r.counts.Listed, room)
	}
}

// A newcomer inherits its seat's bar.
func TestAnOperatorWhoseLaneHasNoRoomIsNotReady(t *testing.T) {
	r := newBench(t).ready()
	for room, ready := range map[int]bool{-1: false, r.listing.own.reserve(): false, r.listing.own.reserve() + 1: true} {
		if r.listing.noteRoom(consensus.GenesisBlock(9), []int{room}); (r.behind() == "") != ready {
			t.Errorf("with room for %d, it is behind for the reason %q", room, r.behind())
		}
	}
}
