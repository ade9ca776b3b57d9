package catchup

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"syscall"
	"testing"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/archive/feedtest"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/history"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// past is a feed of both formats, and blocks in which every lane lists it.
type past struct {
	*feedtest.Feed
	pages  []feedtest.Block
	blocks []history.Block
}

// newPast has blocks a second apart. Lane 4 also lists the very first unit in each, and one that is never ordered.
func newPast(blocks, positions int) *past { return pastOf(slices.Repeat([]int{positions}, blocks)) }

// pastOf is newPast with a size for each block.
func pastOf(sizes []int) *past {
	p, parent := &past{Feed: feedtest.New(5, 1)}, consensus.GenesisBlock(5)
	p.Step, p.BundleCalls = protocol.Second, 3
	var first *pool.Run
	for _, positions := range sizes {
		page := p.Next(positions)
		var runs []*pool.Run
		for i, bodies := 0, page.Proven().Bodies(); i < positions; i++ {
			if bundle := bodies.Call(i).Bundle; bundle == nil {
				runs = append(runs, pool.Draft(pool.Stub(page.Entries[i].ID, bodies.Txs[i].Signature())))
			} else if !bodies.Continues(i) {
				runs = append(runs, pool.Draft(pool.HeaderItem(bundle.Header())))
			}
		}
		if first == nil {
			first = runs[0]
		}
		result := page.Certificate.Result
		b := history.Block{Parent: parent, Block: &consensus.Block{Height: result.Height, Parent: parent.Hash()}}
		for l := range 5 {
			if l == 4 && positions > 0 {
				runs = append(runs, first, pool.Draft(pool.Stub(page.Entries[0].ID, protocol.Signature{1})))
			}
			var entries []lane.Entry
			for i, run := range runs {
				entries = append(entries, lane.Entry{Stamp: protocol.Stamp(1 + i), Run: run})
			}
			s := lane.Sign(p.Genesis, p.Keys[l], lane.Header{ByID: true, Lane: l, Height: result.Height, Parent: parent.Cut[l].Hash, Frontier: result.Time, Acks: make([]uint64, 5)}, entries)
			b.Segments, b.Block.Cut = append(b.Segments, []*lane.Segment{s}), append(b.Block.Cut, consensus.Tip{Height: s.Height, Hash: s.Hash, Frontier: s.Frontier})
		}
		b.Certificate = &protocol.Certificate{Commit: protocol.Commit{Block: b.Block.Hash(), Result: result}}
		for i := range p.Genesis.Quorum() {
			b.Certificate.Votes = append(b.Certificate.Votes, protocol.Vote{Operator: i, Signature: p.Genesis.Sign(p.Keys[i], protocol.PurposeCommit, b.Certificate.Message())})
		}
		p.pages, p.blocks, parent = append(p.pages, page), append(p.blocks, b), b.Block
	}
	return p
}

func copyOf(t testing.TB, walk func(from, to uint64, visit func(history.Block) error) error) ([]byte, error) {
	var data bytes.Buffer
	out := history.NewCopier(&data)
	err := walk(1, math.MaxUint64, func(b history.Block) error {
		for _, s := range slices.Concat(b.Segments...) {
			data.Write(s.Pack(nil, func(int) pool.Form { return pool.Stubs }))
		}
		b.Segments = nil
		return out.Write(b)
	})
	check(t, out.Close())
	return data.Bytes(), err
}

func (p *past) walk(_, _ uint64, visit func(history.Block) error) (err error) {
	for _, b := range p.blocks {
		err = errors.Join(err, visit(b))
	}
	return err
}

// expectIn fails unless walk gives every block, with every stub.
func (p *past) expectIn(t testing.TB, walk func(from, to uint64, visit func(history.Block) error) error) {
	t.Helper()
	want, _ := copyOf(t, p.walk)
	if got, err := copyOf(t, walk); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("the reports have %d bytes in place of %d: %v", len(got), len(want), err)
	}
}

