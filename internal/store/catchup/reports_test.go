package catchup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/archive/feedtest"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/history"
	"tidewater/internal/store/wal"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

func operatorKey(i int) *protocol.PrivateKey { return protocol.KeyFromSeed([32]byte{byte(i)}) }

// certifiedChain returns blocks in which only lane 0 speaks. Every third has no
// certificate, and every tenth a checkpoint.
func certifiedChain(t testing.TB, length, txs int) (g *protocol.Genesis, blocks []history.Block) {
	var draft protocol.Genesis
	for i := range 5 {
		draft.Operators = append(draft.Operators, protocol.Operator{Name: fmt.Sprint("o", i), Key: operatorKey(i).Public()})
	}
	g, err := protocol.NewGenesis(draft)
	check(t, err)
	parent := consensus.GenesisBlock(5)
	for range length {
		b := certifiedBlock(g, operatorKey, parent, txs)
		blocks, parent = append(blocks, b), b.Block
	}
	return g, blocks
}

func certifiedBlock(g *protocol.Genesis, key func(int) *protocol.PrivateKey, parent *consensus.Block, txs int) history.Block {
	height := parent.Height + 1
	items := make([]pool.Item, txs)
	for i := range items {
		copy(items[i].Ref[:], fmt.Sprint(height, " ", i))
	}
	s := lane.Sign(g, key(0), lane.Header{Height: height, Parent: parent.Cut[0].Hash, Frontier: protocol.Second, Acks: make([]uint64, 5)},
		[]lane.Entry{{Stamp: 1, Run: pool.Draft(items...)}})
	b := history.Block{Parent: parent, Block: &consensus.Block{Height: height, Parent: parent.Hash(), Cut: make([]consensus.Tip, 5)},
		Segments: [][]*lane.Segment{{s}, nil, nil, nil, nil}}
	b.Block.Cut[0] = consensus.Tip{Height: height, Hash: s.Hash}
	for i := range b.Block.Cut {
		b.Block.Cut[i].Frontier = protocol.Stamp(height/10) * ledger.CheckpointInterval
	}
	if height%3 != 1 || height%10 == 0 {
		b.Certificate = &protocol.Certificate{Commit: protocol.Commit{Block: b.Block.Hash(), Result: protocol.Result{Height: height}}}
		if height%10 == 0 {
			b.Checkpoint = fmt.Append(nil, "ledger ", height)
			b.Certificate.Result.Checkpoint = ledger.HashCheckpoint(b.Checkpoint)
		}
		for i := range g.Quorum() {
			b.Certificate.Votes = append(b.Certificate.Votes, protocol.Vote{Operator: i, Signature: g.Sign(key(i), protocol.PurposeCommit, b.Certificate.Message())})
		}
	}
	return b
}

// logBlock logs a block as a replica does. One that it joins at comes without its segment.
func logBlock(log *wal.Log, b history.Block, joins bool) {
	recorder := history.NewRecorder(log)
	if s := b.Segments[0][0]; !joins {
		s.Entries.Run(0).SetRecord(0, 0)
		recorder.Segment(s, false)
	}
	if b.Checkpoint != nil {
		recorder.Checkpoint(&history.Checkpoint{Block: b.Block, Certificate: b.Certificate, Mark: log.End(), Ledger: b.Checkpoint})
	}
	recorder.Final(b.Block, b.Certificate)
}

// copyReports fetches some blocks as an Exchange does.
func copyReports(t testing.TB, from, to *Reports, blocks span) {
	var data bytes.Buffer
	out := history.NewCopier(&data)
	check(t, errors.Join(from.Walk(blocks.From, blocks.To-1, out.Write), out.Close()))
	importer := history.Importer{Genesis: to.genesis, From: blocks.From, To: blocks.To - 1, Final: to.precedesHeld,
		Store: to.storer(0)}
	check(t, errors.Join(importer.Import(&data), to.feed.Seal()))
}

