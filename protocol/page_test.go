package protocol

import (
	"bytes"
	"encoding/json"
	"reflect"
	"testing"
)

// samplePages returns each valid page of the vectors, and the body of every position of their feed.
func samplePages() (pages []*Proven, bodies []Call) {
	v, network := makeBundleVectors(), sampleGenesis(5).Network()
	for i, bundle := range v.Bundles {
		if i == 2 {
			bodies = append(bodies, Call{KeyFromSeed(Hash{0xb0}).Public(), 7, []byte("format 1")})
		}
		for _, call := range bundle.Calls {
			bodies = append(bodies, Call{KeyFromSeed(call.Seed).Public(), call.Nonce, call.Payload})
		}
	}
	var decoder StreamDecoder
	must(decoder.Decode(v.Certificate))
	for _, vector := range v.Frames {
		if vector.Verdict == "valid" && FrameKind(vector.Bytes[0]) == KindBundlePage {
			pages = append(pages, must(must(decoder.Decode(vector.Bytes)).(*BundlePage).VerifyProof(network)))
		}
	}
	return pages, bodies
}

func TestAPageGivesEachPositionsCallInEitherFormat(t *testing.T) {
	pages, bodies := samplePages()
	cutBundles := 0
	for _, page := range pages {
		next := page.Start()
		for entry, call := range page.All() {
			if want := bodies[next]; entry.Position != next || call.Account != want.Account || call.Nonce != want.Nonce || !bytes.Equal(call.Payload, want.Payload) {
				t.Errorf("position %d has %v, and position %d should have %v", entry.Position, call, next, want)
			}
			next++
		}
		if next != page.End() {
			t.Errorf("the page from %d to %d ended at %d", page.Start(), page.End(), next)
		}
		cutBundles += page.Bodies().Call(0).Index
	}
	if cutBundles == 0 {
		t.Error("no page began inside a bundle")
	}
}

func TestEveryPartOfAPageHasItsOwnProof(t *testing.T) {
	pages, _ := samplePages()
	for _, page := range pages {
		for first := range page.Entries {
			for end := first + 1; end <= len(page.Entries); end++ {
				if part := must(page.Part(first, end)); part.Verify(sampleGenesis(5)) != nil || len(part.Entries) != end-first {
					t.Errorf("entries %d to %d of the page at %d are not proven", first, end, page.Start())
				}
			}
		}
	}
}

func TestAPageWithBundlesSurvivesJSON(t *testing.T) {
	pages, _ := samplePages()
	for _, page := range pages {
		var read Proven
		if err := json.Unmarshal(must(json.Marshal(page)), &read); err != nil {
			t.Fatal(err)
		}
		if err := read.Verify(sampleGenesis(5)); err != nil || !reflect.DeepEqual(read.Bodies(), page.Bodies()) {
			t.Errorf("the page from %d to %d changed: %v", page.Start(), page.End(), err)
		}
	}
}

func FuzzJSONOfBundles(f *testing.F) {
	g := sampleGenesis(5)
	pages, bodies := samplePages()
	for _, page := range pages {
		f.Add(must(json.Marshal(page)))
		if call := page.Bodies().Call(0); call.Bundle != nil {
			f.Add(must(json.Marshal(Found{Call: must(call.Bundle.ProveCall(call.Index)), Receipt: must(page.Receipt(0))})))
		}
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		expect := func(entry Entry, call Call) {
			if want := bodies[entry.Position]; call.Account != want.Account || call.Nonce != want.Nonce || !bytes.Equal(call.Payload, want.Payload) {
				t.Fatalf("%v passed for position %d", call, entry.Position)
			}
		}
		var page Proven
		if json.Unmarshal(input, &page) == nil && page.Verify(g) == nil && page.Txs != nil {
			for entry, call := range page.All() {
				expect(entry, call)
			}
		}
		var found Found
		if json.Unmarshal(input, &found) == nil && found.VerifyBody(g.Network()) == nil && found.Receipt.Verify(g) == nil {
			expect(found.Receipt.Entry, found.Body())
		}
	})
}
