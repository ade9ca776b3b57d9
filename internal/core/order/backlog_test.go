package order

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"tidewater/protocol"
)

func refOf(number int) (ref protocol.Ref) {
	binary.BigEndian.PutUint64(ref[:], uint64(number))
	return ref
}

func liveHeap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// BenchmarkLonely has five liars each keep a million entries pending that can never be output,
// and then times snapshots and ordinary traffic.
func BenchmarkLonely(b *testing.B) {
	const each, liars = 1_000_000, 5
	for _, sharing := range []int{1, liars} {
		b.Run(fmt.Sprintf("listed-by-%d", sharing), func(b *testing.B) {
			before, o := liveHeap(), New(defaults(21))
			for first := 0; first < liars; first += sharing {
				for i := range each {
					s := o.Add(refOf(o.Pending()))
					for lane := first; lane < first+sharing; lane++ {
						o.Report(lane, s, Stamp(2*i))
					}
				}
			}
			now := Stamp(2 * each)
			o.Advance(slices.Repeat([]Stamp{now}, 21), nil)
			heap, began := liveHeap()-before, time.Now()
			size, took := len(o.snapshot()), time.Since(began)
			var out []Output
			for b.Loop() {
				for i := range 1000 {
					s := o.Add(refOf(-1 - i))
					now += 50
					for lane := range 21 {
						o.Report(lane, s, now)
					}
				}
				out = o.Advance(slices.Repeat([]Stamp{now}, 21), out[:0])
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(b.Elapsed().Seconds()*1e3/float64(b.N), "us/tx")
			b.ReportMetric(heap/1e6, "heap-MB")
			b.ReportMetric(float64(size)/1e6, "snapshot-MB")
			b.ReportMetric(took.Seconds()*1e3, "snapshot-ms")
		})
	}
}

// BenchmarkBacklog orders a million single transactions in one block. Halfway through, every lane
// stops for the length of the outage, each at a different point in the traffic.
func BenchmarkBacklog(b *testing.B) {
	const count, lanes = 1_000_000, 21
	for _, outage := range []time.Duration{0, time.Minute, 24 * time.Hour} {
		b.Run(fmt.Sprint("outage-", outage), func(b *testing.B) {
			r := rand.New(rand.NewPCG(1, 1))
			var sites [8][]Stamp
			for site := range sites {
				sites[site] = row(lanes, func(int) Stamp { return below(r, 150*ms) })
			}
			var listed [lanes][]keyed // stamps, and transactions in place of entries
			for tx := range count {
				for lane, delay := range pick(r, sites[:]...) {
					at := Stamp(25*tx) + delay + below(r, 5*ms)
					if at > 25*count/2 {
						at += protocol.SpanOf(outage)
					}
					listed[lane] = append(listed[lane], keyed{at, entryID(tx)})
				}
			}
			for _, lane := range listed {
				slices.SortFunc(lane, func(a, b keyed) int { return cmp.Compare(a.key, b.key) })
				for i := 1; i < len(lane); i++ {
					lane[i].key = max(lane[i].key, lane[i-1].key+1)
				}
			}
			var o *Order
			before := liveHeap()
			for b.Loop() {
				o = New(defaults(lanes))
				for tx := range count {
					o.Add(refOf(tx))
				}
				for lane, txs := range listed {
					for _, tx := range txs {
						o.Report(lane, Slot(tx.id), tx.key)
					}
				}
				if out := o.Advance(slices.Repeat([]Stamp{Missing - 1}, lanes), nil); len(out) != count {
					b.Fatalf("%d out", len(out))
				}
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(b.Elapsed().Seconds()*1e6/count/float64(b.N), "us/tx")
			b.ReportMetric((liveHeap()-before)/1e6, "heap-MB")
			b.ReportMetric(float64(o.Stats().Tiles)/count, "tiles/tx")
			runtime.KeepAlive(&listed)
		})
	}
}
