package protocol

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
)

// sampleCalls returns calls that go round some accounts, with payloads of the given sizes in turn.
func sampleCalls(count, accounts int, sizes ...int) []UnsignedCall {
	calls := make([]UnsignedCall, count)
	for i := range calls {
		calls[i] = UnsignedCall{Key: calls[i%accounts].Key, Nonce: uint64(i), Payload: bytes.Repeat([]byte{byte(i)}, sizes[i%len(sizes)])}
		if i < accounts {
			calls[i].Key = KeyFromSeed(Hash{0xc0, byte(i), byte(i >> 8)})
		}
	}
	return calls
}

func sampleBundle(g *Genesis, count, accounts int, sizes ...int) Bundle {
	return must(SignBundle(g.Network(), sampleExpiry, ID{}, sampleCalls(count, accounts, sizes...)))
}

// specification is docs/wire-format.md, written out with the standard library alone. It counts the blocks that it hashes.
type specification struct{ blocks int }

func specifiedTag(name string) []byte {
	return patched(make([]byte, 16), 0, []byte("tidewater1:"+name)...)
}

func (s *specification) hash(parts ...[]byte) []byte {
	input := slices.Concat(parts...)
	s.blocks += (len(input) + 9 + 63) / 64
	sum := sha256.Sum256(input)
	return sum[:]
}

func (s *specification) root(calls []UnsignedCall) []byte {
	if len(calls) == 1 {
		account := calls[0].Key.Public()
		return s.hash([]byte{2}, account[:], binary.BigEndian.AppendUint64(nil, calls[0].Nonce), calls[0].Payload)
	}
	left := 1
	for 2*left < len(calls) {
		left *= 2
	}
	return s.hash([]byte{1}, s.root(calls[:left]), s.root(calls[left:]))
}

func (s *specification) ids(header []byte, calls int) []ID {
	expiry := patched(header[10:16], 0, header[10]|0x80)
	ids := []ID{ID(slices.Concat(expiry, s.hash(specifiedTag("id2"), header)))}
	for i := 1; i < calls; i++ {
		ids = append(ids, ID(slices.Concat(expiry, s.hash(specifiedTag("call"), ids[0][:], []byte{byte(i >> 8), byte(i)}))))
	}
	return ids
}

func TestBundlesOfAnySizeFollowTheSpecification(t *testing.T) {
	g, random := sampleGenesis(5), rand.New(rand.NewPCG(1, 2))
	network := g.Network()
	for _, count := range []int{1, 2, 3, 4, 5, 6, 7, 8, 9, 31, 100, 513, 1023, 1024} {
		calls := sampleCalls(count, 1+random.IntN(count), 0, 215, 216, random.IntN(100))
		b := must(SignBundle(network, sampleExpiry, ID{}, calls))
		var spec specification
		if err := checkBundle(t, g, b); err != nil || !bytes.Equal(b[24:56], spec.root(calls)) {
			t.Fatalf("%d calls have the wrong root, or: %v", count, err)
		}
		ids, placement, seen := spec.ids(b[:88], count), Placement{Bundle: b.Header().ID()}, 0
		for i, call := range b.Calls() {
			entry := placement.Entry(i)
			if call.Account != calls[i].Key.Public() || call.Nonce != calls[i].Nonce || !bytes.Equal(call.Payload, calls[i].Payload) || entry.ID != ids[i] {
				t.Fatalf("call %d of %d is %v, with ID %v", i, count, call, entry.ID)
			}
			seen++
		}
		for _, i := range []int{0, random.IntN(count), count - 1} {
			p := must(DecodeCallProof(must(b.ProveCall(i)).Append(nil)))
			signed := ed25519.Verify(p.Call.Account[:], slices.Concat(specifiedTag("tx2"), network[:], ids[0][:]), p.Signature[:])
			if err := p.Verify(network, placement.Entry(i)); err != nil || !signed || seen != count {
				t.Fatalf("call %d of %d, of which %d were seen, is not proven alone: %v", i, count, seen, err)
			}
		}
	}
}

