package lane

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/pool"
	"tidewater/internal/logaddr"
	"tidewater/internal/tune"
	"tidewater/protocol"
)

// BenchmarkReport is what one lane's report costs its receiver, for 20 ms of
// 150,000 transactions a second in frames of a given length.
func BenchmarkReport(b *testing.B) {
	const txs = 3000
	for _, length := range []int{1, 4, 30} {
		for form, name := range map[pool.Form]string{pool.Short: "short", pool.Named: "named", pool.Stubs: "stubs"} {
			b.Run(fmt.Sprintf("frames_of_%d/%s", length, name), func(b *testing.B) {
				w, random := newWorld(b), rand.New(rand.NewPCG(1, 2))
				stamp := start
				for range txs / length {
					stamp += protocol.Stamp(random.ExpFloat64() * float64(20*protocol.Millisecond) * float64(length) / txs)
					w.writers[1].List(w.run(length), stamp)
				}
				wire := w.writers[1].Seal(stamp, nothing).Pack(nil, func(int) pool.Form { return form })
				for b.Loop() {
					p := ReadPacked(protocol.NewReader(wire), w.g)
					p.Guess(w.pool, nil)
					p.Lookup(w.pool.Find)
					if _, err := p.Unpack(w.pool.Adopt); err != nil {
						b.Fatal(err)
					}
				}
				b.ReportMetric(float64(len(wire))/txs, "B/entry")
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*txs), "ns/entry")
			})
		}
	}
}

// BenchmarkGuess is what the links pay for each entry of 20 lanes, at 206,000 bundles a second. Each lane lists them in its own
// order, and the pool is far larger than the processor's cache. A late bundle leaves the rest of its segment to be hashed afterwards.
func BenchmarkGuess(b *testing.B) {
	const lanes, ticks, entries, spread = 20, 250, 4120, 10
	tune.DoorHeap(4 << 30) // for its huge pages, which an operator has too
	w, random := newWorld(b), rand.New(rand.NewPCG(1, 2))
	client := key(9).WithSigner(func([]byte) (zeros protocol.Signature) { return zeros })
	var runs []*pool.Run
	for nonce := range uint64(ticks * entries) {
		bundle, err := protocol.SignBundle(w.g.Network(), start, protocol.ID{}, []protocol.UnsignedCall{{Key: client, Nonce: nonce, Payload: []byte{1}}})
		if err != nil {
			b.Fatal(err)
		}
		run := w.pool.Adopt(pool.Draft(pool.VerifiedBundle(bundle)))
		run.SetBodyRecord(logaddr.Loc(600 * run.Number()))
		run.SetListed(true)
		w.pool.Keep(run)
		runs = append(runs, run)
	}
	var wires [][]byte
	for tick, stamp := ticks-4*spread, start; tick < ticks-spread; tick++ {
		for range lanes {
			for range entries {
				stamp += protocol.Stamp(random.ExpFloat64() * float64(20*protocol.Millisecond) / entries)
				w.writers[1].List(runs[tick*entries+random.IntN(spread*entries)], stamp)
			}
			wires = append(wires, w.writers[1].Seal(stamp, nothing).Pack(nil, func(int) pool.Form { return pool.Short }))
		}
	}
	random.Shuffle(len(wires), reflect.Swapper(wires))
	for _, late := range []int{0, 1, entries} {
		b.Run(fmt.Sprintf("late=%d", late), func(b *testing.B) {
			var took []time.Duration
			confirmed := 0
			for i := 0; b.Loop(); i++ {
				began := time.Now()
				p := ReadPacked(protocol.NewReader(wires[i%len(wires)]), w.g)
				for i := range late {
					p.keys[i]++
				}
				p.Guess(w.pool, func() {})
				for i := range late {
					p.keys[i]--
				}
				if p.GuessOn(w.pool); p.Confirmed() {
					confirmed++
				}
				p.room.free()
				took = append(took, time.Since(began))
			}
			if confirmed < b.N*3/4 { // a few runs in a million find their buckets full, and are left to Search
				b.Errorf("%d segments of %d are confirmed", confirmed, b.N)
			}
			slices.Sort(took) // the mean depends on how much of the heap is new
			b.ReportMetric(float64(took[len(took)/2])/entries, "median-ns/entry")
		})
	}
}
