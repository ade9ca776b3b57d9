package replica

import (
	"encoding/binary"
	"testing"

	"tidewater/internal/consensus"
	"tidewater/internal/lane"
	"tidewater/internal/pool"
	"tidewater/protocol"
)

// listingReplica returns a replica that may list, and a source of fresh, full frames.
func listingReplica(t *testing.T) (*Replica, func() pool.Mention) {
	t.Helper()
	r := nineOperators(t)
	r.pool, r.Author, r.now.InStep = pool.New(), faithful{}, true
	r.own = ownLane{writer: lane.NewWriter(r.Genesis, 0, protocol.KeyFromSeed([32]byte{})), rejoined: true}
	count := uint64(0)
	return r, func() pool.Mention {
		items := make([]pool.Item, pool.MaxRun)
		for i := range items {
			count++
			binary.BigEndian.PutUint64(items[i].Ref[24:], count)
			items[i].Body = protocol.Tx{0}
		}
		return pool.MentionOf(items)
	}
}

func TestTrustedClientsCannotGetAnHonestLaneBarred(t *testing.T) {
	r, frame := listingReplica(t)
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

func TestWhatTheDoorMayAdmitIsListedThoughPeersFillTheLane(t *testing.T) {
	r, frame := listingReplica(t)
	room := 4 * r.reserve()
	r.noteRoom(consensus.GenesisBlock(9), []int{room})
	offered := r.OfferRoom()
	var pending []*pool.Tx
	for len(pending) < room {
		run := r.pool.Resolve(frame())
		for lister := 1; lister < 9; lister++ {
			run.Listers.Add(lister)
		}
		r.tryRelay(run, 0)
		pending = append(pending, run.Txs...)
	}
	r.sweep(pending, nil)
	relayed := int(r.counts.Listed)
	for range offered / pool.MaxRun {
		r.admit(&Arrival{Source: &pool.Source{Credit: maxCredit}, Run: frame()})
	}
	if listed := int(r.counts.Listed) - relayed; offered == 0 || relayed == 0 || listed != offered {
		t.Errorf("the door was offered %d, and %d were listed after %d relays", offered, listed, relayed)
	}
}
