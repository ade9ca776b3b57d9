package archive_test

import (
	"math/rand/v2"
	"testing"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/store/archive"
	"tidewater/internal/store/archive/feedtest"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// BenchmarkFill fills a hole on the real disk from every core, with pages whose signatures count as verified.
func BenchmarkFill(b *testing.B) {
	feed := feedtest.New(21, 1)
	feed.PayloadBytes, feed.Bundles = 89, feedtest.Crowd(rand.New(rand.NewPCG(1, 2)), 32)
	pages, bytes := make([]*protocol.Proven, 800), 0
	for i := range pages {
		pages[i] = feed.Next(2500).Proven()
		bytes += pages[i].Bodies().Size()
	}
	head := feed.Next(1).Proven()
	b.SetBytes(int64(bytes))
	for b.Loop() {
		dir := b.TempDir()
		log, err := wal.Open(disk.ForFolder(dir), dir, wal.Options{})
		if err != nil {
			b.Fatal(err)
		}
		a, err := archive.Open(log, feed.Genesis, archive.Options{})
		if err != nil || a.ImportVerified(head) != nil {
			b.Fatal("the archive did not take its head", err)
		}
		var group errgroup.Group
		group.SetLimit(5)
		for _, page := range pages {
			group.Go(func() error { return a.ImportVerified(page) })
		}
		if err := group.Wait(); err != nil || len(a.Missing()) > 0 || log.Close() != nil {
			b.Fatal("the hole was not filled", err)
		}
	}
}
