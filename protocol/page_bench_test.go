package protocol_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"tidewater/internal/store/archive/feedtest"
	"tidewater/protocol"
)

// BenchmarkPage verifies pages as a reader does, with and without their signatures.
func BenchmarkPage(b *testing.B) {
	for _, shape := range []struct{ calls, each int }{{30, 3}, {768, 3}, {4096, 1}, {4096, 3}, {4096, 32}} {
		feed := feedtest.New(21, 1)
		feed.PayloadBytes, feed.Bundles = 89, feedtest.Crowd(rand.New(rand.NewPCG(1, 2)), shape.each)
		feed.Next(1234)
		page, network := feed.Next(shape.calls).Proven().BundlePage(), feed.Genesis.Network()
		verifier := protocol.NewTxVerifier(network)
		for _, signed := range []bool{false, true} {
			b.Run(fmt.Sprintf("calls=%d/each=%d/signatures=%t", shape.calls, shape.each, signed), func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					proven, err := page.VerifyProof(network)
					if err == nil && signed {
						err = proven.VerifyBundles(verifier)
					}
					if err != nil {
						b.Fatal(err)
					}
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*shape.calls), "ns/call")
			})
		}
	}
}
