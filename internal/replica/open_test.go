package replica

import (
	"testing"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/history"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

func must(t testing.TB, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

// emptyDisk is operator 0 of nine, with nothing in its log.
func emptyDisk(t *testing.T) Config { return emptyDiskOf(t, operators(t, 9)) }

func emptyDiskOf(t testing.TB, config Config) Config {
	log, err := wal.Open(disk.NewMemory(1), "data", wal.Options{})
	must(t, err)
	config.Log, config.Key = log, protocol.KeyFromSeed([32]byte{0})
	config.Archive, err = archive.Open(log, config.Genesis, archive.Options{})
	must(t, err)
	return config
}

func signedItem(t testing.TB, g *protocol.Genesis, nonce uint64) pool.Item {
	body, err := protocol.SignTx(g.Network(), protocol.KeyFromSeed([32]byte{99}), nonce, 10*protocol.Second, nil)
	must(t, err)
	item := pool.Item{Body: protocol.Unit(body)}
	item.ID, item.Ref = body.Names(g.Network())
	return item
}

// firstCheckpoint is of one block, in which lane 0 alone lists lonely, and all list the rest.
func firstCheckpoint(t *testing.T, g *protocol.Genesis, lonely pool.Item, rest ...pool.Item) *ledger.Checkpoint {
	return firstSealed(t, g, lonely, rest...).Checkpoint
}

func firstSealed(t *testing.T, g *protocol.Genesis, lonely pool.Item, rest ...pool.Item) *ledger.Sealed {
	orderer, sealer, err := ledger.Restore(ledger.Config{Genesis: g}, ledger.GenesisCheckpoint(g), nil, detached)
	must(t, err)
	p, in := pool.New(), ledger.Input{Block: &consensus.Block{Height: 1, Parent: consensus.GenesisBlock(g.N()).Hash()}}
	for author := range g.N() {
		writer := lane.NewWriter(g, author, protocol.KeyFromSeed([32]byte{byte(author)}))
		for _, item := range append(rest, lonely) {
			if run := p.Adopt(pool.Draft(item)); author == 0 || item.Ref != lonely.Ref {
				run.Txs[0].Check.Settle(pool.Valid)
				writer.List(run, protocol.Second)
			}
		}
		s := writer.Seal(3*protocol.Second, make([]uint64, g.N()))
		in.Segments = append(in.Segments, []*lane.Segment{s})
		in.Block.Cut = append(in.Block.Cut, consensus.Tip{Height: s.Height, Hash: s.Hash, Frontier: s.Frontier})
	}
	return sealer.Seal(orderer.Order(in))
}

// A node once had no room until it had published a block, and dropped what its door admitted.
func TestALaneHasItsRoomFromTheCheckpointOn(t *testing.T) {
	r, err := Open(emptyDisk(t))
	must(t, err)
	g := r.Genesis
	r.listing.own.rejoined, r.now.InStep = true, true
	if r.listing.arrive(r.Draft([]Frame{{Source: new(pool.Source), Items: []pool.Item{signedItem(t, g, 1)}}})); r.counts.Listed != 1 {
		t.Errorf("it listed nothing after a start, and is behind for the reason %q", r.behind())
	}
	joined, err := r.execution.rebuild(firstCheckpoint(t, g, signedItem(t, g, 2)), nil)
	must(t, err)
	if r.execution.install(joined); r.listing.own.room != ledger.MaxRoom(g)-2 {
		t.Errorf("after a join with one lonely and one unsealed, the room is %d of %d", r.listing.own.room, ledger.MaxRoom(g))
	}
}

// A start once read and hashed that checkpoint's whole window too, and gave up at a hole.
func TestWhatWasPendingAtTheCheckpointOnOfferNeedsNoWindow(t *testing.T) {
	r, err := Open(emptyDisk(t))
	must(t, err)
	lonely := signedItem(t, r.Genesis, 1)
	offered := firstCheckpoint(t, r.Genesis, lonely, signedItem(t, r.Genesis, 2))
	if offered.Window == offered.Size {
		t.Fatal("the window is empty")
	}
	must(t, r.execution.resumeRetention(new(history.Checkpoint), &history.Checkpoint{Ledger: offered.Bytes()}))
	if kept := r.execution.chain.retained[0].pending; len(kept) != 1 || kept[0].Ref != lonely.Ref {
		t.Errorf("%d transactions are kept, want the pending one", len(kept))
	}
}

// A power cut can fall between a checkpoint's record and the one that moves the mark.
func TestSegmentsAreReadBackAfterACheckpointThatLostItsMark(t *testing.T) {
	config := emptyDisk(t)
	g, log := config.Genesis, config.Log
	item := signedItem(t, g, 1)
	list := func(p *pool.Pool, author int) *lane.Segment {
		writer := lane.NewWriter(g, author, protocol.KeyFromSeed([32]byte{byte(author)}))
		writer.List(p.Adopt(pool.Draft(item)), 1)
		return writer.Seal(protocol.Second, make([]uint64, g.N()))
	}
	recorder := history.NewRecorder(log)
	recorder.Segment(list(pool.New(), 1), false)
	recorder.Checkpoint(&history.Checkpoint{Block: consensus.GenesisBlock(g.N()), Mark: log.End(), Ledger: ledger.GenesisCheckpoint(g).Bytes()})
	log.SetMark(wal.OwnerReplica, 0)
	_, err := log.Sync()
	must(t, err)

	r, err := Open(config)
	must(t, err)
	late := list(r.pool, 2)
	r.recorder.Segment(late, false)
	_, err = log.Sync()
	must(t, err)

	r, err = Open(config)
	must(t, err)
	if held := r.lanes.From(2, late.Height); len(held) != 1 || held[0].Hash != late.Hash {
		t.Error("a restart lost a synced segment that lists a run from below the checkpoint's mark")
	}
}
