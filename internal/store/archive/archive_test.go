package archive

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"

	"tidewater/internal/store/archive/feedtest"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expectCode(t testing.TB, err error, code protocol.Code) {
	t.Helper()
	if protocol.CodeOf(err) != code {
		t.Fatalf("got %v, want %v", err, code)
	}
}

// rig is an archive, and the true feed to judge it by.
type rig struct {
	testing.TB
	*Archive
	feed    *feedtest.Feed
	fsys    disk.FS
	dir     string
	files   wal.Options
	blocks  []feedtest.Block
	entries []protocol.Entry
	txs     []protocol.Tx
	damages int
}

func newRig(t testing.TB, fsys disk.FS, options Options) *rig {
	r := &rig{TB: t, feed: feedtest.New(5, 1), fsys: fsys, dir: "log", files: wal.Options{FileBytes: 16 << 10}}
	check(t, r.start(options))
	return r
}

func (r *rig) start(options Options) error {
	log, err := wal.Open(r.fsys, r.dir, r.files)
	if err == nil {
		options.OnDamage = func(error) { r.damages++ }
		r.Archive, err = Open(log, r.feed.Genesis, options)
	}
	return err
}

func (r *rig) restart() {
	r.Helper()
	check(r, errors.Join(r.Seal(), r.log.Close()))
	check(r, r.start(r.options))
}

func (r *rig) sync() {
	r.Helper()
	_, err := r.log.Sync()
	check(r, err)
}

// next makes a block that the archive does not get.
func (r *rig) next(count int) feedtest.Block {
	b := r.feed.Next(count)
	r.blocks, r.entries, r.txs = append(r.blocks, b), append(r.entries, b.Entries...), append(r.txs, b.Txs...)
	return b
}

func pageOf(b feedtest.Block, locs []wal.Loc) Page {
	return Page{Certificate: b.Certificate, Entries: b.Entries, Txs: b.Txs, Calls: b.Calls, Locs: locs, Span: b.Span}
}

func (r *rig) add(b feedtest.Block) {
	r.Helper()
	check(r, r.Append(pageOf(b, b.Log(r.log))))
}

func (r *rig) grow(counts ...int) {
	for _, count := range counts {
		r.add(r.next(count))
	}
}

// judge checks that an answer proves itself and is the true feed.
func (r *rig) judge(p *protocol.Proven, from uint64) {
	r.Helper()
	check(r, p.VerifyProof(r.genesis.Network()))
	if !slices.Equal(p.Entries, r.entries[from:p.End()]) || p.Txs != nil && !reflect.DeepEqual(p.Txs, r.txs[from:p.End()]) {
		r.Fatalf("the answer from %d is not the feed", from)
	}
	if !reflect.DeepEqual(p.Certificate, r.blocks[p.Certificate.Result.Height-1].Certificate) {
		r.Fatalf("the answer from %d has a false certificate", from)
	}
}

// expectFeed reads [from, to) by feed, and some of it by ID.
func (r *rig) expectFeed(from, to uint64) {
	r.Helper()
	for at := from; at < to; {
		p, err := r.Read(Range{at, to}, FeedBytes, true)
		check(r, err)
		r.judge(p, at)
		at = p.End()
	}
	for at := from; at < to; at += 1 + (to-from)/23 {
		p, err := r.Lookup(r.entries[at].ID)
		check(r, err)
		r.judge(p, at)
	}
}

func (r *rig) total() uint64 { return uint64(len(r.entries)) }

