package lane

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/pool"
	"tidewater/internal/core/standing"
	"tidewater/protocol"
)

const start = 1000 * protocol.Second

// world is five authors, and operator 0's copy of their lanes.
type world struct {
	g       *protocol.Genesis
	writers []*Writer
	lanes   *Lanes
	pool    *pool.Pool
	now     Time
	refs    int
}

func newWorld(t testing.TB) *world {
	w, draft := &world{pool: pool.New(), now: Time{Clock: start}}, protocol.Genesis{Name: "test"}
	for i := range 5 {
		draft.Operators = append(draft.Operators, protocol.Operator{Name: fmt.Sprint("o", i), Key: key(i).Public(),
			PeerAddress: fmt.Sprint("127.0.0.1:", i+1), ClientURL: fmt.Sprint("http://127.0.0.1:", i+11)})
	}
	var err error
	if w.g, err = protocol.NewGenesis(draft); err != nil {
		t.Fatal(err)
	}
	for i := range 5 {
		w.writers = append(w.writers, NewWriter(w.g, i, key(i)))
	}
	w.lanes = New(w.g, 0, w.pool, standing.New(5))
	w.pass(0)
	return w
}

func key(i int) *protocol.PrivateKey { return protocol.KeyFromSeed([32]byte{byte(i)}) }

func (w *world) pass(d time.Duration) {
	w.now.Since, w.now.Clock = w.now.Since+d, w.now.Clock+protocol.SpanOf(d)
	w.lanes.SetTime(w.now)
	w.lanes.Tick()
}

func (w *world) run(length int) *pool.Run {
	items := make([]pool.Item, length)
	for i := range items {
		w.refs++
		items[i] = pool.Stub(protocol.ID{29: byte(w.refs >> 16), 30: byte(w.refs >> 8), 31: byte(w.refs)}, protocol.Signature{})
	}
	return w.pool.Adopt(pool.Draft(items...))
}

// round has every author sign a segment that acknowledges acks, and delivers
// those of the lanes listed. Operator 0's is synced.
func (w *world) round(acks []uint64, delivered ...int) []*Segment {
	segments := w.unsyncedRound(acks, delivered...)
	w.lanes.Synced(segments[0].Height)
	return segments
}

func (w *world) unsyncedRound(acks []uint64, delivered ...int) (segments []*Segment) {
	w.pass(20 * time.Millisecond)
	for lane, writer := range w.writers {
		segments = append(segments, writer.Seal(w.now.Clock, acks))
		if slices.Contains(delivered, lane) {
			w.lanes.Add(segments[lane])
		}
	}
	return segments
}

func heights(segments []*Segment) (acks []uint64) {
	for _, s := range segments {
		acks = append(acks, s.Height)
	}
	return acks
}

func tips(segments []*Segment) (cut []consensus.Tip) {
	for _, s := range segments {
		cut = append(cut, s.after(consensus.Tip{}))
	}
	return cut
}

var (
	all     = []int{0, 1, 2, 3, 4}
	nothing = make([]uint64, 5)
	genesis = make([]consensus.Tip, 5)
)

func TestASegmentSurvivesEveryForm(t *testing.T) {
	w := newWorld(t)
	for _, length := range []int{1, 7, 1, pool.MaxRun} {
		w.writers[1].List(w.run(length), start)
	}
	s := w.writers[1].Seal(start+protocol.Millisecond, []uint64{0, 5, 1 << 61, 3, 4})
	bare := protocol.NewReader(s.Pack(nil, func(int) pool.Form { return pool.Refs }))
	if ReadPacked(bare, w.g); bare.Err() == nil {
		t.Error("a segment that promises stubs came with bare references")
	}
	for _, form := range []pool.Form{pool.Short, pool.Named, pool.Stubs} {
		r := protocol.NewReader(s.Pack(nil, func(int) pool.Form { return form }))
		p := ReadPacked(r, w.g)
		if p.Guess(w.pool, nil); r.Finish() != nil || !p.Verify(w.g) || !p.Confirmed() {
			t.Fatalf("form %d: %v", form, r.Finish())
		}
		if got, err := p.Unpack(w.pool.Adopt); err != nil || got.Hash != s.Hash || !slices.Equal(got.Entries.List(), s.Entries.List()) {
			t.Fatalf("form %d changed the segment: %v", form, err)
		}
	}
}

