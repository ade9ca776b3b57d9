package protocol

import (
	"fmt"
	"slices"
	"testing"
)

// crowdCalls returns 1,000 calls of eight accounts, with the payloads of workloads/crowd.json.
func crowdCalls() []UnsignedCall {
	repeat := func(size, percent int) []int { return slices.Repeat([]int{size}, percent) }
	return sampleCalls(1000, 8, slices.Concat(repeat(32, 45), repeat(72, 40), repeat(200, 11), repeat(600, 4))...)
}

// timeCalls times a step that handles all the calls, and reports it and some totals for each call.
func timeCalls(b *testing.B, name string, calls int, totals map[string]int, step func()) {
	b.Run(name, func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			step()
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N*calls), "ns/call")
		for unit, total := range totals {
			b.ReportMetric(float64(total)/float64(calls), unit+"/call")
		}
	})
}

func BenchmarkBundles(b *testing.B) {
	for _, size := range []int{1, 4, 20, 1000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) { benchmarkBundles(b, size) })
	}
}

func benchmarkBundles(b *testing.B, size int) {
	g, calls := sampleGenesis(5), crowdCalls()
	var units []PagedUnit
	var placements []Placement
	var admitting, naming specification
	bytes := 0
	for some := range slices.Chunk(calls, size) {
		bundle := must(SignBundle(g.Network(), sampleExpiry, ID{}, some))
		admitting.root(some)
		placements = append(placements, Placement{Position: uint64(len(units) * size), Bundle: admitting.ids(bundle.Header()[:], 1)[0], Calls: size})
		naming.root(some)
		naming.ids(bundle.Header()[:], size)
		units, bytes = append(units, PagedUnit{Bundle: bundle}), bytes+len(bundle)
	}
	timeCalls(b, "sign", len(calls), map[string]int{"bytes": bytes}, func() {
		for some := range slices.Chunk(calls, size) {
			must(SignBundle(g.Network(), sampleExpiry, ID{}, some))
		}
	})
	timeCalls(b, "validate", len(calls), map[string]int{"blocks": admitting.blocks}, func() {
		for _, unit := range units {
			must(unit.Bundle.Header().ID(), g.ValidateBundle(unit.Bundle))
		}
	})
	var validator BundleValidator
	var bundles []Bundle
	timeCalls(b, "validate together", len(calls), nil, func() {
		bundles = bundles[:0]
		for _, unit := range units {
			unit.Bundle.Header().ID()
			bundles = append(bundles, unit.Bundle)
		}
		validator.Validate(g, bundles)
	})
	verifier := NewTxVerifier(g.Network())
	timeCalls(b, "signatures", len(calls), nil, func() {
		for i, unit := range units {
			verifier.AddBundle(unit.Bundle, placements[i].Bundle)
		}
		verifier.Verify()
	})
	entries := make([]Entry, len(calls))
	timeCalls(b, "entries", len(calls), map[string]int{"blocks": naming.blocks - admitting.blocks}, func() {
		for i := range entries {
			entries[i] = placements[i/size].Entry(i % size)
		}
	})
	page := newSampleFeed(g, units).page(0, len(calls))
	frame, decoder := page.AppendFrame(nil), StreamDecoder{certificate: page.Certificate}
	timeCalls(b, "page", len(calls), map[string]int{"bytes": len(frame)}, func() {
		must(must(decoder.Decode(frame)).(*BundlePage).VerifyProof(g.Network()))
	})
}

// BenchmarkFormatOne is what BenchmarkBundles is to be compared with.
func BenchmarkFormatOne(b *testing.B) {
	g, calls := sampleGenesis(5), crowdCalls()
	txs, units, bytes := make([]Tx, len(calls)), make([]PagedUnit, len(calls)), 0
	sign := func() {
		for i, call := range calls {
			txs[i] = must(SignTx(g.Network(), call.Key, call.Nonce, sampleExpiry, call.Payload))
		}
	}
	sign()
	for i, tx := range txs {
		units[i].Tx, bytes = tx, bytes+len(tx)
	}
	timeCalls(b, "sign", len(calls), map[string]int{"bytes": bytes}, sign)
	timeCalls(b, "validate", len(calls), nil, func() {
		for _, tx := range txs {
			must(tx, g.ValidateTx(tx)).Names(g.Network())
		}
	})
	feed, verifier := newSampleFeed(g, units), NewTxVerifier(g.Network())
	timeCalls(b, "signatures", len(calls), nil, func() {
		for i, tx := range txs {
			verifier.Add(tx, feed.entries[i].ID)
		}
		verifier.Verify()
	})
	frame, decoder := (&Page{Proven{Entries: feed.entries, Txs: txs}}).AppendFrame(nil), StreamDecoder{certificate: feed.certificate}
	timeCalls(b, "page", len(calls), map[string]int{"bytes": len(frame)}, func() {
		page := must(decoder.Decode(frame)).(*Page)
		must(page, page.VerifyProof(g.Network()))
	})
}