// holder is an operator's log and its reports.
type holder struct {
	testing.TB
	*Reports
	disk     disk.FS
	exchange *Exchange
	backfill *Service
	down     atomic.Bool
	// tamper may change or drop what the holder sends.
	tamper func([]byte) []byte
	faults atomic.Int64
	// tune may change the exchange before it runs.
	tune func(*Exchange)
	// surveysFrom is when the holder of an exchange begins to survey.
	surveysFrom time.Time
}

// newHolder logs blocks as a replica does. It joins at the first block after a gap.
func newHolder(t testing.TB, g *protocol.Genesis, retain int64, blocks []history.Block) *holder {
	fsys := disk.NewMemory(1)
	log, err := wal.Open(fsys, "log", wal.Options{FileBytes: 1 << 20})
	check(t, err)
	last := uint64(0)
	for _, b := range blocks {
		logBlock(log, b, b.Block.Height != last+1)
		last = b.Block.Height
	}
	h := &holder{TB: t, disk: fsys}
	check(t, h.open(log, g, retain, func(_, _ uint64) {}))
	h.survey()
	return h
}

func (h *holder) open(log *wal.Log, g *protocol.Genesis, retain int64, onLoss func(from, to uint64)) error {
	feed, err := archive.Open(log, g, archive.Options{RetainBytes: retain})
	if err == nil {
		h.backfill = New(Config{Genesis: g, Archive: feed})
		h.Reports, err = OpenReports(log, feed, g, onLoss)
	}
	return err
}

func (h *holder) reopen(retain int64) {
	check(h, h.open(h.log, h.genesis, retain, func(_, _ uint64) {}))
}

func (h *holder) survey() {
	for done := false; !done; {
		_, err := h.log.Sync()
		check(h, err)
		done, err = h.Survey()
		check(h, err)
	}
}

// holds fails unless exactly these blocks can be read, with their checkpoints.
func (h *holder) holds(want []history.Block) {
	h.Helper()
	if err := h.differs(want); err != nil {
		h.Error(err)
	}
}

func (h *holder) differs(want []history.Block) error {
	h.Helper()
	var got []history.Block
	check(h, h.Walk(1, math.MaxUint64, func(b history.Block) error {
		got = append(got, b)
		return b.CheckChain(h.genesis, b.Parent)
	}))
	if !slices.EqualFunc(got, want, func(a, b history.Block) bool {
		return a.Block.Hash() == b.Block.Hash() && bytes.Equal(a.Checkpoint, b.Checkpoint) && (a.Certificate == nil) == (b.Certificate == nil)
	}) {
		return fmt.Errorf("it has %d blocks for %d, and lacks %v", len(got), len(want), h.missing())
	}
	return nil
}

// exchangeAmong runs the holders until the test ends. Call it in a synctest bubble.
func exchangeAmong(t *testing.T, holders ...*holder) {
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	t.Cleanup(func() { cancel(); group.Wait() })
	for i, h := range holders {
		h.exchange = NewExchange(ExchangeConfig{Self: i, Reports: h.Reports, Backfill: h.backfill, OnFault: func(peer int, _ error) { holders[peer].faults.Add(1) },
			Connected: func(peer int) bool { return !h.down.Load() && !holders[peer].down.Load() },
			Send: func(to int, message []byte) {
				if h.tamper != nil {
					message = h.tamper(message)
				}
				if message != nil && holders[to].exchange.Handle(i, message) != nil {
					h.faults.Add(1)
				}
			}})
		if h.tune != nil {
			h.tune(h.exchange)
		}
	}
	for _, h := range holders {
		group.Go(func() { h.exchange.Run(ctx) })
		group.Go(func() {
			wait.Sleep(ctx, max(time.Until(h.surveysFrom), 0))
			wait.Every(ctx, time.Second, h.survey)
		})
	}
}