func TestTrapNobodyCanSplitMergeOrRearrangeABundle(t *testing.T) {
	g, calls := sampleGenesis(5), sampleCalls(4, 1, 32)
	signed := must(SignBundle(g.Network(), sampleExpiry, ID{}, calls[:3]))
	for name, others := range map[string][]UnsignedCall{
		"split": calls[:2], "merged": calls, "rearranged": {calls[1], calls[0], calls[2]}, "padded": {calls[0], calls[1], calls[2], calls[2]},
	} {
		forged := must(SignBundle(g.Network(), sampleExpiry, ID{}, others))
		*forged.signature(0) = *signed.signature(0)
		if err := checkBundle(t, g, forged); CodeOf(err) != CodeBadSignature {
			t.Errorf("%s under a new header: %v", name, err)
		}
		if err := checkBundle(t, g, patched(forged, 0, signed.Header()[:]...)); CodeOf(err) != CodeMalformed {
			t.Errorf("%s under the old header: %v", name, err)
		}
	}
}

// The leaves hold keys and not their numbers, so each of these bodies leads to the header's root.
func TestTrapAnIDHasOnlyOneBody(t *testing.T) {
	g, firstCall := sampleGenesis(5), BundleHeaderSize+2*len(PublicKey{})
	b := sampleBundle(g, 2, 2, 0)
	swapped := patched(b, BundleHeaderSize, slices.Concat(b.account(1)[:], b.account(0)[:])...)
	for name, body := range map[string]Bundle{
		"falling":  flipped(flipped(swapped, firstCall+1), firstCall+CallOverhead+1),
		"repeated": patched(b, BundleHeaderSize, b.account(1)[:]...),
		"unused":   flipped(b, firstCall+1),
	} {
		root, _ := body.subtree(body.packedCalls(), 2)
		if err := g.ValidateBundle(patched(body, headerRoot, root[:]...)); CodeOf(err) != CodeMalformed {
			t.Errorf("%s accounts: %v", name, err)
		}
	}
}

func TestTrapABundleHasALimitInBytes(t *testing.T) {
	g := sampleGenesis(5)
	rest := MaxBundleSize - BundleHeaderSize - AccountOverhead - 4*CallOverhead - 3*MaxPayload
	largest := sampleBundle(g, 4, 1, MaxPayload, MaxPayload, MaxPayload, rest)
	if err := largest.Validate(g.Network()); err != nil || len(largest) != MaxBundleSize || SubmitOverhead+len(largest) > MaxClientFrame {
		t.Errorf("the largest bundle has %d bytes: %v", len(largest), err)
	}
	if err := g.ValidateBundle(sampleBundle(g, 2, 1, 0, g.Params.MaxPayload+1)); CodeOf(err) != CodeTooLarge {
		t.Errorf("a payload over the network's limit: %v", err)
	}
	for _, calls := range [][]UnsignedCall{
		sampleCalls(4, 1, MaxPayload, MaxPayload, MaxPayload, rest+1), sampleCalls(MaxBundleCalls+1, 1, 0), sampleCalls(1, 1, MaxPayload+1),
	} {
		if _, err := SignBundle(g.Network(), sampleExpiry, ID{}, calls); CodeOf(err) != CodeTooLarge {
			t.Errorf("signing %d calls: %v", len(calls), err)
		}
	}
}

func TestTrapExpiriesNeverFallAlongAChain(t *testing.T) {
	g, calls := sampleGenesis(5), sampleCalls(1, 1, 0)
	first := sampleBundle(g, 1, 1, 0).Header().ID()
	for expiry, want := range map[Stamp]Code{
		sampleExpiry: 0, sampleExpiry + Second: 0, sampleExpiry - 1: CodeMalformed, -1: CodeMalformed,
		1 << 47 * Millisecond: CodeMalformed, 1<<48*Millisecond + sampleExpiry: CodeMalformed,
	} {
		if _, err := SignBundle(g.Network(), expiry, first, calls); CodeOf(err) != want {
			t.Errorf("expiry %d: %v", expiry, err)
		}
	}
}

func TestTrapAStubCannotHideItsCountOrAfter(t *testing.T) {
	g := sampleGenesis(5)
	header := must(SignBundle(g.Network(), sampleExpiry, sampleBundle(g, 1, 1, 0).Header().ID(), sampleCalls(3, 2, 8))).Header()
	id := header.ID()
	for at := range header {
		if Bundle(flipped(header[:], at)).Header().ID() == id {
			t.Errorf("the ID does not cover byte %d of the header", at)
		}
	}
	tx := must(SignTx(g.Network(), GenerateKey(), 0, sampleExpiry, nil))
	if !id.InBundle() || tx.ID(g.Network()).InBundle() || id.Expiry().Time().Year() < 6000 {
		t.Errorf("%v could pass for the ID of a format 1 transaction", id)
	}
}

