package protocol

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"testing"
)

const (
	bundleVectorsPath = "testdata/bundles.json"
	sampleExpiry      = 1_800_000_002 * Second
)

// hexBytes is written in JSON as hex.
type hexBytes = Tx

// bundleVectors is read by every client's tests. Its network is that of vectors.json. A verdict is
// "valid", an error's code, or "bad_proof" for a proof that does not lead to the certified root.
type bundleVectors struct {
	Bundles []bundleVector `json:"bundles"`
	// The faults of InvalidHeaders show without the calls. InvalidBundles have valid headers.
	InvalidHeaders []judgedBytes `json:"invalid_headers"`
	InvalidBundles []judgedBytes `json:"invalid_bundles"`
	// Entries are a feed of the bundles, with a format 1 transaction after the second.
	Entries []Entry `json:"entries"`
	Receipt Receipt `json:"receipt"`
	// Certificate is the frame that comes before each of Frames.
	Certificate hexBytes      `json:"certificate"`
	Frames      []judgedBytes `json:"frames"`
	CallProofs  []judgedBytes `json:"call_proofs"`
	// Submits are SubmitBundle frames of the first bundle.
	Submits []submitVector `json:"submits"`
}

type submitVector struct {
	Receipts bool     `json:"receipts"`
	Forward  bool     `json:"forward"`
	Bytes    hexBytes `json:"bytes"`
}

type bundleVector struct {
	Expiry int64        `json:"expiry_ms"`
	After  ID           `json:"after,omitzero"`
	Calls  []callVector `json:"calls"`
	Bytes  hexBytes     `json:"bytes"`
}

type callVector struct {
	Seed    Hash     `json:"seed"`
	Nonce   uint64   `json:"nonce,string"`
	Payload hexBytes `json:"payload"`
	ID      ID       `json:"id"`
}

type judgedBytes struct {
	Name    string   `json:"name"`
	Verdict string   `json:"verdict"`
	Bytes   hexBytes `json:"bytes"`
	// Positions are those that a valid frame proves, or the one against which a call's proof is checked.
	Positions []uint64 `json:"positions,omitempty"`
}

func judged(name, verdict string, b []byte, positions ...uint64) judgedBytes {
	return judgedBytes{Name: name, Verdict: verdict, Bytes: b, Positions: positions}
}

// patched returns a copy of b with other bytes at an offset.
func patched(b []byte, at int, with ...byte) []byte {
	b = slices.Clone(b)
	copy(b[at:], with)
	return b
}

func flipped(b []byte, at int) []byte { return patched(b, at, b[at]^1) }

func makeBundleVectors() *bundleVectors {
	g, v := sampleGenesis(5), new(bundleVectors)
	var units []PagedUnit
	var after ID
	for i, accounts := range [][]byte{{0}, {2, 1, 2, 0, 1}, {3, 3, 3}} {
		vector := bundleVector{Expiry: int64(sampleExpiry/Millisecond) + int64(i/2), After: after}
		var calls []UnsignedCall
		for j, account := range accounts {
			payload := bytes.Repeat([]byte{byte(i + 1)}, []int{5, 0, 32, 300, 72}[j])
			calls = append(calls, UnsignedCall{KeyFromSeed(Hash{0xb0, account}), -uint64(j%2) + uint64(j/2), payload})
		}
		bundle := must(SignBundle(g.Network(), Stamp(vector.Expiry)*Millisecond, after, calls))
		after, vector.Bytes = bundle.Header().ID(), hexBytes(bundle)
		for j, call := range calls {
			vector.Calls = append(vector.Calls, callVector{call.Key.Seed(), call.Nonce, call.Payload, after.Call(j)})
		}
		v.Bundles, units = append(v.Bundles, vector), append(units, PagedUnit{Batch: uint64(i), Time: sampleExpiry - Second, Bundle: bundle})
	}
	tx := must(SignTx(g.Network(), KeyFromSeed(Hash{0xb0}), 7, sampleExpiry, []byte("format 1")))
	units = slices.Insert(units, 2, PagedUnit{Batch: 1, Time: sampleExpiry - Second, Tx: tx})
	feed := newSampleFeed(g, units)
	v.Entries, v.Certificate = feed.entries, feed.certificate.AppendFrame(nil)
	v.Receipt = Receipt{Entry: feed.entries[3], Path: feed.span.Path(3), Certificate: feed.certificate}
	v.InvalidHeaders, v.InvalidBundles = invalidHeaders(units[1].Bundle.Header()[:]), invalidBundles(units[1].Bundle)
	v.Frames, v.CallProofs = slices.Concat(feed.pageVectors(), feed.receiptVectors()), callProofVectors(units[0].Bundle, units[1].Bundle)
	for flags := range 4 {
		frame := SubmitBundle{Receipts: flags&1 != 0, Forward: flags&2 != 0, Bundle: units[0].Bundle}
		v.Submits = append(v.Submits, submitVector{frame.Receipts, frame.Forward, frame.AppendFrame(nil)})
	}
	return v
}