func TestReportsComeFromTheOneHonestPeerThatHasThem(t *testing.T) {
	g, blocks := certifiedChain(t, 60, 3)
	for name, lie := range map[string]func([]byte) []byte{
		"silence": func([]byte) []byte { return nil },
		"stalling": func(m []byte) []byte {
			if m[1] == kindCopyEnd {
				return nil
			}
			return m[:min(len(m), 10)]
		},
		"a false checkpoint": func(m []byte) []byte { return bytes.ReplaceAll(m, []byte("ledger 2"), []byte("ledger 9")) },
		"a false reference":  func(m []byte) []byte { return bytes.ReplaceAll(m, []byte("17 1\x00"), []byte("17 9\x00")) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				joiner, honest := newHolder(t, g, 0, blocks[49:]), newHolder(t, g, 0, blocks)
				holders := []*holder{joiner, honest}
				for range 3 {
					liar := newHolder(t, g, 0, blocks)
					liar.tamper, holders = lie, append(holders, liar)
				}
				honest.down.Store(true)
				exchangeAmong(t, holders...)
				time.Sleep(20 * time.Second)
				if h := joiner.exchange.Holes(); h.Fetching == 0 || h.Lost+h.Pruned > 0 {
					t.Errorf("with only liars the holes are %+v", h)
				}
				honest.down.Store(false)
				time.Sleep(4 * copyLimit)
				if joiner.holds(blocks); honest.faults.Load() > 0 {
					t.Error("the honest peer was blamed")
				}
			})
		})
	}
}

func TestACopyWithoutCheckpointsIsTakenOnlyIfNoPeerHasABetterOne(t *testing.T) {
	g, blocks := certifiedChain(t, 60, 3)
	stripped := slices.Clone(blocks)
	for i := range stripped[:49] {
		stripped[i].Certificate, stripped[i].Checkpoint = nil, nil
	}
	for _, better := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			joiner, honest := newHolder(t, g, 0, blocks[49:]), newHolder(t, g, 0, blocks)
			holders := []*holder{joiner, honest}
			for range 3 {
				holders = append(holders, newHolder(t, g, 0, stripped))
			}
			honest.down.Store(true)
			exchangeAmong(t, holders...)
			time.Sleep(time.Second)
			honest.down.Store(!better)
			time.Sleep(time.Minute)
			if better {
				joiner.holds(blocks)
				return
			}
			if joiner.holds(stripped); holders[2].faults.Load() > 0 {
				t.Error("a peer was blamed for what it lacks")
			}
			honest.down.Store(false)
			time.Sleep(10 * time.Minute)
			joiner.holds(blocks)
		})
	}
}

func TestAPeerThatOnlySaysItIsAtWorkHoldsNoBlocksForLong(t *testing.T) {
	g, blocks := certifiedChain(t, 60, 3)
	synctest.Test(t, func(t *testing.T) {
		holders := []*holder{newHolder(t, g, 0, blocks[49:])}
		for i := range 4 {
			holders = append(holders, newHolder(t, g, 0, blocks))
			holders[i+1].down.Store(i > 0)
		}
		holders[1].tamper = delayData(t.Context(), copyLimit)
		exchangeAmong(t, holders...)
		time.Sleep(time.Second)
		holders[2].down.Store(false)
		time.Sleep(2 * copyPatience)
		holders[0].holds(blocks)
	})
}

func TestASlowPeerIsWaitedForIfItAloneHasTheBlocks(t *testing.T) {
	g, blocks := certifiedChain(t, 60, 3)
	synctest.Test(t, func(t *testing.T) {
		holders := []*holder{newHolder(t, g, 0, blocks[49:]), newHolder(t, g, 0, blocks)}
		for range 3 {
			holders = append(holders, newHolder(t, g, 0, blocks[49:]))
			holders[len(holders)-1].down.Store(true)
		}
		holders[1].tamper = delayData(t.Context(), 8*time.Second)
		exchangeAmong(t, holders...)
		time.Sleep(copyLimit)
		holders[0].holds(blocks)
	})
}

// delayData holds back the pieces of a copy, and lets its heartbeats pass.
func delayData(ctx context.Context, delay time.Duration) func([]byte) []byte {
	return func(m []byte) []byte {
		if m[1] == kindCopyData && len(m) > 10 {
			wait.Sleep(ctx, delay)
		}
		return m
	}
}

