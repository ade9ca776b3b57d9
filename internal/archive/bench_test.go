package archive

import (
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"tidewater/internal/archive/feedtest"
	"tidewater/internal/disk"
	"tidewater/internal/wal"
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

// BenchmarkMissAmongBillions times the choice of tables in a catalog of ten
// billion positions. The tables are only summaries, and none may hold the ID.
func BenchmarkMissAmongBillions(b *testing.B) {
	r := newRig(b, disk.NewMemory(1), Options{})
	for i := range protocol.Stamp(10_000_000_000 / maxTableEntries) {
		shelves, last := r.shelvesWithRoom()
		t := &table{bounds: bounds{uint64(i+1) * maxTableEntries, feedtest.Start + i*protocol.Second, feedtest.Start + (i+30)*protocol.Second}}
		last.include(t.bounds)
		r.shelves, last.tables = shelves, append(last.tables, t)
	}
	for b.Loop() {
		_, err := r.Lookup(protocol.ID{})
		expectCode(b, err, protocol.CodeNotFound)
	}
}