func invalidHeaders(h []byte) []judgedBytes {
	overLimit := uint32(MaxBundleSize - BundleHeaderSize - 3*AccountOverhead + 1)
	return []judgedBytes{
		judged("format 3", "unsupported_version", patched(h, headerFormat, 3)),
		judged("scheme 2", "unsupported_version", patched(h, headerScheme, 2)),
		judged("another network", "wrong_network", flipped(h, headerNetwork+7)),
		judged("an expiry with the format bit", "malformed", patched(h, headerExpiry, h[headerExpiry]|formatBit)),
		judged("no calls", "malformed", patched(h, headerCalls, 0, 0)),
		judged("1,025 calls", "too_large", patched(h, headerCalls, 4, 1)),
		judged("no accounts", "malformed", patched(h, headerAccounts, 0, 0)),
		judged("more accounts than calls", "malformed", patched(h, headerAccounts, 0, 6)),
		judged("too short for its calls", "malformed", patched(h, headerLength, 0, 0, 0, 5*CallOverhead-1)),
		judged("one byte over 256 KiB", "too_large", patched(h, headerLength, binary.BigEndian.AppendUint32(nil, overLimit)...)),
		judged("the largest length", "too_large", patched(h, headerLength, 0xff, 0xff, 0xff, 0xff)),
		judged("after a format 1 transaction", "malformed", patched(h, headerAfter, h[headerAfter]&^formatBit)),
		judged("after one that expires later", "malformed", patched(h, headerAfter+5, h[headerAfter+5]+1)),
	}
}

func invalidBundles(b Bundle) []judgedBytes {
	first := BundleHeaderSize + 3*len(PublicKey{})
	fourth := first + 3*CallOverhead + 5 + 32 // its account has no other call
	return []judgedBytes{
		judged("cut short", "malformed", b[:len(b)-1]),
		judged("a byte follows", "malformed", slices.Concat(b, Bundle{0})),
		judged("one call fewer in the header", "malformed", patched(b, headerCalls, 0, 4)),
		judged("one call more in the header", "malformed", patched(b, headerCalls, 0, 6)),
		judged("another root", "malformed", flipped(b, headerRoot)),
		judged("an account listed twice", "malformed", patched(b, BundleHeaderSize, b.account(1)[:]...)),
		judged("an account with no call", "malformed", patched(b, fourth, b[first:first+2]...)),
		judged("an account that is not listed", "malformed", patched(b, first, 0, 3)),
		judged("another nonce", "malformed", flipped(b, first+callNonce)),
		judged("another payload", "malformed", flipped(b, first+CallOverhead)),
		judged("a payload past the end", "malformed", patched(b, first+callLength, 0xff, 0xff, 0xff, 0xff)),
		judged("a later expiry", "bad_signature", patched(b, headerExpiry+5, b[headerExpiry+5]+1)),
		judged("stripped of after", "bad_signature", patched(b, headerAfter, new(ID)[:]...)),
		judged("a bad first signature", "bad_signature", flipped(b, len(b)-3*len(Signature{}))),
		judged("a bad last signature", "bad_signature", flipped(b, len(b)-len(Signature{}))),
	}
}