func TestACopyBringsNoFalseParentAndNoHeapOfForks(t *testing.T) {
	g, blocks := certifiedChain(t, 60, pool.MaxRun)
	var data bytes.Buffer
	for i, b := range blocks {
		if i > 0 {
			b.Parent = blocks[0].Parent
		}
		for height := range uint64(10) {
			sign := func(frontier protocol.Stamp) lane.Header {
				return lane.Sign(g, operatorKey(1), lane.Header{Lane: 1, Height: 1 + 10*uint64(i) + height, Frontier: frontier, Acks: make([]uint64, 5)}, nil).Header
			}
			b.Forks = append(b.Forks, &lane.Fork{Low: sign(1), High: sign(2)})
		}
		// Each new copier names a parent.
		var part bytes.Buffer
		out := history.NewCopier(&part)
		start := len("tidewater reports") + 1
		if check(t, errors.Join(out.Write(b), out.Flush())); i == 0 {
			start = 0
		}
		data.Write(part.Bytes()[start:])
	}
	forks := 0
	importer := history.Importer{Genesis: g, From: 1, To: 60, Final: func(*consensus.Block) bool { return false }, Store: func(bundle []byte) error {
		return history.ReadBundle(bundle, g, nil, func(b history.Block) error {
			forks += len(b.Forks)
			return b.CheckChain(g, b.Parent)
		})
	}}
	if check(t, importer.Import(&data)); forks == 0 || forks > 100 {
		t.Errorf("it stored %d forks", forks)
	}
}

// A connection that ends takes its queue with it, and the copy goes on over the next.
func TestAPieceThatIsLostIsNotBlamedOnItsSender(t *testing.T) {
	g, blocks := certifiedChain(t, 100, pool.MaxRun)
	synctest.Test(t, func(t *testing.T) {
		joiner, sender := newHolder(t, g, 0, blocks[89:]), newHolder(t, g, 0, blocks)
		var pieces atomic.Int64
		sender.tamper = func(m []byte) []byte {
			if m[1] == kindCopyData && len(m) > 10 && pieces.Add(1) == 2 {
				return nil
			}
			return m
		}
		holders := []*holder{joiner, sender}
		for range 3 {
			holders = append(holders, newHolder(t, g, 0, blocks[89:]))
			holders[len(holders)-1].down.Store(true)
		}
		exchangeAmong(t, holders...)
		time.Sleep(copyLimit)
		if joiner.holds(blocks); sender.faults.Load() > 0 || pieces.Load() < 3 {
			t.Errorf("the sender of %d pieces was blamed %d times", pieces.Load(), sender.faults.Load())
		}
	})
}

func TestCopiesYieldWhileBackfillDoes(t *testing.T) {
	g, blocks := certifiedChain(t, 60, 3)
	synctest.Test(t, func(t *testing.T) {
		joiner := newHolder(t, g, 0, blocks[49:])
		holders := []*holder{joiner}
		for range 4 {
			holders = append(holders, newHolder(t, g, 0, blocks))
		}
		joiner.backfill.copiesYield.Store(true)
		exchangeAmong(t, holders...)
		time.Sleep(time.Minute)
		joiner.holds(blocks[50:])
		joiner.backfill.copiesYield.Store(false)
		time.Sleep(time.Minute)
		joiner.holds(blocks)
	})
}

func TestACopyThatHasBegunYieldsToo(t *testing.T) {
	g, blocks := certifiedChain(t, 60, 3)
	synctest.Test(t, func(t *testing.T) {
		joiner := newHolder(t, g, 0, blocks[49:])
		joiner.tamper = func(m []byte) []byte {
			joiner.backfill.copiesYield.Store(true)
			return m
		}
		holders := []*holder{joiner}
		for range 4 {
			holders = append(holders, newHolder(t, g, 0, blocks))
		}
		exchangeAmong(t, holders...)
		time.Sleep(yieldPause - time.Millisecond)
		if !joiner.backfill.copiesYield.Load() {
			t.Fatal("no copy has begun")
		}
		joiner.holds(blocks[50:])
		time.Sleep(copyStint) // neither end gives it up
		joiner.holds(blocks)
	})
}

