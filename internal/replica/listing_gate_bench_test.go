package replica

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// BenchmarkGate is the replica's own goroutine as it lists 240 makers' bundles, a thousand in a pass.
func BenchmarkGate(b *testing.B) {
	const makers, bundles = 240, 48_000
	for _, name := range []string{"unlinked", "chained", "reversed"} {
		c := newBench(b).onChain()
		items := make([]pool.Item, bundles)
		for i := range items {
			var after protocol.ID
			if i >= makers && name != "unlinked" {
				after = items[i-makers].ID
			}
			items[i] = c.bundle("", after, 10*time.Second, 1)
		}
		if name == "reversed" {
			slices.Reverse(items)
		}
		b.Run(name, func(b *testing.B) {
			for range b.N {
				b.StopTimer()
				c, sources, frames := newBench(b).onChain(), make([]pool.Source, makers), make([]Frame, bundles)
				for i := range frames {
					frames[i] = Frame{Stamp: c.now.Clock, Source: &sources[i%makers], Items: items[i : i+1]}
				}
				arrivals := c.Draft(frames)
				b.StartTimer()
				for pass := range slices.Chunk(arrivals, 1000) {
					c.listing.arrive(pass)
					c.listing.endPass()
				}
				for c.listing.held.bytes > 0 {
					c.listing.endPass()
				}
				if c.counts.Listed != bundles {
					b.Fatalf("%d are listed", c.counts.Listed)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*bundles), "ns/bundle")
		})
	}
}