// joiner returns a holder that knows of the last block, and has no reports.
func (p *past) joiner(t testing.TB) *holder {
	h, last := newHolder(t, p.Genesis, 0, nil), p.blocks[len(p.blocks)-1]
	history.NewRecorder(h.log).Final(last.Block, last.Certificate)
	h.survey()
	return h
}

// refilled returns a holder that has fetched all, with a bundle for each block.
func (p *past) refilled(t testing.TB) *holder {
	h := p.joiner(t)
	for _, page := range slices.Backward(p.pages) {
		check(t, h.feed.Import(page.Proven()))
	}
	bundler := history.Bundler{Store: h.storer(0)}
	for _, b := range p.blocks {
		check(t, errors.Join(bundler.Write(b), bundler.Flush()))
	}
	check(t, h.feed.Seal())
	return h
}

func (p *past) volume(t testing.TB) []byte {
	var file bytes.Buffer
	h := p.refilled(t)
	check(t, WriteVolume(&file, []byte("label"), h.feed, span{To: h.feed.Size()}, h.Reports, span{From: 1, To: uint64(len(p.blocks)) + 1}))
	return file.Bytes()
}

func TestFetchedReportsStoreNoStubThatTheFeedHas(t *testing.T) {
	p := newPast(12, 300)
	h := p.refilled(t)
	h.reopen(0)
	h.survey()
	p.expectIn(t, h.Walk)
	for i, b := range h.feed.Bundles() {
		if size, units := int(b.Record.To-b.Record.From), p.blocks[i].Segments[0][0].Txs; size > 3000+12*units {
			t.Errorf("block %d takes %d bytes for %d units", i+1, size, units)
		}
	}
}

func TestTrapALaneThatListsAnOldTransactionTiesNoBlockToIt(t *testing.T) {
	h := newPast(12, 10).refilled(t)
	if height := h.Reach(0, 1); height < 2 || height > 4 {
		t.Errorf("the blocks below %d would go with the first position", height)
	}
}

func TestReportsWaitForDamageToTheirFeedToBeMended(t *testing.T) {
	p := newPast(3, 10)
	h := p.refilled(t)
	fsys := h.disk.(*disk.Memory)
	fsys.Corrupt("log/0100000000000000.volume", 100)
	if _, err := copyOf(t, h.Walk); protocol.CodeOf(err) != protocol.CodeNotHeld {
		t.Fatalf("the walk gives %v", err)
	}
	check(t, h.feed.Import(p.pages[1].Proven()))
	p.expectIn(t, h.Walk)
}

func TestReportsThatACrashTookFromTheDraftAreAHoleAgain(t *testing.T) {
	p := newPast(3, 10)
	h := p.joiner(t)
	bundler := history.Bundler{Store: h.storer(0)}
	check(t, errors.Join(p.walk(0, 0, bundler.Write), bundler.Flush()))
	if holes := NewExchange(ExchangeConfig{Reports: h.Reports}).Holes(); len(h.missing()) > 0 || holes.Fetching != 3 {
		t.Fatalf("it lacks %v, and its holes are %+v", h.missing(), holes)
	}
	h.save()
	h.survey()
	h.disk.(*disk.Memory).Crash()
	log, err := wal.Open(h.disk, "log", wal.Options{})
	check(t, errors.Join(err, h.open(log, p.Genesis, 0, func(_, _ uint64) {})))
	if h.survey(); count(h.missing()) != 3 {
		t.Errorf("it lacks %v", h.missing())
	}
}

// fill gives a new holder what a volume has.
func (p *past) fill(t testing.TB, file []byte) (*holder, error) {
	h := p.joiner(t)
	v, err := OpenVolume(bytes.NewReader(file), int64(len(file)), p.Genesis)
	for i := 0; err == nil && i < len(p.pages); i++ {
		var page *protocol.Proven
		if page, err = v.ReadAsStored(span{From: p.pages[i].Span.Start(), To: math.MaxUint64}, archive.FeedBytes); err == nil {
			check(t, h.feed.Import(page))
		}
	}
	if err == nil {
		err = h.Fill(t.Context(), v, nil)
	}
	return h, err
}