func TestNoChangedByteOfACopyGetsAFalseBlockStored(t *testing.T) {
	g, blocks := certifiedChain(t, 10, 1)
	encode := func(blocks ...history.Block) []byte {
		var data bytes.Buffer
		out := history.NewCopier(&data)
		for _, b := range blocks {
			check(t, out.Write(b))
		}
		check(t, out.Close())
		return data.Bytes()
	}
	whole := encode(blocks[6:]...)
	for i := -1; i < len(whole); i++ {
		data := bytes.Clone(whole)
		if i >= 0 {
			data[i] ^= 1
		}
		importer := history.Importer{Genesis: g, From: 7, To: 10, Final: func(*consensus.Block) bool { return false }, Store: func(bundle []byte) error {
			check(t, history.ReadBundle(bundle, g, nil, func(b history.Block) error {
				if !bytes.Equal(encode(b), encode(blocks[b.Block.Height-1])) {
					t.Errorf("with byte %d changed, a false block %d was stored", i, b.Block.Height)
				}
				return nil
			}))
			return nil
		}}
		if err := importer.Import(bytes.NewReader(data)); i < 0 && (err != nil || importer.From != 11) {
			t.Fatalf("the true copy got as far as block %d: %v", importer.From, err)
		}
	}
}

// Block 22 has no certificate, and whoever holds it lacks the next.
func TestReportsArePiecedTogetherFromSeveralPeers(t *testing.T) {
	g, blocks := certifiedChain(t, 60, 3)
	synctest.Test(t, func(t *testing.T) {
		holders := []*holder{newHolder(t, g, 0, slices.Concat(blocks[:22], blocks[49:])), newHolder(t, g, 0, blocks[21:])}
		for range 3 {
			holders = append(holders, newHolder(t, g, 0, blocks[49:]))
		}
		exchangeAmong(t, holders...)
		time.Sleep(time.Minute)
		for _, h := range holders {
			h.holds(blocks)
		}
	})
}

func TestReportsAreLostOnlyWhileTheirHolderIsAway(t *testing.T) {
	g, blocks := certifiedChain(t, 60, 3)
	synctest.Test(t, func(t *testing.T) {
		holders := []*holder{newHolder(t, g, 0, blocks)}
		for range 4 {
			holders = append(holders, newHolder(t, g, 0, blocks[49:]))
		}
		holders[0].down.Store(true)
		exchangeAmong(t, holders...)
		time.Sleep(2 * giveUpAfter)
		if h := holders[1].exchange.Holes(); h != (Holes{Lost: 50, LostWithin: span{From: 1, To: 51}}) {
			t.Errorf("the holes are %+v", h)
		}
		holders[0].down.Store(false)
		time.Sleep(2 * giveUpAfter)
		if holders[1].holds(blocks); holders[1].exchange.Holes() != (Holes{}) {
			t.Errorf("the holes are %+v", holders[1].exchange.Holes())
		}
	})
}

// The others call the reports lost meanwhile, and are ready. Once all were, the one copy could be replaced.
func TestAHolderThatWasSurveyingIsAwaitedUntilItsPeersFetch(t *testing.T) {
	g, blocks := certifiedChain(t, 60, 3)
	synctest.Test(t, func(t *testing.T) {
		holders := []*holder{newHolder(t, g, 0, nil)}
		for range 4 {
			holders = append(holders, newHolder(t, g, 0, blocks[49:]))
		}
		h, surveyed := holders[0], time.Now().Add(200*time.Second)
		for _, b := range blocks {
			logBlock(h.log, b, false)
		}
		h.reopen(0)
		h.surveysFrom = surveyed
		exchangeAmong(t, holders...)
		for time.Sleep(time.Until(surveyed)); holders[1].Lacks(1, 60) != nil; time.Sleep(lookEvery) {
			if _, current := h.Top(); current && !h.exchange.Awaited() && holders[1].exchange.Holes().Fetching == 0 {
				t.Fatalf("all are ready %v after the survey, and one has the holes %+v", time.Since(surveyed), holders[1].exchange.Holes())
			}
		}
		if time.Sleep(giveUpAfter); h.exchange.Awaited() {
			t.Error("it is still awaited")
		}
	})
}