func TestAnyRangeProvesItselfFromMemoryAndFromDisk(t *testing.T) {
	r := newRig(t, disk.NewMemory(1), Options{TableEntries: 6000})
	r.grow(1, 0, 63, 1, 64, 0, 0, 130, 9000, 2, 3, 700, 4096, 1)
	random := rand.New(rand.NewPCG(1, 1))
	for range 2 {
		r.expectFeed(0, r.total())
		for range 300 {
			from := random.Uint64N(r.total()) >> random.IntN(8)
			to, limit, bodies := from+1+random.Uint64N(1<<random.IntN(13)), random.IntN(1<<random.IntN(21)), random.IntN(2) == 0
			p, err := r.Read(Range{from, to}, limit, bodies)
			check(t, err)
			r.judge(p, from)
			if size := len(p.Entries)*protocol.EntrySize + p.Bodies().Size(); p.End() > to || len(p.Entries) > 1 && size > limit || bodies != (p.Txs != nil) {
				t.Fatalf("[%d, %d) within %d bytes gave %d entries in %d bytes", from, to, limit, len(p.Entries), size)
			}
			page, err := r.Around(from)
			check(t, err)
			entries := page.Entries[from-page.Entries[0].Position:][:1]
			r.judge(&protocol.Proven{Certificate: page.Certificate, Entries: entries, Proof: page.Span.Prove([]uint64{from})}, from)
		}
		if entries, err := r.Entries(5, r.total()); err != nil || !slices.Equal(entries, r.entries[5:]) {
			t.Fatalf("Entries gave %d, %v", len(entries), err)
		}
		receipt, err := r.Receipt(r.entries[777].ID)
		check(t, err)
		check(t, receipt.Verify(r.genesis))
		_, err = r.Feed(r.total())
		expectCode(t, err, protocol.CodeNotFound)
		_, err = r.At(math.MaxUint64)
		expectCode(t, err, protocol.CodeNotFound)
		other := r.entries[9].ID
		other[31]++ // The index cannot tell it from the real one.
		_, err = r.Lookup(other)
		expectCode(t, err, protocol.CodeNotFound)
		r.restart()
	}
}

func TestField10EveryIDIsFoundAcrossShelvesAndRestarts(t *testing.T) {
	r := newRig(t, disk.NewMemory(1), Options{TableEntries: 4, RecentBytes: 1})
	r.feed.Step = protocol.Second
	for i := range 3 * shelfTables {
		r.grow(3)
		r.NoteCheckpoint(uint64(10*i+10), r.log.End())
		if i%100 == 99 {
			r.restart()
			r.NoteCheckpoint(10, 1) // A replay.
		}
	}
	for position, entry := range r.entries {
		p, err := r.Lookup(entry.ID)
		check(t, err)
		r.judge(p, uint64(position))
	}
	var previous wal.Loc
	for want := uint64(10); want <= 30*shelfTables; want += 10 {
		height, loc, err := r.Checkpoint(want + want%3*4)
		if err != nil || height != want || loc <= previous {
			t.Fatalf("checkpoint %d: got %d at %d, %v", want, height, loc, err)
		}
		previous = loc
	}
	_, _, err := r.Checkpoint(9)
	expectCode(t, err, protocol.CodeNotFound)
}

func TestField12TheLargestPageComesInBoundedPieces(t *testing.T) {
	t.Parallel()
	r := newRig(t, disk.NewMemory(1), Options{})
	r.files = wal.Options{}
	r.restart()
	r.grow(maxTableEntries + 5000)
	r.feed.PayloadBytes = 4000
	r.grow(1500)
	for range 2 {
		for at := uint64(0); at < r.total(); {
			p, err := r.Feed(at)
			check(t, err)
			r.judge(p, at)
			if size := len(p.Entries)*protocol.EntrySize + p.Bodies().Size(); size > FeedBytes {
				t.Fatalf("an answer of %d bytes", size)
			}
			at = p.End()
		}
		r.restart()
	}
}

func TestSmallPagesAreServedUnderOneCertificate(t *testing.T) {
	r := newRig(t, disk.NewMemory(1), Options{})
	r.grow(slices.Repeat([]int{1, 0, 2}, 100)...)
	for range 2 {
		if p, err := r.Feed(1); err != nil || p.End() != r.total() {
			t.Fatalf("got %v", err)
		}
		r.expectFeed(1, r.total())
		r.restart()
	}
}

