package archive

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"tidewater/internal/store/disk"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

func newBundleRig(t testing.TB, fsys disk.FS, options Options) *rig {
	r := newRig(t, fsys, options)
	r.feed.BundleCalls = protocol.MaxBundleCalls
	return r
}

// carry sends a page as a peer would, and verifies all of it.
func (r *rig) carry(p *protocol.Proven) *protocol.Proven {
	r.Helper()
	in := protocol.NewReader(p.BundlePage().Append(nil))
	page := in.BundlePage()
	check(r, in.Finish())
	got, err := page.Verify(r.genesis, protocol.NewTxVerifier(r.genesis.Network()))
	check(r, err)
	if !slices.Equal(got.Entries, p.Entries) || !reflect.DeepEqual(got.Bodies(), p.Bodies()) {
		r.Fatalf("the page at %d changed on its way", p.Start())
	}
	return got
}

func TestAnyCallOfABundleIsServedByPositionAndByID(t *testing.T) {
	r := newBundleRig(t, disk.NewMemory(1), Options{TableEntries: 700}) // Pieces and tables end inside bundles.
	r.grow(1, 2, 63, 5000, 1, 1024, 130, 300)
	random := rand.New(rand.NewPCG(1, 1))
	for range 2 {
		r.expectFeed(0, r.total())
		for range 60 {
			from, limit := random.Uint64N(r.total()), random.IntN(1<<random.IntN(19))
			p, err := r.Read(Range{from, from + 1 + random.Uint64N(2000)}, limit, true)
			check(t, err)
			r.judge(r.carry(p), from)
			if size := len(p.Entries)*protocol.EntrySize + p.Bodies().Size(); p.Entries[0].Ref != p.Entries[len(p.Entries)-1].Ref && size > limit {
				t.Fatalf("an answer has %d bytes, over the limit of %d", size, limit)
			}
		}
		r.restart()
	}
	if perCall := uint64(r.log.End()) / r.total(); perCall > 60 || r.damages > 0 {
		t.Errorf("the log has %d bytes for each call of 22, and %d damages", perCall, r.damages)
	}
}

func TestAReadersBytesStayInProportionToTheFeedsWhateverTheBundlesSizes(t *testing.T) {
	const positions = 3 * protocol.MaxBundleCalls
	for _, payload := range []int{100, 170, 241} { // the last fills a bundle
		options := Options{TableEntries: 700}
		source, scattered := newBundleRig(t, disk.NewMemory(1), options), newBundleRig(t, disk.NewMemory(2), options)
		source.feed.PayloadBytes, scattered.feed.PayloadBytes = payload, payload
		source.grow(positions)
		scattered.next(positions)
		for from := uint64(0); from < positions; from += 64 { // each part brings its own copy of its bundle
			p, err := source.Read(Range{from, from + 64}, FeedBytes, true)
			check(t, err)
			check(t, scattered.Import(source.carry(p)))
		}
		for _, r := range []*rig{source, source, scattered, scattered} {
			joined := func(wanted Range, limit int) (*protocol.Proven, error) { return r.Read(wanted, limit, true) }
			for _, read := range []func(Range, int) (*protocol.Proven, error){joined, r.ReadAsStored} {
				sent := 0
				for from := uint64(0); from < positions; {
					p, err := read(Range{from, positions}, protocol.MaxBundleSize)
					check(t, err)
					r.judge(r.carry(p), from)
					if from, sent = p.End(), sent+len(p.BundlePage().Append(nil)); sent > positions*(payload+30) {
						t.Fatalf("with payloads of %d bytes, %d bytes were sent for the first %d positions", payload, sent, from)
					}
				}
			}
			r.restart() // so that it reads the disk
		}
	}
}