func TestAShortNameThatMisleadsIsCaught(t *testing.T) {
	w, elsewhere := newWorld(t), pool.New()
	w.writers[1].List(pool.Draft(pool.Item{Ref: protocol.Ref{9: 1, 31: 1}}), start)
	elsewhere.Tx(protocol.Ref{9: 2, 31: 1})
	p := ReadPacked(protocol.NewReader(w.writers[1].Seal(start, nothing).Pack(nil, func(int) pool.Form { return pool.Short })), w.g)
	if !p.Lookup(elsewhere.Find) {
		t.Fatal("the two references were meant to clash")
	}
	if _, err := p.Unpack(w.pool.Adopt); !errors.Is(err, ErrMismatch) {
		t.Fatalf("got %v", err)
	}
}

func TestStampsRiseStrictlyAcrossFullSegments(t *testing.T) {
	w := newWorld(t)
	for range 40 {
		w.writers[0].List(w.run(1000), start)
	}
	var last protocol.Stamp
	for txs := 0; txs < 40_000; {
		s := w.writers[0].Seal(start, nothing)
		for _, e := range s.Entries.All() {
			if e.Stamp <= last {
				t.Fatalf("stamp %d follows %d", e.Stamp, last)
			}
			last = e.Stamp + protocol.Stamp(len(e.Run.Txs)) - 1
		}
		if s.Txs == 0 || s.Txs > MaxSegmentTxs || s.Frontier < last {
			t.Fatalf("a segment lists %d up to %d, with frontier %d", s.Txs, last, s.Frontier)
		}
		txs, last = txs+s.Txs, s.Frontier
	}
}

func TestALeaderCannotLeaveOutWhatIsAcknowledged(t *testing.T) {
	w := newWorld(t)
	first := w.round(nothing, all...)
	cut := tips(w.round(heights(first), all...))
	if proposed, ok := w.lanes.Propose(genesis); !ok || !slices.Equal(proposed, cut) {
		t.Fatal("the leader did not take the freshest cut")
	}
	if cut[4] = tips(first)[4]; w.lanes.Check(genesis, cut, 1) != consensus.Valid {
		t.Fatal("a cut may leave out what is not yet acknowledged")
	}
	if cut[4] = genesis[4]; w.lanes.Check(genesis, cut, 1) == consensus.Valid {
		t.Fatal("a cut that censors a lane got a vote")
	}
}

func TestACutMustExtendItsParentAndStateItsFrontiers(t *testing.T) {
	w := newWorld(t)
	first, second := tips(w.round(nothing, all...)), tips(w.round(nothing, all...))
	if w.lanes.Check(second, first, 1) != consensus.Invalid {
		t.Fatal("a cut went back")
	}
	if second[2].Frontier++; w.lanes.Check(first, second, 1) != consensus.Invalid {
		t.Fatal("a cut claimed a frontier that no segment has")
	}
}

func TestALeaderFetchesWhatItOwes(t *testing.T) {
	w := newWorld(t)
	first := w.round(nothing, 0, 1, 2, 3)
	second := w.round(heights(first), 0, 1, 2, 3)
	older := slices.Concat(tips(first)[:3], tips(second)[3:4], genesis[4:])
	if cut, ok := w.lanes.Propose(genesis); !ok || !slices.Equal(cut, older) || w.lanes.Check(genesis, cut, 0) != consensus.Valid {
		t.Fatalf("the leader proposed %v, and not the last tips that owe nothing", cut)
	}
	w.lanes.Requests(0)
	w.pass(patience)
	if requests := w.lanes.Requests(0); len(requests) < 2 || requests[0].Lane != 4 || requests[0].To < first[4].Height {
		t.Fatalf("it asked for %+v", requests)
	}
	w.lanes.Add(first[4])
	if cut, ok := w.lanes.Propose(genesis); !ok || w.lanes.Check(genesis, cut, 0) != consensus.Valid {
		t.Fatal("no valid cut followed the fetch")
	}
}

func TestTrapAForkedLaneDoesNotHaltTheChain(t *testing.T) {
	w := newWorld(t)
	base := w.round(nothing, all...)
	twin := *w.writers[4]
	agreed := w.round(nothing, all...)
	w.lanes.Finalize(&consensus.Block{Cut: tips(agreed)})

	// The others hold, and acknowledge, a longer branch that the agreed tip is not on.
	twin.List(w.run(1), w.now.Clock)
	twin.Seal(w.now.Clock, nothing)
	other := twin.Seal(w.now.Clock, nothing)
	acks := heights(base)
	acks[4] = other.Height
	w.round(acks, 0, 1, 2, 3)
	fork := w.lanes.Conflict(&other.Header, other.Hash)
	if fork == nil || fork.Verify(w.g) != nil || !w.lanes.Accuse(fork) || w.lanes.Accuse(fork) {
		t.Fatal("the fork was not found, proved and counted once")
	}
	cut, ok := w.lanes.Propose(tips(agreed))
	if !ok || cut[4] != tips(agreed)[4] || cut[0].Height == agreed[0].Height || w.lanes.Check(tips(agreed), cut, 0) != consensus.Valid {
		t.Fatal("the chain did not go on without the forked lane")
	}
}

