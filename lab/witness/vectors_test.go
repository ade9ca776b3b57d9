package main

import (
	"encoding/json"
	"os"
	"testing"
)

// The published vectors are part of the wire format's document, and hold its forgeries.
func TestBundlesAndProofsOfNeverGetThePublishedVerdicts(t *testing.T) {
	t.Parallel()
	type item struct {
		Name, Verdict string
		Bytes         hexBytes
		Positions     []int
	}
	var first struct{ Genesis json.RawMessage }
	var bundles struct {
		Certificate hexBytes
		Entries     []entry
		Frames      []item
		Calls       []item `json:"call_proofs"`
		Invalid     []item `json:"invalid_bundles"`
	}
	var never struct {
		Proofs []struct {
			Name  string
			Proof neverProof
			Valid bool
		}
	}
	for name, into := range map[string]any{"vectors": &first, "bundles": &bundles, "never": &never} {
		text, err := os.ReadFile("../../protocol/testdata/" + name + ".json")
		if err == nil {
			err = json.Unmarshal(text, into)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	g, err := parseNetwork(first.Genesis)
	if err != nil || len(bundles.Frames)*len(bundles.Calls)*len(bundles.Invalid)*len(never.Proofs) == 0 {
		t.Fatalf("vectors are missing: %v", err)
	}
	for i := range g.Operators {
		g.Operators[i].ClientURL = "" // there is nobody to ask for a handover
	}
	expect := func(v item, valid bool) {
		if valid != (v.Verdict == "valid") {
			t.Errorf("%s is %s, and accepted: %v", v.Name, v.Verdict, valid)
		}
	}
	for _, v := range bundles.Frames {
		c := &cursor{rest: v.Bytes}
		p := g.proven(c.u8(), c)
		p.Certificate = (&cursor{rest: bundles.Certificate[1:]}).certificate()
		valid := c.finish() == nil && p.verify(g) == nil
		for _, b := range p.Bundles {
			valid = valid && g.bundleWellSigned(b.parsed)
		}
		expect(v, valid)
	}
	for _, v := range bundles.Calls {
		expect(v, g.verifyCall(v.Bytes, bundles.Entries[v.Positions[0]]) == nil)
	}
	for _, v := range bundles.Invalid {
		c := &cursor{rest: v.Bytes}
		b := g.bundle(c)
		expect(v, c.finish() == nil && g.bundleWellSigned(b))
	}
	for _, v := range never.Proofs {
		if err := g.verifyNever(v.Proof); (err == nil) != v.Valid {
			t.Errorf("%s: %v", v.Name, err)
		}
	}
}