func TestEmptyAndReplayedPagesWriteNothing(t *testing.T) {
	r := newRig(t, disk.NewMemory(1), Options{})
	b := r.next(100)
	page := pageOf(b, b.Log(r.log))
	check(t, r.Append(page))
	r.restart()
	end := r.log.End()
	r.grow(0, 0, 0)
	check(t, errors.Join(r.Append(page), r.Import(b.Proven())))
	if r.log.End() != end || r.Head().Result.Height != 4 {
		t.Fatalf("the log grew by %d, and the head is at %d", r.log.End()-end, r.Head().Result.Height)
	}
}

func TestFalsePagesAreRefused(t *testing.T) {
	r := newRig(t, disk.NewMemory(1), Options{})
	b, other := r.next(10), r.next(10)
	for name, spoil := range map[string]func(*protocol.Proven){
		"no bodies": func(p *protocol.Proven) { p.Txs = nil },
		"body":      func(p *protocol.Proven) { p.Txs = other.Txs },
		"entry": func(p *protocol.Proven) {
			p.Entries = slices.Clone(p.Entries)
			p.Entries[3].Batch++
		},
		"proof": func(p *protocol.Proven) { p.Proof = append(p.Proof, protocol.Hash{}) },
		"quorum": func(p *protocol.Proven) {
			p.Certificate = &protocol.Certificate{Commit: b.Certificate.Commit, Votes: b.Certificate.Votes[1:]}
		},
		"nothing": func(p *protocol.Proven) { *p = protocol.Proven{} },
	} {
		p := b.Proven()
		if spoil(p); r.Import(p) == nil {
			t.Errorf("imported a page with a false %s", name)
		}
	}
	page := pageOf(b, b.Log(r.log))
	page.Span = other.Span
	if r.Append(page) == nil || r.Append(pageOf(b, make([]wal.Loc, 10))) == nil || r.Head() != nil {
		t.Fatal("took a page that contradicts itself")
	}
}

func TestHolesFillInAnyOrder(t *testing.T) {
	t.Parallel()
	source := newRig(t, disk.NewMemory(1), Options{})
	source.feed.Step = 20 * protocol.Second
	source.grow(500, 1, 1000, 70, 300)
	r := newRig(t, disk.NewMemory(1), Options{TableEntries: 256, RecentBytes: 1})
	r.blocks, r.entries, r.txs = source.blocks, source.entries, source.txs
	r.add(r.blocks[4])
	_, err := r.Lookup(r.entries[0].ID)
	expectCode(t, err, protocol.CodeNotHeld)
	_, err = r.Entries(1000, r.total())
	expectCode(t, err, protocol.CodeNotHeld)
	_, err = r.Lookup(protocol.ID{0xff}) // It expires too late to be in the hole.
	expectCode(t, err, protocol.CodeNotFound)

	random, held := rand.New(rand.NewPCG(1, 1)), make([]bool, r.total())
	for at := 1571; at < len(held); at++ {
		held[at] = true
	}
	for step := 0; slices.Contains(held, false); step++ {
		from := uint64(max(0, random.IntN(1700)-100))
		p, err := source.Read(Range{from, from + 1 + random.Uint64N(150)}, FeedBytes, true)
		check(t, errors.Join(err, r.Import(p)))
		for at := from; at < p.End(); at++ {
			held[at] = true
		}
		if step%7 == 0 {
			r.restart()
		}
		claimed, at := slices.Repeat([]bool{true}, len(held)), uint64(0)
		for _, hole := range r.Missing() {
			clear(claimed[hole.From:hole.To])
			r.expectFeed(at, hole.From)
			at = hole.To
		}
		if !slices.Equal(claimed, held) {
			t.Fatalf("step %d: the holes are not %v", step, r.Missing())
		}
	}
	r.expectFeed(0, r.total())
}