func TestAVolumeNeedsNothingElse(t *testing.T) {
	p := newPast(6, 50)
	file := p.volume(t)
	v, err := OpenVolume(bytes.NewReader(file), int64(len(file)), p.Genesis)
	check(t, err)
	p.expectIn(t, v.Walk)
	for _, e := range p.pages[2].Entries {
		if found, err := v.Lookup(e.ID); err != nil || found.Entries[0] != e {
			t.Fatalf("position %d is not found: %v", e.Position, err)
		}
	}
	if _, err := v.Lookup(p.Next(1).Entries[0].ID); protocol.CodeOf(err) != protocol.CodePruned {
		t.Errorf("of an ID that it lacks it says %v", err)
	}
	if _, err := v.Around(1000); protocol.CodeOf(err) != protocol.CodeNotHeld {
		t.Errorf("of a position that it lacks it says %v", err)
	}
	h, err := p.fill(t, file)
	if check(t, err); h.undurable() > 0 {
		t.Error("the reports are not sealed")
	}
	p.expectIn(t, h.Walk)
}

func TestNoVolumeIsWrittenWithoutSomeOfItsBlocks(t *testing.T) {
	h := newPast(3, 10).refilled(t)
	h.lose(span{From: 2, To: 3})
	if err := WriteVolume(new(bytes.Buffer), nil, h.feed, span{To: 30}, h.Reports, span{From: 1, To: 4}); protocol.CodeOf(err) != protocol.CodeNotHeld {
		t.Errorf("it gives %v", err)
	}
}

func TestAChangedOrShortVolumeGivesTheTruthOrNothing(t *testing.T) {
	t.Parallel()
	p := newPast(2, 6)
	file := p.volume(t)
	for at := 0; at < len(file); at += 23 {
		changed := slices.Clone(file)
		changed[at] ^= 1
		for _, bad := range [][]byte{changed, file[:at]} {
			if h, err := p.fill(t, bad); err == nil {
				p.expectIn(t, h.Walk)
			} else if protocol.CodeOf(err) != protocol.CodeNotHeld {
				t.Fatalf("at byte %d: %v", at, err)
			}
		}
	}
}

// The checksums of such a volume are right.
func TestTrapAVolumeWithAFalseBlockGivesNone(t *testing.T) {
	p := newPast(2, 6)
	p.blocks[0].Segments[1][0].Signature[0] ^= 1
	if h, err := p.fill(t, p.volume(t)); protocol.CodeOf(err) != protocol.CodeNotHeld || len(h.held) > 0 {
		t.Errorf("it holds %v: %v", h.held, err)
	}
}

type failingReader struct {
	*bytes.Reader
	good int
}

func (r *failingReader) ReadAt(p []byte, offset int64) (int, error) {
	if r.good--; r.good < 0 {
		return 0, syscall.ECONNRESET
	}
	return r.Reader.ReadAt(p, offset)
}

func TestASourceThatFailsIsNotCalledFalse(t *testing.T) {
	p := newPast(2, 6)
	file := p.volume(t)
	for good, failed := 0, true; failed; good++ {
		v, err := OpenVolume(&failingReader{bytes.NewReader(file), good}, int64(len(file)), p.Genesis)
		if err == nil {
			_, err = copyOf(t, v.Walk)
		}
		if failed = err != nil; failed && !errors.Is(err, syscall.ECONNRESET) {
			t.Fatalf("after %d reads: %v", good, err)
		}
	}
}

func FuzzCondensed(f *testing.F) {
	p := newPast(2, 6)
	h := p.refilled(f)
	record, err := h.log.Read(h.bundles[0].loc)
	check(f, err)
	f.Add(record.Data)
	f.Fuzz(func(_ *testing.T, bundle []byte) {
		_ = history.ReadBundle(bundle, p.Genesis, stubsOf(h.feed, 0), func(history.Block) error { return nil })
	})
}

