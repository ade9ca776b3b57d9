package replica

import (
	"testing"

	"tidewater/internal/archive"
	"tidewater/internal/consensus"
	"tidewater/internal/disk"
	"tidewater/internal/history"
	"tidewater/internal/lane"
	"tidewater/internal/ledger"
	"tidewater/internal/pool"
	"tidewater/internal/wal"
	"tidewater/protocol"
)

// A power cut can fall between a checkpoint's record and the one that moves the mark.
func TestSegmentsAreReadBackAfterACheckpointThatLostItsMark(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	config := nineOperators(t).Config
	g := config.Genesis
	log, err := wal.Open(disk.NewMemory(1), "data", wal.Options{})
	must(err)
	config.Log, config.Key = log, protocol.KeyFromSeed([32]byte{0})
	config.Archive, err = archive.Open(log, g, archive.Options{})
	must(err)

	body, err := protocol.SignTx(g.Network(), protocol.KeyFromSeed([32]byte{99}), 1, protocol.Second, nil)
	must(err)
	item := pool.Item{Body: body}
	item.ID, item.Ref = body.Names(g.Network())
	list := func(p *pool.Pool, author int) *lane.Segment {
		writer := lane.NewWriter(g, author, protocol.KeyFromSeed([32]byte{byte(author)}))
		writer.List(p.Resolve(pool.MentionOf([]pool.Item{item})), 1)
		return writer.Seal(protocol.Second, make([]uint64, g.N()))
	}
	recorder := history.NewRecorder(log)
	recorder.Segment(list(pool.New(), 1), false)
	recorder.Checkpoint(&history.Checkpoint{Block: consensus.GenesisBlock(g.N()), Mark: log.End(), Ledger: ledger.GenesisCheckpoint(g).Bytes()})
	log.SetMark(wal.OwnerReplica, 0)
	_, err = log.Sync()
	must(err)

	r, err := Open(config)
	must(err)
	late := list(r.pool, 2)
	r.recorder.Segment(late, false)
	_, err = log.Sync()
	must(err)

	r, err = Open(config)
	must(err)
	if held := r.lanes.From(2, late.Height); len(held) != 1 || held[0].Hash != late.Hash {
		t.Error("a restart lost a synced segment that lists a run from below the checkpoint's mark")
	}
}
