package protocol

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"
)

// Each binary format has one encoding, so whatever decodes must encode to the same bytes.
func sameBytes(t *testing.T, input, output []byte) {
	if !bytes.Equal(input, output) {
		t.Fatalf("%x came back as %x", input, output)
	}
}

func FuzzClientFrame(f *testing.F) {
	v := makeVectors()
	for _, frame := range v.ClientFrames {
		f.Add(frame.Fields.(Frame).AppendFrame(nil))
	}
	f.Add((&SubmitBundle{Receipts: true, Bundle: Bundle(makeBundleVectors().Bundles[1].Bytes)}).AppendFrame(nil))
	f.Fuzz(func(t *testing.T, input []byte) {
		frame, err := DecodeClientFrame(input)
		submit, isSubmit := frame.(*Submit)
		if packed, ok := PeekSubmit(input); ok != isSubmit || ok && packed.Count != len(submit.Txs) {
			t.Fatalf("PeekSubmit gives %v, %v for %v", packed, ok, frame)
		}
		bundled, isBundle := frame.(*SubmitBundle)
		packed, ok := PeekBundle(input)
		if ok != isBundle || ok && len(slices.Collect(packed.Bundle.Accounts())) != bundled.Bundle.Header().AccountCount() {
			t.Fatalf("PeekBundle gives %v, %v for %v", packed, ok, frame)
		}
		if err != nil {
			if CodeOf(err) == 0 {
				t.Fatalf("%v has no code", err)
			}
			return
		}
		sameBytes(t, input, frame.AppendFrame(nil))
		if isSubmit {
			for _, tx := range submit.Txs {
				if id, _ := tx.Names(v.Network); id.Expiry() != tx.Expiry() || id.Expiry() > MaxStamp {
					t.Fatalf("%v has the wrong expiry", id)
				}
			}
		}
	})
}

func FuzzServerFrame(f *testing.F) {
	v := makeVectors()
	for _, frame := range slices.Concat(v.ServerFrames, v.AdvisedFrames) {
		f.Add(frame.Fields.(Frame).AppendFrame(nil))
	}
	f.Add([]byte(makeNeverVectors().Frames[0]))
	f.Add((&Late{IDs: []ID{{1}, {2}}}).AppendFrame(nil))
	f.Add((&Tally{Submits: 3}).AppendFrame(nil))
	f.Fuzz(func(t *testing.T, input []byte) {
		if frame, err := (&StreamDecoder{certificate: &Certificate{}}).Decode(input); err == nil {
			sameBytes(t, input, frame.AppendFrame(nil))
		}
	})
}

func FuzzProven(f *testing.F) {
	v := makeVectors()
	for _, frame := range v.ServerFrames {
		if proven, ok := frame.Fields.(interface{ VerifyProof(Hash) error }); ok {
			f.Add(proven.(interface{ Append([]byte) []byte }).Append(nil))
		}
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		p, err := DecodeProven(input)
		if err != nil {
			return
		}
		sameBytes(t, input, p.Append(nil))
		_, spanErr := p.Span()
		receipts, err := p.Receipts()
		if (spanErr == nil) != (err == nil && p.Contiguous()) {
			t.Fatalf("the span says %v and the receipts say %v", spanErr, err)
		}
		for _, receipt := range receipts {
			if receipt.Certificate.Result.Root == v.Roots[len(v.Leaves)] && receipt.Entry.Leaf() != v.Leaves[receipt.Entry.Position] {
				t.Fatalf("a proof passed for %v", receipt.Entry)
			}
		}
		_ = p.Verify(v.Genesis)
	})
}

func FuzzEdge(f *testing.F) {
	f.Add(AppendEdge(nil, NewSpan(Edge{}, make([]Hash, 11)).EdgeAt(11)))
	f.Fuzz(func(t *testing.T, input []byte) {
		edge, err := decode(input, "edge", (*Reader).Edge)
		if err != nil {
			return
		}
		sameBytes(t, input, AppendEdge(nil, edge))
		appended := edge
		appended.Append(Hash{1}, Hash{2}, Hash{3})
		if span := edge.Extend([]Hash{{1}, {2}, {3}}); !edge.Equal(appended) || span.Root() != appended.Root() {
			t.Fatal("Append and Extend differ")
		}
	})
}

func FuzzClocks(f *testing.F) {
	g, v := sampleGenesis(5), makeClockVectors()
	for _, judged := range v.Clocks {
		f.Add(must(json.Marshal(Clocks{[]SignedClock{judged.Clock}})))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		var answer Clocks
		if json.Unmarshal(input, &answer) != nil {
			return
		}
		for _, clock := range answer.Clocks {
			if clock.Verify(g, v.Nonce) == nil && clock.Time != v.Clocks[0].Clock.Time || clock.Verify(g, Hash{99}) == nil {
				t.Fatalf("%+v passed", clock)
			}
		}
	})
}

func FuzzJSON(f *testing.F) {
	v := makeVectors()
	for _, value := range []any{v.Genesis, v.Receipts[0], v.ServerFrames[4].Fields} {
		f.Add(must(json.Marshal(value)))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		if g, err := ParseGenesis(input); err == nil && must(ParseGenesis(must(json.Marshal(g)))).Network() != g.Network() {
			t.Fatal("writing the genesis changed its network")
		}
		var receipt Receipt
		if json.Unmarshal(input, &receipt) == nil && receipt.Verify(v.Genesis) == nil && receipt.Entry.Leaf() != v.Leaves[receipt.Entry.Position] {
			t.Fatalf("a receipt passed for %v", receipt.Entry)
		}
		var page Proven
		if json.Unmarshal(input, &page) == nil && page.Verify(v.Genesis) == nil && page.Entries[0].Leaf() != v.Leaves[page.Start()] {
			t.Fatalf("a page passed for %v", page.Entries[0])
		}
	})
}