func TestBackfillDoesNotWidenLookups(t *testing.T) {
	r := newRig(t, disk.NewMemory(1), Options{TableEntries: 20})
	r.feed.Step = 60 * protocol.Second
	for range 100 {
		r.next(10)
	}
	for i := range 50 {
		r.add(r.blocks[50+i])
		check(t, r.Import(r.blocks[49-i].Proven()))
	}
	r.restart()
	r.expectFeed(0, r.total())
	for _, entry := range r.entries {
		candidates := slices.DeleteFunc(slices.Clone(r.shelves[0].tables), func(t *table) bool { return !t.expiries.contain(entry.ID.Expiry()) })
		if len(candidates) > 1 {
			t.Fatalf("a lookup of position %d reads %d tables", entry.Position, len(candidates))
		}
	}
}

func TestField11ReadersKeepUpWithTheWriterAndPruning(t *testing.T) {
	r := newRig(t, disk.NewMemory(1), Options{TableEntries: 300, RecentBytes: 100 << 10, RetainBytes: 400 << 10})
	for range 200 {
		r.next(100)
	}
	var readers sync.WaitGroup
	for range 3 {
		readers.Go(func() {
			for at := uint64(0); at < r.total() && r.Wait(context.Background(), at) == nil; {
				p, err := r.Read(Range{at, at + 70}, FeedBytes, true)
				if err == nil {
					_, err = r.Lookup(r.entries[at].ID)
				}
				switch {
				case protocol.CodeOf(err) == protocol.CodePruned:
					at = max(at, r.First())
				case err != nil || !slices.Equal(p.Entries, r.entries[at:p.End()]):
					t.Errorf("position %d: %v", at, err)
					return
				default:
					at = p.End()
				}
			}
		})
	}
	for _, b := range r.blocks {
		r.add(b)
		r.sync()
		check(t, r.Maintain())
	}
	readers.Wait()
	if r.recent.bytes > r.options.RecentBytes || r.damages > 0 {
		t.Fatalf("%d bytes of recent pages, %d damages", r.recent.bytes, r.damages)
	}
}

func FuzzRecords(f *testing.F) {
	r := newRig(f, disk.NewMemory(1), Options{TableEntries: 100})
	r.grow(70, 70)
	r.NoteCheckpoint(1, 1)
	check(f, r.log.ScanKinds(0, wal.KindPiece, wal.KindCatalog, func(record wal.Record) error {
		f.Add(record.Data)
		return nil
	}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if p, err := decodePiece(data); err == nil {
			if proven, _, err := r.load([]part{{Range: p.Range, piece: p}}, nil); err == nil && !slices.Equal(proven.Entries, r.entries[p.From:p.To]) {
				t.Fatal("a false piece was verified")
			}
		}
		if d, err := decodeDirectory(data); err == nil && !slices.Equal(d.append(nil), data) {
			t.Fatal("a directory has two encodings")
		}
		if c, err := decodeCatalog(data); err == nil && data[0] == catalogVersion && !slices.Equal(c.append(nil), data) {
			t.Fatal("a catalog has two encodings")
		}
		_, _ = decodeNote(data)
		_, _ = searchIndex(func(p []byte, loc wal.Loc) error {
			copy(p, data[min(int(loc), len(data)):])
			return nil
		}, 0, 70, 0)
	})
}

func TestAStartHashesOnlyTheLastSecondsOfAQuietFeed(t *testing.T) {
	t.Parallel()
	r := newRig(t, disk.NewMemory(1), Options{})
	const blocks = 1100 // 22 s at the default tick
	r.grow(slices.Repeat([]int{1}, blocks)...)
	r.restart()
	if hashed := r.open.entries; hashed > blocks/2 {
		t.Errorf("the start hashed %d of %d positions again", hashed, blocks)
	}
	r.expectFeed(0, r.total())
}