func TestImportsMayBeginAndEndInsideABundle(t *testing.T) {
	source, r := newBundleRig(t, disk.NewMemory(1), Options{}), newBundleRig(t, disk.NewMemory(2), Options{})
	source.grow(3000)
	r.next(3000)
	for from := uint64(2700); from < 3000; from -= 300 {
		p, err := source.ReadAsStored(Range{from, from + 400}, FeedBytes)
		check(t, err)
		check(t, r.Import(source.carry(p)))
	}
	r.restart()
	r.expectFeed(0, 3000)
}

func TestTrapABadlySignedBundleIsNeitherStoredNorRemembered(t *testing.T) {
	r := newBundleRig(t, disk.NewMemory(1), Options{})
	b := r.next(2000)
	second := slices.IndexFunc(b.Calls, func(c protocol.BundledCall) bool { return c.Index == 1 })
	forged := slices.Clone(b.Calls[second].Bundle)
	forged[len(forged)-40] ^= 1
	for _, from := range []int{second - 1, second} { // A true first call vouches for no other copy.
		p, end := b.Proven(), r.log.End()
		p.Calls = slices.Clone(p.Calls)
		for i := from; i < len(p.Entries) && p.Entries[i].Ref == p.Entries[second].Ref; i++ {
			p.Calls[i].Bundle = forged
		}
		check(t, p.Verify(r.genesis))
		expectCode(t, r.Import(p), protocol.CodeBadSignature)
		if r.log.End() != end || r.Size() != 0 {
			t.Fatal("the forgery left a trace")
		}
	}
	check(t, r.Import(b.Proven()))
	r.expectFeed(0, r.total())
}

func TestTrapDamageToABundlesSignatureIsNeverServed(t *testing.T) {
	memory := disk.NewMemory(1)
	r := newBundleRig(t, memory, Options{TableEntries: 20})
	b := r.next(20)
	locs := b.Log(r.log)
	check(t, r.Append(pageOf(b, locs)))
	r.grow(2000)
	r.sync()
	check(t, r.Maintain())
	r.restart()
	memory.Corrupt(memory.Names()[0], int64(locs[19])+int64(len(b.Calls[19].Bundle))-40)
	_, err := r.At(19)
	expectCode(t, err, protocol.CodeNotHeld)
	check(t, r.Import(b.Proven()))
	r.expectFeed(0, 20)
}

func TestTrapTheFormatBitDoesNotRuleACallOutOfAHole(t *testing.T) {
	r := newBundleRig(t, disk.NewMemory(1), Options{})
	missed := r.next(50).Entries[49].ID
	r.grow(1)
	if !missed.InBundle() {
		t.Fatal("the entry is not in a bundle")
	}
	_, err := r.Lookup(missed)
	expectCode(t, err, protocol.CodeNotHeld)
}

func TestCompactionKeepsBundlesWhole(t *testing.T) {
	r := newBundleRig(t, disk.NewMemory(1), Options{RetainBytes: LeastRetainBytes})
	r.grow(3000)
	end := r.log.End()
	check(t, r.copyPositions([]Range{{100, 2900}}))
	r.restart()
	r.expectFeed(0, 3000)
	if moved, err := r.locate(100); err != nil || moved.piece.slots[0].loc < end {
		t.Errorf("position 100 has not moved: %v", err)
	}
}

func FuzzDecodePieceWithBundles(f *testing.F) {
	r := newBundleRig(f, disk.NewMemory(1), Options{})
	r.feed.BundleCalls = 5
	b := r.next(30)
	page := pageOf(b, slices.Repeat([]wal.Loc{1}, 30))
	f.Add(appendPiece(nil, &page, 2, 29))
	f.Fuzz(func(t *testing.T, data []byte) {
		p, err := decodePiece(data)
		if err != nil {
			return
		}
		for _, s := range p.slots {
			if s.length == 0 || s.length > protocol.MaxBundleSize || s.call >= protocol.MaxBundleCalls {
				t.Fatalf("the slot %+v was accepted", s)
			}
		}
	})
}
