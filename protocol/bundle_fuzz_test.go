package protocol

import (
	"bytes"
	"slices"
	"testing"
)

func FuzzBundle(f *testing.F) {
	g, v := sampleGenesis(5), makeBundleVectors()
	unsigned := func(b Bundle) []byte { return b[:len(b)-b.Header().AccountCount()*len(Signature{})] }
	known := map[ID][]byte{}
	for _, c := range v.Bundles {
		f.Add([]byte(c.Bytes))
		known[c.Calls[0].ID] = unsigned(Bundle(c.Bytes))
	}
	for _, c := range slices.Concat(v.InvalidHeaders, v.InvalidBundles) {
		f.Add([]byte(c.Bytes))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		if b, _, err := CutBundle(input); err == nil && b.Header().Validate(g.Network()) == nil {
			b.CountCalls(make([]uint16, b.Header().AccountCount())) // as a door does, before any other check
		}
		b := Bundle(input)
		if err := g.ValidateBundle(b); err != nil {
			if !CodeOf(err).Final() {
				t.Fatalf("%v is not final", err)
			}
			return
		}
		placement, last := Placement{Bundle: b.Header().ID()}, b.Header().CallCount()-1
		if signed, ok := known[placement.Bundle]; ok {
			sameBytes(t, signed, unsigned(b))
		}
		if err := must(b.ProveCall(last)).Verify(g.Network(), placement.Entry(last)); err != nil && CodeOf(err) != CodeBadSignature {
			t.Fatalf("its last call cannot be proven: %v", err)
		}
	})
}

func FuzzCallProof(f *testing.F) {
	g, v := sampleGenesis(5), makeBundleVectors()
	for _, c := range v.CallProofs {
		f.Add([]byte(c.Bytes), uint8(c.Positions[0]))
	}
	f.Fuzz(func(t *testing.T, input []byte, position uint8) {
		p, err := DecodeCallProof(input)
		if err != nil {
			return
		}
		sameBytes(t, input, p.Append(nil))
		// The first six proofs are the valid ones, by position.
		if at := position % 6; p.Verify(g.Network(), v.Entries[at]) == nil && !bytes.Equal(input, v.CallProofs[at].Bytes) {
			t.Fatalf("%+v passed for position %d", p, at)
		}
	})
}

func FuzzBundlePage(f *testing.F)     { fuzzBundleFrame(f, KindBundlePage) }
func FuzzBundleReceipts(f *testing.F) { fuzzBundleFrame(f, KindBundleReceipts) }

func fuzzBundleFrame(f *testing.F, kind FrameKind) {
	g, v := sampleGenesis(5), makeBundleVectors()
	for _, c := range v.Frames {
		if FrameKind(c.Bytes[0]) == kind {
			f.Add([]byte(c.Bytes[1:]))
		}
	}
	f.Fuzz(func(t *testing.T, fields []byte) {
		input := append([]byte{byte(kind)}, fields...)
		frame, err := (&StreamDecoder{certificate: v.Receipt.Certificate}).Decode(input)
		if err != nil {
			return
		}
		sameBytes(t, input, frame.AppendFrame(nil))
		proven, err := openFrame(g, frame)
		if err == nil && slices.ContainsFunc(proven.Entries, func(e Entry) bool { return e != v.Entries[e.Position] }) {
			t.Fatalf("a proof passed for %v", proven.Entries)
		}
	})
}
