package replica

import (
	"slices"
	"testing"

	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/archive/feedtest"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

func TestBlocksUnderOneCertificateAreArchivedWithoutACopy(t *testing.T) {
	source := feedtest.New(5, 1)
	log, err := wal.Open(disk.NewMemory(1), "data", wal.Options{})
	must(t, err)
	feed, err := archive.Open(log, source.Genesis, archive.Options{RecentBytes: 64 << 10})
	must(t, err)
	var final finals
	var edge protocol.Edge
	var entries []protocol.Entry
	for _, count := range []int{0, 300, 1, 0, 77, 20, 9, 0} {
		block := source.Next(count)
		sealed := &ledger.Sealed{Entries: block.Entries, Span: edge.Extend(protocol.Leaves(block.Entries))}
		for _, tx := range block.Txs {
			sealed.Txs = append(sealed.Txs, &pool.Tx{Body: protocol.Unit(tx)})
		}
		final = finals{certificate: block.Certificate, blocks: append(final.blocks, sealed), locs: append(final.locs, block.Log(log)...)}
		entries = append(entries, block.Entries...)
	}
	must(t, final.appendTo(feed))

	if _, kept := feed.Recent(0); kept {
		t.Error("all the blocks stay in memory, past the limit")
	}
	if page, _ := feed.Recent(feed.Size() - 1); &page.Entries[0] != &final.blocks[6].Entries[0] {
		t.Error("the entries were copied")
	}
	for _, entry := range entries {
		receipt, err := feed.Receipt(entry.ID)
		must(t, err)
		must(t, receipt.Verify(source.Genesis))
		rest, err := feed.Read(archive.Range{From: entry.Position, To: feed.Size()}, 1<<20, true)
		must(t, err)
		if must(t, rest.Verify(source.Genesis)); !slices.Equal(rest.Entries, entries[entry.Position:rest.End()]) {
			t.Fatalf("other entries come from position %d", entry.Position)
		}
	}
}
