package lane

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"tidewater/internal/core/pool"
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