// The others call the reports lost meanwhile, and a disk that had read errors is the next to be replaced.
func TestAHolderIsAskedAsSoonAsItsReadsWorkAgain(t *testing.T) {
	g, blocks := certifiedChain(t, 60, 3)
	synctest.Test(t, func(t *testing.T) {
		holders := []*holder{newHolder(t, g, 0, blocks)}
		for range 4 {
			holders = append(holders, newHolder(t, g, 0, blocks[49:]))
		}
		var failing atomic.Bool
		h := holders[0]
		err := h.log.Close()
		check(t, err)
		h.log, err = wal.Open(feedtest.Flaky{FS: h.disk, Fails: failing.Load}, "log", wal.Options{FileBytes: 1 << 20})
		check(t, err)
		h.reopen(0)
		h.survey()
		h.surveysFrom = time.Now().Add(time.Hour)
		failing.Store(true)
		exchangeAmong(t, holders...)
		time.Sleep(75 * time.Second)
		failing.Store(false)
		time.Sleep(giveUpAfter)
		for _, other := range holders[1:] {
			check(t, other.Lacks(1, 60))
		}
	})
}

// Its links are up while it opens its archive, so its peers take it for a holder that fails them.
func TestAHolderIsAskedAsSoonAsALongStartEnds(t *testing.T) {
	g, blocks := certifiedChain(t, 60, 3)
	for extra := time.Duration(0); extra < 6*time.Second; extra += 1300 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			holders := []*holder{newHolder(t, g, 0, blocks)}
			for range 4 {
				holders = append(holders, newHolder(t, g, 0, blocks[49:]))
			}
			started := time.Now().Add(3*time.Minute + extra)
			holders[0].tamper = func(message []byte) []byte {
				if time.Now().Before(started) {
					return nil
				}
				return message
			}
			exchangeAmong(t, holders...)
			time.Sleep(time.Until(started) + giveUpAfter)
			check(t, holders[1].Lacks(1, 60))
		})
	}
}

// withoutCheckpoints strips the blocks of some heights.
func withoutCheckpoints(blocks []history.Block, heights ...int) []history.Block {
	blocks = slices.Clone(blocks)
	for _, height := range heights {
		blocks[height-1].Certificate, blocks[height-1].Checkpoint = nil, nil
	}
	return blocks
}

// restartPastItsBundles leaves a holder with only its index to know them by.
func (h *holder) restartPastItsBundles() {
	h.save()
	h.reopen(0)
	h.surveyed = h.log.End()
}

func TestCheckpointsAreGatheredFromPeersThatEachLackOthers(t *testing.T) {
	g, blocks := certifiedChain(t, 60, 3)
	synctest.Test(t, func(t *testing.T) {
		joiner := newHolder(t, g, 0, blocks[49:])
		holders := []*holder{joiner}
		for _, lacked := range [][]int{{10, 20, 30}, {20, 30, 40}, {10, 30, 40}, {10, 20, 40}} {
			holders = append(holders, newHolder(t, g, 0, withoutCheckpoints(blocks, lacked...)))
		}
		copyReports(t, holders[1].Reports, joiner.Reports, span{From: 1, To: 51})
		joiner.restartPastItsBundles()
		exchangeAmong(t, holders...)
		time.Sleep(time.Minute)
		joiner.holds(blocks)
	})
}