func TestAForkedLaneReturnsOnlyWhenItIsNeeded(t *testing.T) {
	w := newWorld(t)
	twin := *w.writers[4]
	last := w.round(nothing, all...)
	other := twin.Seal(w.now.Clock+1, nothing)
	w.lanes.Accuse(w.lanes.Conflict(&other.Header, other.Hash))
	taken := func(rounds int, alive ...int) bool {
		parent := tips(last)
		for range rounds {
			last = w.round(nothing, alive...)
		}
		cut, ok := w.lanes.Propose(parent)
		return ok && cut[4] != parent[4]
	}
	w.pass(10 * time.Second)
	if taken(2, all...) {
		t.Fatal("a forked lane was taken though the other four were enough")
	}
	if !taken(30, 0, 1, 2, 4) || w.lanes.Supported() != w.now.Clock {
		t.Fatal("the watermark stopped for want of a forked lane")
	}
}

func TestALaneThatIsOutIsHeardOnlyWhenItIsNeeded(t *testing.T) {
	w := newWorld(t)
	w.round(nothing, all...)
	w.lanes.standing.Charge(4, standing.Burdened)
	wanted := func(s *Segment) bool { return w.lanes.Wanted(&s.Header, s.Hash) }
	last := w.round(nothing, 0, 1, 2, 3)
	if wanted(last[4]) {
		t.Fatal("a lane that is out is stored")
	}
	if w.round(heights(last), 0, 1, 2, 3); !wanted(last[4]) {
		t.Fatal("what the others acknowledge, and a cut will owe, is not")
	}
	for range 100 {
		last = w.round(nothing, 0, 1, 2)
	}
	if !wanted(last[4]) {
		t.Fatal("it stays out though the watermark has stopped")
	}
}

func TestALaneThatIsOutGetsNoAckUnlessItIsNeeded(t *testing.T) {
	w := newWorld(t)
	w.round(nothing, all...)
	before := w.lanes.Acks()[4]
	w.lanes.standing.Charge(4, standing.Burdened)
	if w.round(nothing, all...); w.lanes.Acks()[4] != before {
		t.Fatal("a lane that is out that had to be stored was acknowledged")
	}
	for range 30 {
		w.round(nothing, 0, 1, 2, 4)
	}
	if w.lanes.Acks()[4] == before {
		t.Fatal("it gets no ack though the watermark needs it")
	}
}

func TestALaneThatIsOutIsCaughtOnlyWhileItOffends(t *testing.T) {
	w := newWorld(t)
	w.round(nothing, all...)
	w.lanes.Tick()
	if w.lanes.standing.Charge(4, standing.Burdened); !w.lanes.standing.Caught(4) || w.lanes.standing.Caught(3) {
		t.Fatal("the lane that offended is not the one that is caught")
	}
	for end := w.now.Since + time.Second; w.now.Since < end; {
		w.round(nothing, all...)
	}
	if !w.lanes.out(4) || w.lanes.standing.Caught(4) {
		t.Fatalf("after its last offence it is out %v, and caught %v", w.lanes.out(4), w.lanes.standing.Caught(4))
	}
	if w.lanes.standing.Charge(4, standing.Burdened); !w.lanes.standing.Caught(4) {
		t.Fatal("an offence during the term does not count")
	}
	// Of f+1 one is honest, so nobody can have leaders deposed without end.
	w.lanes.standing.Charge(3, standing.Burdened)
	if w.round(nothing, all...); w.lanes.standing.Caught(3) || w.lanes.standing.Caught(4) {
		t.Fatal("more than f lanes are out, and still held against their authors")
	}
}