func TestTrapEveryEntryNamesItsBundleAndTheBundleHasAPosition(t *testing.T) {
	placement := Placement{Position: 40, Bundle: sampleBundle(sampleGenesis(5), MaxBundleCalls, 1, 0).Header().ID()}
	if first := placement.Entry(0); first.ID != placement.Bundle {
		t.Errorf("the first call's ID is %v", first.ID)
	}
	for i := range MaxBundleCalls {
		if e := placement.Entry(i); ID(e.Ref) != placement.Bundle || e.Position != uint64(40+i) || !e.ID.InBundle() || e.ID.UnitExpiry() != sampleExpiry {
			t.Fatalf("call %d has %+v", i, e)
		}
	}
}

// Tables find an ID by a few bytes of its hash, and not all by the same ones.
func TestTrapTheCallsOfABundleDifferInEveryPartOfTheirIDs(t *testing.T) {
	bundle := sampleBundle(sampleGenesis(5), MaxBundleCalls, 1, 0).Header().ID()
	for at := expirySize; at+8 <= len(bundle); at++ {
		seen := map[[8]byte]bool{}
		for i := range MaxBundleCalls {
			id := bundle.Call(i)
			seen[[8]byte(id[at:])] = true
		}
		if len(seen) != MaxBundleCalls {
			t.Errorf("the calls have %d names at byte %d", len(seen), at)
		}
	}
}

func TestTrapNoHashVouchesForABundlesSignatures(t *testing.T) {
	g := sampleGenesis(5)
	tx := must(SignTx(g.Network(), GenerateKey(), 0, sampleExpiry, nil))
	feed := newSampleFeed(g, []PagedUnit{{Bundle: sampleBundle(g, 4, 3, 8)}, {Tx: tx}, {Bundle: sampleBundle(g, 5, 3, 9)}})
	verifier := NewTxVerifier(g.Network())
	for _, unit := range []int{0, 2} {
		for account := range 3 {
			page, forged := feed.page(3, 6), slices.Clone(feed.units[unit].Bundle)
			forged.signature(account)[40] ^= 1
			page.Units[unit].Bundle = forged
			if _, err := page.VerifyProof(g.Network()); err != nil {
				t.Errorf("the entries depend on a signature: %v", err)
			}
			if _, err := page.Verify(g, verifier); CodeOf(err) != CodeBadSignature {
				t.Errorf("a bad signature %d of unit %d: %v", account, unit, err)
			}
			if _, err := feed.page(3, 6).Verify(g, verifier); err != nil {
				t.Errorf("the bad copy counts against the good one: %v", err)
			}
		}
	}
}

func TestTrapTheLastAccountCannotBeLeftOut(t *testing.T) {
	g := sampleGenesis(5)
	good, tx := sampleBundle(g, 3, 3, 8), must(SignTx(g.Network(), GenerateKey(), 0, sampleExpiry, nil))
	unsigned := Bundle(patched(good, len(good)-len(Signature{}), good.signature(0)[:]...))
	verifier := NewTxVerifier(g.Network())
	for _, b := range []Bundle{good, unsigned} {
		verifier.AddBundle(b, b.Header().ID())
		verifier.Add(tx, tx.ID(g.Network()))
	}
	if got := verifier.Verify(); !slices.Equal(got, []bool{true, true, false, true}) {
		t.Errorf("the verdicts are %v", got)
	}
}

func TestTrapASignatureHoldsForOneFormatAndOneNetwork(t *testing.T) {
	g, calls := sampleGenesis(5), sampleCalls(1, 1, 8)
	b := must(SignBundle(g.Network(), sampleExpiry, ID{}, calls))
	id, similar := b.Header().ID(), g.Network()
	similar[31] ^= 1
	if b.Verify(similar, id) {
		t.Error("it holds on a network whose ID begins alike")
	}
	message := accountMessage(&tagTx, g.Network(), id)
	*b.signature(0) = calls[0].Key.sign(message[:])
	if b.Verify(g.Network(), id) {
		t.Error("a format 1 signature of the ID holds")
	}
}