// callProofVectors takes the bundles at position 0, and at 1 to 5.
func callProofVectors(single, five Bundle) []judgedBytes {
	list := []judgedBytes{judged("an only call", "valid", must(single.ProveCall(0)).Append(nil), 0)}
	for index := range 5 {
		list = append(list, judged("one of five", "valid", must(five.ProveCall(index)).Append(nil), uint64(1+index)))
	}
	changed := func(change func(*CallProof)) []byte {
		p := must(five.ProveCall(2))
		change(p)
		return p.Append(nil)
	}
	return append(list,
		judged("another position of its bundle", "bad_proof", changed(func(*CallProof) {}), 2),
		judged("the same index of another bundle", "bad_proof", changed(func(*CallProof) {}), 9),
		judged("another index", "bad_proof", changed(func(p *CallProof) { p.Index = 3 }), 4),
		judged("an index past the end", "bad_proof", changed(func(p *CallProof) { p.Index = 5 }), 3),
		judged("another payload", "bad_proof", changed(func(p *CallProof) { p.Call.Payload = nil }), 3),
		judged("a short path", "bad_proof", changed(func(p *CallProof) { p.Path = p.Path[1:] }), 3),
		judged("a long path", "bad_proof", changed(func(p *CallProof) { p.Path = slices.Insert(p.Path, 0, Hash{}) }), 3),
		judged("a bad signature", "bad_signature", changed(func(p *CallProof) { p.Signature[0] ^= 1 }), 3))
}

// sampleFeed is a certified feed of some units.
type sampleFeed struct {
	units       []PagedUnit
	starts      []int // of each unit
	entries     []Entry
	span        *Span
	certificate *Certificate
}

func newSampleFeed(g *Genesis, units []PagedUnit) *sampleFeed {
	f := &sampleFeed{units: units}
	for _, unit := range units {
		f.starts = append(f.starts, len(f.entries))
		for index := range unit.positions() {
			entry := Entry{Position: uint64(len(f.entries)), Batch: unit.Batch, Time: unit.Time}
			if unit.Bundle == nil {
				entry.ID, entry.Ref = unit.Tx.Names(g.Network())
			} else {
				id := unit.Bundle.Header().ID()
				entry.ID, entry.Ref = id.Call(index), Ref(id)
			}
			f.entries = append(f.entries, entry)
		}
	}
	f.span = NewSpan(Edge{}, Leaves(f.entries))
	f.certificate = certify(g, Commit{Result: Result{Height: 1, Size: f.span.Size(), Root: f.span.Root(), Time: sampleExpiry - Second}})
	return f
}

// page returns the page of the positions [from, to).
func (f *sampleFeed) page(from, to int) *BundlePage {
	next, _ := slices.BinarySearch(f.starts, from+1)
	end, _ := slices.BinarySearch(f.starts, to)
	return &BundlePage{
		Certificate: f.certificate, Start: uint64(from), Count: to - from, Skip: from - f.starts[next-1],
		Units: slices.Clone(f.units[next-1 : end]), Proof: f.span.ProveRange(uint64(from), uint64(to)),
	}
}

func (f *sampleFeed) pageVectors() []judgedBytes {
	changed := func(change func(*BundlePage)) []byte {
		p := f.page(7, 10)
		change(p)
		return p.AppendFrame(nil)
	}
	last := f.units[3].Bundle
	signature := len(last) - len(Signature{})
	return []judgedBytes{
		judged("a whole page", "valid", f.page(0, 10).AppendFrame(nil), 0, 1, 2, 3, 4, 5, 6, 7, 8, 9),
		judged("a page that cuts two bundles", "valid", f.page(4, 8).AppendFrame(nil), 4, 5, 6, 7),
		judged("a page inside a bundle", "valid", f.page(8, 9).AppendFrame(nil), 8),
		judged("a page with no positions", "malformed", changed(func(p *BundlePage) { p.Count = 0 })),
		judged("a page with no units", "malformed", changed(func(p *BundlePage) { p.Units = nil })),
		judged("a page that runs past its units", "malformed", changed(func(p *BundlePage) { p.Count++ })),
		judged("a page with an unproven last unit", "malformed", changed(func(p *BundlePage) { p.Units = append(p.Units, f.units[0]) })),
		judged("a page with an unproven first unit", "malformed", changed(func(p *BundlePage) { p.Units, p.Skip = f.units[2:], 1 })),
		judged("a page with another payload", "malformed", changed(func(p *BundlePage) { p.Units[0].Bundle = flipped(last, signature-1) })),
		judged("a page with the format bit in format 1", "malformed", changed(func(p *BundlePage) {
			p.Count, p.Units = 1, []PagedUnit{{Tx: patched(f.units[2].Tx, txExpiry, formatBit)}}
		})),
		judged("a page that is moved", "bad_proof", changed(func(p *BundlePage) { p.Start-- })),
		judged("a page with another batch", "bad_proof", changed(func(p *BundlePage) { p.Units[0].Batch++ })),
		judged("a page with another time", "bad_proof", changed(func(p *BundlePage) { p.Units[0].Time++ })),
		judged("a page with a bad signature", "bad_signature", changed(func(p *BundlePage) { p.Units[0].Bundle = flipped(last, signature) })),
	}
}