// Voters store a lane that is out while blocks need it, and one voter's ack with the liars' makes
// the leader store it too. A leader that then took it would keep that going for ever.
func TestALeaderTakesALaneThatIsOutOnlyIfItIsOwedOrNeeded(t *testing.T) {
	w := newWorld(t)
	w.round(nothing, all...)
	parent, _ := w.lanes.Propose(make([]consensus.Tip, len(all)))
	taken := func() bool {
		cut, ok := w.lanes.Propose(parent)
		if !ok || w.lanes.Check(parent, cut, 0) != consensus.Valid {
			t.Fatal("there is no valid cut")
		}
		grew := cut[4] != parent[4]
		parent = cut
		return grew
	}
	w.lanes.standing.Charge(4, standing.Burdened)
	last := w.round(nothing, all...)
	if taken() {
		t.Fatal("a lane that is out was taken though the other four were enough")
	}
	if w.round(heights(last), all...); !taken() {
		t.Fatal("what the others acknowledge was left out")
	}
	for range 30 {
		w.round(nothing, 0, 1, 2, 4)
	}
	if !taken() || watermarkOf(parent) != w.now.Clock {
		t.Fatal("the watermark stopped for want of a lane that is out")
	}
}

func TestTrapResumingAfterALostDiskDoesNotForkTheLane(t *testing.T) {
	w := newWorld(t)
	agreed := w.round(nothing, all...)
	forgotten := w.round(nothing, all...)[3]
	w.writers[3] = NewWriter(w.g, 3, key(3))
	if !w.writers[3].Forgot(&forgotten.Header) {
		t.Fatal("an empty disk passed for intact")
	}
	fresh := w.round(nothing, 0, 1, 2, 4)[3]
	if w.lanes.Conflict(&fresh.Header, fresh.Hash) != nil || fresh.Height <= forgotten.Height {
		t.Fatal("the new chain conflicts with the forgotten one")
	}
	w.lanes.Add(fresh)
	if cut, ok := w.lanes.Propose(tips(agreed)); !ok || cut[3].Hash != fresh.Hash {
		t.Fatal("no cut takes the new chain")
	}
}

func TestTrapAFutureFrontierGetsNoAck(t *testing.T) {
	w := newWorld(t)
	s := w.writers[2].Seal(start+2*protocol.Second, nothing)
	if w.lanes.Add(s); w.lanes.Acks()[2] != 0 {
		t.Fatal("a frontier two seconds ahead was acknowledged")
	}
	if w.pass(time.Second); w.lanes.Acks()[2] != s.Height {
		t.Fatal("it was not acknowledged in its time")
	}
}

func TestABacklogComesOutInEvenCappedCuts(t *testing.T) {
	w := newWorld(t)
	for range 10 {
		for _, lane := range []int{0, 1, 2} {
			for range 10 {
				w.writers[lane].List(w.run(1000), w.now.Clock)
			}
		}
		w.round(nothing, all...)
	}
	cut, _ := w.lanes.Propose(genesis)
	segments, _ := w.lanes.Between(genesis, cut, 0)
	if len(segments[0]) != 4 || len(segments[4]) != 4 || w.lanes.Check(genesis, cut, 0) != consensus.Valid {
		t.Fatalf("the cut takes %d of a busy lane and %d of an empty one", len(segments[0]), len(segments[4]))
	}
	if w.lanes.Check(genesis, tips(w.round(nothing, all...)), 0) != consensus.Invalid {
		t.Fatal("a cut over the cap got a vote")
	}
}

func TestALaneThatStallsVotersIsHeldToAQuorumsAcks(t *testing.T) {
	w := newWorld(t)
	first := w.round(nothing, all...)
	w.round(heights(first), all...)
	w.lanes.Stalled(4, 1)
	if cut, _ := w.lanes.Propose(genesis); cut[4].Height == first[4].Height {
		t.Fatal("one voter, who may lie, got a lane held back")
	}
	w.lanes.Stalled(4, 2)
	if cut, _ := w.lanes.Propose(genesis); cut[4].Height != first[4].Height {
		t.Fatal("the lane was not held back")
	}
}

func FuzzReadPacked(f *testing.F) {
	w := newWorld(f)
	w.writers[1].List(w.run(1), start)
	w.writers[1].List(w.run(3), start)
	for gap := range protocol.Stamp(6) {
		w.writers[1].List(w.run(1), start+1<<(3*gap))
	}
	s := w.writers[1].Seal(start, nothing)
	for form := range pool.Bodies {
		f.Add(s.Pack(nil, func(int) pool.Form { return form }))
	}
	f.Add((&Fork{s.Header, s.Header}).Append(nil))
	w.writers[1].Mark(Marks{Lost: start, Seen: start}, 0)
	f.Add(w.writers[1].Seal(start, nothing).Pack(nil, nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := protocol.NewReader(data)
		if fork := ReadFork(r, w.g); r.Err() == nil && fork.Verify(w.g) == nil {
			t.Fatal("an honest author was shown to have forked")
		}
		r = protocol.NewReader(data)
		p := ReadPacked(r, w.g)
		if r.Err() != nil {
			return
		}
		next := protocol.Stamp(0)
		for i, e := range p.reports {
			if e.Stamp < next || e.Stamp > p.Frontier {
				t.Fatalf("stamp %d passed, after %d and with frontier %d", e.Stamp, next, p.Frontier)
			}
			if next = e.Stamp + protocol.Stamp(p.keys[i].Count()); p.runs[i] != nil {
				next += protocol.Stamp(len(p.runs[i].Txs))
			}
		}
	})
}

