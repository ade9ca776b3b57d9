package archive

import (
	"bytes"
	"testing"

	"tidewater/internal/store/archive/feedtest"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// A follower gets a large block in several pages.
func TestAllPagesOfAnImportedBlockArePeekedAtInMemory(t *testing.T) {
	feed := feedtest.New(5, 1)
	feed.BundleCalls, feed.PayloadBytes = 20, 400
	block := feed.Next(3000)
	log, err := wal.Open(disk.NewMemory(1), "data", wal.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	a, err := Open(log, feed.Genesis, Options{})
	var want []protocol.Call
	for low := 0; low < 3000 && err == nil; low += 1000 {
		bodies := block.Proven().Bodies().Slice(low, low+1000)
		page := &protocol.Proven{Certificate: block.Certificate, Entries: block.Entries[low : low+1000], Txs: bodies.Txs, Calls: bodies.Calls,
			Proof: block.Span.ProveRange(uint64(low), uint64(low+1000))}
		for _, call := range page.All() {
			want = append(want, call)
		}
		err = a.ImportVerified(page)
	}
	peeker := Peeker{Archive: a}
	for from := uint64(7); from < 3000 && err == nil; {
		var page *protocol.Proven
		if page, err = peeker.Peek(from); err != nil || page.Proof != nil {
			t.Fatalf("position %d was not in memory: %v", from, err)
		}
		for entry, call := range page.All() {
			if own := want[from]; entry != block.Entries[from] || call.Account != own.Account || call.Nonce != own.Nonce || !bytes.Equal(call.Payload, own.Payload) {
				t.Fatalf("position %d has %+v", from, entry)
			}
			from++
		}
	}
	if err != nil {
		t.Fatal(err)
	}
}