func TestEachPeerIsAskedOnceForACheckpointThatNoneHas(t *testing.T) {
	g, blocks := certifiedChain(t, 60, 3)
	blocks = withoutCheckpoints(blocks, 20)
	holders := []*holder{newHolder(t, g, 0, blocks[49:])}
	for range 4 {
		holders = append(holders, newHolder(t, g, 0, blocks))
	}
	copyReports(t, holders[1].Reports, holders[0].Reports, span{From: 1, To: 51})
	var requests atomic.Int64
	holders[0].tamper = func(message []byte) []byte {
		if message[1] == kindGetCopy {
			requests.Add(1)
		}
		return message
	}
	for start := range 2 {
		synctest.Test(t, func(t *testing.T) {
			exchangeAmong(t, holders...)
			time.Sleep(time.Minute)
		})
		if requests.Load() != 4 {
			t.Errorf("by the end of start %d it has made %d requests", start, requests.Load())
		}
		holders[0].restartPastItsBundles()
	}
}

func FuzzSparse(f *testing.F) {
	_, blocks := certifiedChain(f, 12, 1)
	bundler := history.Bundler{Store: func(bundle []byte) error { f.Add(bundle); return nil }}
	for _, b := range slices.Concat(blocks[8:], withoutCheckpoints(blocks, 10)[8:]) {
		check(f, bundler.Write(b))
	}
	check(f, bundler.Flush())
	f.Fuzz(func(t *testing.T, bundle []byte) {
		if history.Sparse(bundle[:len(bundle)/2]) && !history.Sparse(bundle) {
			t.Error("a bundle is whole though its first half is sparse")
		}
		if len(history.Checkpoints(bundle[:len(bundle)/2])) > len(history.Checkpoints(bundle)) {
			t.Error("a bundle has fewer checkpoints than its first half")
		}
	})
}

// Nobody has block 32, without which block 31 cannot be proved.
func TestABlockThatAPeerCannotCopyHidesNoOlderOnes(t *testing.T) {
	g, blocks := certifiedChain(t, 60, 3)
	synctest.Test(t, func(t *testing.T) {
		holders := []*holder{newHolder(t, g, 0, slices.Concat(blocks[:31], blocks[49:]))}
		for range 4 {
			holders = append(holders, newHolder(t, g, 0, slices.Concat(blocks[9:30], blocks[49:])))
		}
		for _, h := range holders[2:] {
			h.down.Store(true) // While one of them is asked for the newest, the first may by chance be asked for older ones.
		}
		exchangeAmong(t, holders...)
		time.Sleep(4 * giveUpAfter)
		if err := holders[1].Lacks(1, 30); err != nil {
			t.Error(err)
		}
	})
}

func TestReportsWithRetention(t *testing.T) {
	const retain = 8 << 20
	g, blocks := certifiedChain(t, 400, pool.MaxRun) // 13 MiB
	synctest.Test(t, func(t *testing.T) {
		keeper, modest := newHolder(t, g, 0, blocks[389:]), newHolder(t, g, retain, blocks[389:])
		holders := []*holder{keeper, modest}
		for range 3 {
			h := newHolder(t, g, retain, blocks)
			check(t, h.log.Prune(h.log.End()-retain-2<<20))
			h.survey()
			holders = append(holders, h)
		}
		first := holders[2].floor
		holders[2].holds(blocks[first-1:])
		exchangeAmong(t, holders...)
		time.Sleep(time.Minute)
		if keeper.holds(blocks[first-1:]); first < 50 || keeper.exchange.Holes() != (Holes{Pruned: first - 1, PrunedWithin: span{From: 1, To: first}}) {
			t.Errorf("peers keep the blocks from %d, and the holes are %+v", first, keeper.exchange.Holes())
		}
		for i, h := range holders {
			if _, err := h.lacks(1, 400); protocol.CodeOf(err) != protocol.CodePruned || i > 0 && h.exchange.Holes() != (Holes{}) {
				t.Errorf("operator %d says %v, and its holes are %+v", i, err, h.exchange.Holes())
			}
		}
	})
}