func TestALaneOfTheFirstReleaseRestartsAboveTheEditionHeight(t *testing.T) {
	w := newWorld(t)
	old := Sign(w.g, key(0), Header{Height: uint64(start / protocol.Millisecond), Frontier: start, Acks: make([]uint64, 5)}, nil)
	w.lanes.Add(old)
	w.writers[0].Resume(&old.Header)
	if w.lanes.Stranded(0) {
		t.Error("it restarts before the node has caught up")
	}
	w.lanes.Finalize(&consensus.Block{Cut: slices.Repeat([]consensus.Tip{{Frontier: start}}, 5)})
	if !w.lanes.Stranded(0) {
		t.Fatal("it does not restart")
	}
	w.writers[0].Restart()
	w.lanes.Abandon()
	if s := w.round(make([]uint64, 5), 0)[0]; s.Height < EditionHeight || w.lanes.Stranded(0) {
		t.Errorf("the lane is at height %d, and restarts again: %v", s.Height, w.lanes.Stranded(0))
	}
}

// Between near operators a block takes each segment before the next is due.
func TestALaneOfAnEarlierReleaseRestartsThoughAllOfItIsFinal(t *testing.T) {
	for height, want := range map[uint64]bool{0: false, 7: true, 1<<48 + 7: true, 1<<49 + 7: true, 1<<50 + 1<<49: true, EditionHeight: false, 1<<50 + EditionHeight: false} {
		w := newWorld(t)
		w.lanes.Finalize(&consensus.Block{Cut: slices.Repeat([]consensus.Tip{{Height: height, Frontier: start}}, 5)})
		if got := w.lanes.Stranded(0); got != want {
			t.Errorf("final at height %d, it restarts: %v", height, got)
		}
	}
}

// At a long tick a healthy watermark never comes within a second of the clock.
func TestALaneOfAnEarlierReleaseRestartsThoughTheWatermarkTrailsBySomeTicks(t *testing.T) {
	w := newWorld(t)
	w.lanes.Finalize(&consensus.Block{Cut: slices.Repeat([]consensus.Tip{{Height: 7, Frontier: start}}, 5)})
	if w.pass(time.Second + 3*w.lanes.g.Params.Tick.Duration()); !w.lanes.Stranded(0) {
		t.Error("it does not restart")
	}
}

func TestNoVoteTakesALaneFarIntoTheFuture(t *testing.T) {
	w := newWorld(t)
	cut := tips(w.round(nothing, all...))
	future := w.writers[1].Seal(w.now.Clock+staleAfter+protocol.Second, nothing)
	w.lanes.Add(future)
	cut[1] = future.after(cut[1])
	if verdict := w.lanes.Check(genesis, cut, 1); verdict != consensus.Wait {
		t.Errorf("a cut with a frontier from the future gets the verdict %v", verdict)
	}
	if verdict := w.lanes.Check(cut, cut, 1); verdict != consensus.Valid {
		t.Errorf("a cut that only keeps its parent's gets the verdict %v", verdict)
	}
	if w.pass(time.Second); w.lanes.Check(genesis, cut, 1) != consensus.Valid {
		t.Error("the cut is refused though its time is near")
	}
}

// Only the second transaction of the run was listed in time and has expired since.
func TestARestartKeepsAStampThatWasInTime(t *testing.T) {
	w := newWorld(t)
	var items []pool.Item
	for _, life := range []protocol.Stamp{20 * protocol.Second, protocol.Second} {
		body, err := protocol.SignTx(w.g.Network(), protocol.KeyFromSeed([32]byte{9}), 1, start+life, nil)
		if err != nil {
			t.Fatal(err)
		}
		items = append(items, pool.TxItem(w.g.Network(), body))
	}
	author := w.writers[1]
	author.List(pool.Draft(items...), start)
	author.Relist(nil, start+10*protocol.Second, 0, func(e Entry) { author.List(e.Run, e.Stamp) })
	if stamp := author.Restart()[0].Stamp; stamp != start {
		t.Errorf("it has moved by %v", (stamp - start).Duration())
	}
}