func (f *sampleFeed) receiptVectors() []judgedBytes {
	positions := []uint64{0, 7, 8, 9}
	changed := func(change func(*Placement)) []byte {
		receipts := BundleReceipts{Proof: f.span.Prove(positions)}
		for _, unit := range []int{0, 3} {
			e := f.entries[f.starts[unit]]
			receipts.Placements = append(receipts.Placements, Placement{e.Position, e.Batch, e.Time, e.ID, f.units[unit].positions()})
		}
		change(&receipts.Placements[1])
		return receipts.AppendFrame(nil)
	}
	return []judgedBytes{
		judged("receipts of two bundles", "valid", changed(func(*Placement) {}), positions...),
		judged("receipts of nothing", "malformed", new(BundleReceipts).AppendFrame(nil)),
		judged("receipts of no calls", "malformed", changed(func(p *Placement) { p.Calls = 0 })),
		judged("receipts of 1,025 calls", "malformed", changed(func(p *Placement) { p.Calls = MaxBundleCalls + 1 })),
		judged("receipts without the format bit", "malformed", changed(func(p *Placement) { p.Bundle[0] &^= formatBit })),
		judged("receipts that are moved", "bad_proof", changed(func(p *Placement) { p.Position-- })),
		judged("receipts that take a call for its bundle", "bad_proof", changed(func(p *Placement) { p.Bundle = p.Bundle.Call(1) })),
	}
}

func verdictOf(err error) string {
	switch {
	case err == nil:
		return "valid"
	case errors.Is(err, errProof):
		return "bad_proof"
	}
	return CodeOf(err).String()
}

// checkBundle also demands that the signatures get the same verdict alone and in a batch.
func checkBundle(t *testing.T, g *Genesis, b Bundle) error {
	t.Helper()
	if err := g.ValidateBundle(b); err != nil {
		return err
	}
	verifier := NewTxVerifier(g.Network())
	verifier.AddBundle(b, b.Header().ID())
	valid := b.Verify(g.Network(), b.Header().ID())
	if !slices.Equal(verifier.Verify(), []bool{valid}) {
		t.Errorf("a batch does not find %x to be %v", b, valid)
	}
	if !valid {
		return CodeBadSignature.Err()
	}
	return nil
}

func openFrame(g *Genesis, frame Frame) (*Proven, error) {
	if page, ok := frame.(*BundlePage); ok {
		return page.Verify(g, NewTxVerifier(g.Network()))
	}
	return frame.(*BundleReceipts).VerifyProof()
}

func TestTheBundleVectorsVerifyAsLabelled(t *testing.T) {
	var v bundleVectors
	if err := json.Unmarshal(must(os.ReadFile(bundleVectorsPath)), &v); err != nil {
		t.Fatal(err)
	}
	g := sampleGenesis(5)
	judge := func(cases []judgedBytes, check func(judgedBytes) error) {
		for _, c := range cases {
			if err := check(c); verdictOf(err) != c.Verdict {
				t.Errorf("%s: got %v, want %s", c.Name, err, c.Verdict)
			}
		}
	}
	for _, c := range v.Bundles {
		if err := checkBundle(t, g, Bundle(c.Bytes)); err != nil {
			t.Error(err)
		}
	}
	if err := v.Receipt.Verify(g); err != nil {
		t.Error(err)
	}
	judge(v.InvalidHeaders, func(c judgedBytes) error { return Bundle(c.Bytes).Header().Validate(g.Network()) })
	judge(v.InvalidBundles, func(c judgedBytes) error { return checkBundle(t, g, Bundle(c.Bytes)) })
	judge(v.CallProofs, func(c judgedBytes) error {
		return must(DecodeCallProof(c.Bytes)).Verify(g.Network(), v.Entries[c.Positions[0]])
	})
	var decoder StreamDecoder
	must(decoder.Decode(v.Certificate))
	judge(v.Frames, func(c judgedBytes) error {
		frame, err := decoder.Decode(c.Bytes)
		if err != nil {
			return err
		}
		proven, err := openFrame(g, frame)
		if err == nil && !slices.EqualFunc(proven.Entries, c.Positions, func(e Entry, at uint64) bool { return e == v.Entries[at] }) {
			t.Errorf("%s proves %v", c.Name, proven.Entries)
		}
		return err
	})
}
