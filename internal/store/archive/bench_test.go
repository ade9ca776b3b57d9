package archive

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tidewater/internal/store/archive/feedtest"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

var logEntries = flag.Int("entries", 3_000_000, "positions in BenchmarkLongLog's log")

// BenchmarkLongLog builds a log on the real disk as 150,000 transactions of 230
// bytes a second would, from 21 operators, and then reads it.
func BenchmarkLongLog(b *testing.B) {
	r := &rig{TB: b, feed: feedtest.New(21, 1), fsys: disk.OS{}, dir: b.TempDir()}
	r.feed.PayloadBytes = 230 - protocol.TxOverhead
	check(b, r.start(Options{}))
	defer func() { check(b, r.log.Close()) }()
	var ids []protocol.ID
	var spent, slowest time.Duration
	var written wal.Loc
	random := rand.New(rand.NewPCG(1, 1))
	for r.Size() < uint64(*logEntries) {
		block := r.feed.Next(1500)
		page := pageOf(block, block.Log(r.log))
		start, end := time.Now(), r.log.End()
		check(b, r.Append(page))
		took := time.Since(start)
		spent, slowest, written = spent+took, max(slowest, took), written+r.log.End()-end
		if ids = append(ids, block.Entries[random.IntN(1500)].ID); len(ids)%20 == 0 {
			r.sync()
		}
	}
	size := r.Size()
	b.Run("Append", func(b *testing.B) {
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(float64(spent)/float64(size), "ns/tx")
		b.ReportMetric(float64(written)/float64(size), "B/tx")
		b.ReportMetric(slowest.Seconds()*1000, "slowest-ms")
	})
	b.Run("Start", func(b *testing.B) {
		for b.Loop() {
			r.restart()
		}
	})
	b.Run("Lookup", func(b *testing.B) {
		for b.Loop() {
			_, err := r.Lookup(ids[random.IntN(len(ids))])
			check(b, err)
		}
	})
	b.Run("Miss", func(b *testing.B) {
		for b.Loop() {
			id := ids[random.IntN(len(ids))]
			id[8]++
			if _, err := r.Lookup(id); err == nil {
				b.Fatal("found a false ID")
			}
		}
	})
	b.Run("Replay", func(b *testing.B) {
		var entries uint64
		for b.Loop() {
			p, err := r.Feed(entries % size)
			check(b, err)
			entries += uint64(len(p.Entries))
		}
		b.ReportMetric(float64(entries)/b.Elapsed().Seconds(), "tx/s")
	})
}

// BenchmarkTenBillion times what grows with the feed: loading the catalog, and
// choosing tables for an ID. The tables are summaries only, with no entries.
func BenchmarkTenBillion(b *testing.B) {
	r := &rig{TB: b, feed: feedtest.New(21, 1), fsys: disk.OS{}, dir: b.TempDir()}
	check(b, r.start(Options{}))
	defer func() { check(b, r.log.Close()) }()
	for i := range uint64(10_000_000_000 / maxTableEntries) {
		t, first := r.open, feedtest.Start+protocol.Stamp(i)*protocol.Second
		t.runs, t.expiries = []run{{Range: Range{i * maxTableEntries, (i + 1) * maxTableEntries}}}, periods{{first, first + protocol.Millisecond}}
		t.bounds, t.directory.pieces = bounds{t.runs[0].To, first, first + protocol.Millisecond}, make([]pieceRef, 1)
		r.seal(0)
	}
	b.Run("Start", func(b *testing.B) {
		for b.Loop() {
			r.restart()
		}
	})
	b.Run("Miss", func(b *testing.B) {
		tx, err := protocol.SignTx(r.genesis.Network(), protocol.GenerateKey(), 0, feedtest.Start+20_000_500*protocol.Millisecond, nil)
		check(b, err)
		id, _ := tx.Names(r.genesis.Network())
		for b.Loop() {
			_, err := r.Lookup(id)
			expectCode(b, err, protocol.CodeNotFound)
		}
	})
}

// BenchmarkImport verifies a page that the archive holds already, so it leaves the disk out.
// With calls above zero, about half of the units are bundles of up to so many.
func BenchmarkImport(b *testing.B) {
	for _, calls := range []int{0, 1, 20} {
		r := &rig{TB: b, feed: feedtest.New(21, 1), fsys: disk.NewMemory(1), dir: "log"}
		r.feed.PayloadBytes, r.feed.BundleCalls = 89, calls
		check(b, r.start(Options{}))
		page := r.feed.Next(4096).Proven()
		for _, way := range []struct {
			name string
			keep func(*protocol.Proven) error
		}{{"Import", func(p *protocol.Proven) error { return r.Import(p) }}, {"ImportVerified", r.ImportVerified}} {
			b.Run(fmt.Sprintf("calls=%d/%s", calls, way.name), func(b *testing.B) {
				for b.Loop() {
					check(b, way.keep(page))
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(page.Entries)), "ns/tx")
			})
		}
		check(b, r.log.Close())
	}
}
