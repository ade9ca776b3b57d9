package section

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"tidewater/internal/store/archive"
	"tidewater/internal/store/archive/feedtest"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// BenchmarkSection times what an operator does for one section, from the archive to the root.
// Calls have 89 bytes, in bundles of about three. It times the present unless the name says past.
func BenchmarkSection(b *testing.B) {
	const calls = protocol.MaxSectionCalls
	random := rand.New(rand.NewPCG(1, 2))
	zipf := rand.NewZipf(random, 1.1, 1, 2_000_000)
	uneven := func(account, _ []byte) { binary.BigEndian.PutUint64(account, (zipf.Uint64()+1)*0x9e3779b97f4a7c15) }
	for _, c := range []struct {
		name    string
		recent  int
		rewrite func(account, payload []byte)
	}{
		{"uneven", 0, uneven},
		{"all-new", 0, func(account, payload []byte) {
			binary.BigEndian.PutUint64(account, random.Uint64())
			binary.BigEndian.PutUint16(payload, uint16(random.Uint32()))
		}},
		{"shared-prefixes", 0, func(account, _ []byte) { binary.BigEndian.PutUint64(account[8:], random.Uint64()) }},
		{"past", 1, nil},
	} {
		b.Run(c.name, func(b *testing.B) {
			feed := feedtest.New(21, 1)
			feed.PayloadBytes, feed.Bundles = 89, feedtest.Crowd(random, 3)
			log := must(wal.Open(disk.NewMemory(1), "data", wal.Options{MemoryBytes: 64 << 20}))
			defer log.Close()
			a := must(archive.Open(log, feed.Genesis, archive.Options{RecentBytes: c.recent}))
			for range 4 {
				page := feed.Next(calls / 4).Proven()
				for i, call := range page.Calls {
					if c.rewrite != nil && call.Index == 0 { // The present is not hashed again, so it need not be signed.
						account := call.Bundle[protocol.BundleHeaderSize:][:32]
						clear(account)
						for _, each := range page.Calls[i].Bundle.Calls() {
							c.rewrite(account, each.Payload)
						}
					}
				}
				if err := a.ImportVerified(page); err != nil {
					b.Fatal(err)
				}
			}
			builder, peeker := protocol.SectionBuilder{RootOnly: true}, archive.Peeker{Archive: a}
			b.ReportAllocs()
			for b.Loop() {
				for builder.Reset(0); builder.End() < calls; {
					page := must(peeker.Peek(builder.End()))
					builder.Add(page, page.End())
				}
				builder.Finish()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*calls), "ns/call")
		})
	}
}