func TestAPageMayBeginAndEndAtAnyPosition(t *testing.T) {
	g := sampleGenesis(5)
	tx := must(SignTx(g.Network(), GenerateKey(), 0, sampleExpiry, nil))
	feed := newSampleFeed(g, []PagedUnit{{Tx: tx}, {Bundle: sampleBundle(g, 6, 2, 8)}, {Batch: 1, Bundle: sampleBundle(g, 1, 1, 8)}, {Time: 1, Bundle: sampleBundle(g, 3, 3, 8)}})
	for to := 1; to <= len(feed.entries); to++ {
		for from := range to {
			frame := must((&StreamDecoder{certificate: feed.certificate}).Decode(feed.page(from, to).AppendFrame(nil)))
			proven := must(openFrame(g, frame))
			if err := must(proven.Receipt(0)).VerifyProof(); err != nil || !slices.Equal(proven.Entries, feed.entries[from:to]) {
				t.Fatalf("positions %d to %d are %v: %v", from, to, proven.Entries, err)
			}
		}
	}
	feed.certificate.Votes = feed.certificate.Votes[1:]
	if _, err := openFrame(g, feed.page(0, 1)); err == nil {
		t.Error("a page passed without a quorum")
	}
}

func TestTrapAShortFrameCannotAskForMillionsOfEntries(t *testing.T) {
	g, decoder := sampleGenesis(5), StreamDecoder{certificate: new(Certificate)}
	full, bundles := sampleBundle(g, MaxBundleCalls, 1, 0), MaxProvenEntries/MaxBundleCalls+1
	for _, frame := range []Frame{
		&BundleReceipts{Placements: slices.Repeat([]Placement{{Bundle: full.Header().ID(), Calls: MaxBundleCalls}}, bundles)},
		&BundlePage{Count: MaxProvenEntries + 1, Units: slices.Repeat([]PagedUnit{{Bundle: full}}, bundles)},
		&BundlePage{Count: 64, Units: slices.Repeat([]PagedUnit{{Bundle: sampleBundle(g, 1, 1, MaxPayload)}}, 64)},
	} {
		if _, err := decoder.Decode(frame.AppendFrame(nil)); err == nil {
			t.Errorf("a %T over the limit was read", frame)
		}
	}
}

func TestNoSubmitFrameCarriesABundleYet(t *testing.T) {
	g := sampleGenesis(5)
	tx := Tx(sampleBundle(g, 1, 1, 8))
	if _, err := DecodeClientFrame((&Submit{Txs: []Tx{tx}}).AppendFrame(nil)); err == nil || g.ValidateTx(tx) == nil {
		t.Error("a bundle passes for a format 1 transaction")
	}
}

func TestReadingABundleDoesNotAllocate(t *testing.T) {
	g := sampleGenesis(5)
	input, payloads := sampleBundle(g, 100, 8, 32, 4096), 0
	allocations := testing.AllocsPerRun(10, func() {
		b, _, err := CutBundle(input)
		if err != nil || g.ValidateBundle(b) != nil {
			t.Fatal("it is not valid")
		}
		placement := Placement{Bundle: b.Header().ID()}
		for i, call := range b.Calls() {
			if placement.Entry(i).ID.InBundle() {
				payloads += len(call.Payload)
			}
		}
	})
	if allocations != 0 || payloads == 0 {
		t.Errorf("it allocates %v times, and reads %d bytes", allocations, payloads)
	}
}

func TestNameByHeadersHashesNoCallButChecksTheShape(t *testing.T) {
	g := sampleGenesis(5)
	bundle := sampleBundle(g, 3, 1, 40)
	bundle.packedCalls()[CallOverhead] ^= 1
	var whole, cut Bodies
	whole.AddCall(bundle, 2)
	cut.AddCall(bundle[:BundleHeaderSize/2], 0)
	var got ID
	visit := func(_ int, id ID, _ Ref) error { got = id; return nil }
	if _, err := whole.NameByHeaders(g.Network(), visit); err != nil || got != bundle.Header().ID().Call(2) {
		t.Errorf("it named %v: %v", got, err)
	}
	if _, err := whole.Name(g.Network(), visit); err == nil {
		t.Error("Name took a changed call")
	}
	if _, err := cut.NameByHeaders(g.Network(), visit); err == nil {
		t.Error("it took half a header")
	}
}
