package lane

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"tidewater/internal/core/pool"
	"tidewater/internal/logaddr"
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

// BenchmarkGuess is what the links pay for each entry of 20 lanes, at 360,000 runs a second. Each
// lane lists them in its own order, and the pool is far larger than the processor's cache.
func BenchmarkGuess(b *testing.B) {
	const lanes, ticks, entries = 20, 120, 7200
	w, random := newWorld(b), rand.New(rand.NewPCG(1, 2))
	var wires [][]byte
	runs, stamp := make([]*pool.Run, entries), start
	for tick := range ticks {
		for i := range runs {
			var id protocol.ID
			binary.BigEndian.PutUint64(id[24:], random.Uint64())
			runs[i] = w.pool.Adopt(pool.Draft(pool.Stub(id, protocol.Signature{})))
			loc := logaddr.Loc(600 * runs[i].Number())
			runs[i].SetRecord(loc, loc)
			w.pool.Keep(runs[i])
		}
		for lane := 0; lane < lanes && tick >= ticks*3/4; lane++ {
			for _, i := range random.Perm(entries) {
				stamp += protocol.Stamp(random.ExpFloat64() * float64(20*protocol.Millisecond) / entries)
				w.writers[1].List(runs[i], stamp)
			}
			wires = append(wires, w.writers[1].Seal(stamp, nothing).Pack(nil, func(int) pool.Form { return pool.Short }))
		}
	}
	random.Shuffle(len(wires), reflect.Swapper(wires))
	for i := 0; b.Loop(); i++ {
		ReadPacked(protocol.NewReader(wires[i%len(wires)]), w.g).Guess(w.pool, nil)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*entries), "ns/entry")
}