func TestARestartKnowsItsReportsWithoutReadingTheWholeLog(t *testing.T) {
	g, blocks := certifiedChain(t, 500, pool.MaxRun)
	h := newHolder(t, g, 0, slices.Concat(blocks[:5], blocks[29:]))
	copyReports(t, newHolder(t, g, 0, blocks[:20]).Reports, h.Reports, span{From: 6, To: 21})
	h.lose(span{From: 200, To: 201})
	h.survey()

	h.reopen(0)
	if left := h.log.End() - h.surveyed; left > 2*startEvery {
		t.Errorf("%d bytes are to be surveyed again", left)
	}
	if h.survey(); !slices.Equal(h.missing(), []span{{From: 21, To: 31}, {From: 200, To: 201}}) {
		t.Errorf("it lacks %v", h.missing())
	}
	h.holds(slices.Concat(blocks[:20], blocks[30:199], blocks[200:]))
}

func TestDamageThatIsReportedMakesAHoleOfJustItsBlocks(t *testing.T) {
	g, blocks := certifiedChain(t, 400, pool.MaxRun)
	h := newHolder(t, g, 0, blocks)
	spoilt := blocks[204].Segments[0][0].Entries.Run(0).Loc()
	names, err := h.disk.List("log")
	check(t, err)
	for _, name := range slices.Backward(names) {
		var base wal.Loc
		if _, err := fmt.Sscanf(name, "%16x.log", &base); err == nil && base <= spoilt {
			file, err := h.disk.Open("log/" + name)
			check(t, err)
			_, err = file.WriteAt([]byte("rot"), int64(spoilt-base))
			check(t, err)
			break
		}
	}
	h.Damaged(spoilt, spoilt+4)
	if check(t, h.Recheck()); !slices.Equal(h.missing(), []span{{From: 205, To: 206}}) {
		t.Errorf("it lacks %v", h.missing())
	}
}

func FuzzExchange(f *testing.F) {
	g, blocks := certifiedChain(f, 10, 1)
	x := NewExchange(ExchangeConfig{Reports: newHolder(f, g, 0, blocks).Reports})
	f.Add(copyMessage(kindGetCopy, 1, 1, 5))
	f.Add(append(copyMessage(kindCopyEnd, 1, 1, 5), 0))
	f.Fuzz(func(t *testing.T, data []byte) {
		if err := x.Handle(1, data); err == nil && len(data) < 10 {
			t.Errorf("%d bytes passed for a message", len(data))
		}
	})
}

func TestAnImportersOwnBlocksCondenseAsItsBundleDoes(t *testing.T) {
	g, blocks := certifiedChain(t, 61, pool.MaxRun) // The last has no certificate.
	large := blocks[49]
	large.Checkpoint = make([]byte, 17<<20)
	large.Certificate.Result.Checkpoint = ledger.HashCheckpoint(large.Checkpoint)
	for i := range large.Certificate.Votes {
		large.Certificate.Votes[i].Signature = g.Sign(operatorKey(i), protocol.PurposeCommit, large.Certificate.Message())
	}
	blocks[49] = large
	var data bytes.Buffer
	out := history.NewCopier(&data)
	for _, b := range blocks {
		check(t, out.Write(b))
	}
	check(t, out.Close())
	var kept []bool
	importer := history.Importer{Genesis: g, From: 1, To: 61, Final: func(*consensus.Block) bool { return false }}
	importer.Store = func(bundle []byte) error {
		want, err := history.Condense(bundle, nil, g, new(history.Stubs))
		got, _ := history.Condense(bundle, importer.Decoded(), g, new(history.Stubs))
		if kept = append(kept, len(importer.Decoded()) > 0); !bytes.Equal(got.Data, want.Data) {
			t.Errorf("the bundle before block %d differs", importer.From)
		}
		return err
	}
	if check(t, importer.Import(&data)); importer.From != 61 || len(kept) < 2 || !kept[len(kept)-1] || kept[len(kept)-2] {
		t.Errorf("it got to block %d, and kept the blocks of these bundles: %v", importer.From, kept)
	}
}