func FuzzVolume(f *testing.F) {
	p := newPast(2, 6)
	f.Add(p.volume(f))
	f.Fuzz(func(t *testing.T, file []byte) { _, _ = p.fill(t, file) })
}

func TestAFollowerTakesWhatACopyWithGapsProves(t *testing.T) {
	g, blocks := certifiedChain(t, 40, 3)
	h := newHolder(t, g, 0, nil)
	f, wanted := OpenFollowed(h.log, h.feed, g, func(_, _ uint64) {}), span{From: 1, To: 31}
	f.Want(wanted)
	var data bytes.Buffer
	out := history.NewCopier(&data)
	for _, b := range slices.Concat(blocks[4:13], blocks[20:]) { // Block 13 has no certificate.
		check(t, out.Write(b))
	}
	check(t, out.Close())
	end := h.log.End()
	stored, err := f.Import(&data, wanted, true)
	if check(t, err); !stored || h.log.End() != end || !slices.Equal(f.Want(wanted), []span{{From: 1, To: 5}, {From: 13, To: 21}}) {
		t.Errorf("it lacks %v, and has logged %d bytes", f.Want(wanted), h.log.End()-end)
	}
	if f.Want(span{From: 1, To: 99}); f.Last() != 30 {
		t.Errorf("the last block that it holds is %d", f.Last())
	}
	h.Reports = f.Reports
	h.holds(slices.Concat(blocks[4:12], blocks[20:30]))
}

func TestAFollowersReportsArePrunedWithItsFeed(t *testing.T) { newPast(60, 60).followAndPrune(t) }

func TestAFollowersReportsArePrunedOnAnIdleNetwork(t *testing.T) {
	pastOf(append([]int{3}, make([]int, 400)...)).followAndPrune(t)
}

func (p *past) followAndPrune(t *testing.T) {
	const retain = 256 << 10
	log, err := wal.Open(disk.NewMemory(1), "log", wal.Options{FileBytes: 16 << 10})
	check(t, err)
	feed, err := archive.Open(log, p.Genesis, archive.Options{RetainBytes: retain, RecentBytes: 1})
	check(t, err)
	f := OpenFollowed(log, feed, p.Genesis, func(from, to uint64) { t.Errorf("it lost blocks %d to %d", from, to) })
	bundler := history.Bundler{Store: func(bundle []byte) error { return f.store(bundle, nil) }}
	for i, b := range p.blocks {
		if len(p.pages[i].Entries) > 0 {
			check(t, feed.ImportVerified(p.pages[i].Proven()))
		}
		check(t, errors.Join(bundler.Write(b), bundler.Flush()))
		_, err := log.Sync()
		check(t, errors.Join(err, feed.Maintain(), f.SurveyAll()))
		if lacking := f.Want(span{From: 1, To: b.Block.Height + 1}); len(lacking) > 0 || log.Size() > retain*5/4 {
			t.Fatalf("at block %d it wants %v, and has %d bytes", i+1, lacking, log.Size())
		}
	}
	if p.blocks = p.blocks[f.held[0].From-1:]; len(p.blocks) < 8 || protocol.CodeOf(f.Lacks(1, 1)) != protocol.CodePruned {
		t.Errorf("it holds %v, and says %v", f.held, f.Lacks(1, 1))
	}
	p.expectIn(t, f.Walk)
}

func TestReportsWhoseFeedCannotBeMendedBecomeAHole(t *testing.T) {
	h := newPast(3, 10).refilled(t)
	h.disk.(*disk.Memory).Corrupt("log/0100000000000000.volume", 100)
	_, _ = h.feed.At(10)
	h.feed.Forgo(h.feed.Missing())
	if _, err := copyOf(t, h.Walk); err != nil || !slices.Equal(h.missing(), []span{{From: 2, To: 3}}) {
		t.Errorf("it lacks %v, and the walk gives %v", h.missing(), err)
	}
}
