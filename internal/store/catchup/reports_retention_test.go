package catchup

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/pool"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/archive/feedtest"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/history"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// report logs the next block's reports, beside which so many bytes were logged.
func (w *keepers) report(beside int, bodies []protocol.Tx) {
	if !w.reporting {
		return
	}
	for _, body := range bodies {
		beside += len(body)/2 + 1
	}
	const txs = 60
	parent := consensus.GenesisBlock(5)
	if n := len(w.blocks); n > 0 {
		parent = w.blocks[n-1].Block
	}
	b := certifiedBlock(w.feed.Genesis, func(i int) *protocol.PrivateKey { return w.feed.Keys[i] }, parent, txs)
	if c := b.Certificate; c != nil {
		c.Result.Size, c.Result.Time = uint64(len(w.entries)), w.entries[len(w.entries)-1].Time
		for i := range c.Votes {
			c.Votes[i].Signature = w.feed.Genesis.Sign(w.feed.Keys[i], protocol.PurposeCommit, c.Message())
		}
	}
	w.blocks, w.reportCosts = append(w.blocks, b), append(w.reportCosts, int64(beside+txs*33+2000))
	for _, k := range w.up() {
		logBlock(k.log, b, k.height != parent.Height)
		k.height = b.Block.Height
		k.archive.SetFloor(k.log.Mark(wal.OwnerReplica), math.MaxUint64)
	}
}

// fetchReports copies the newest few that a keeper wants and a peer holds, and reports whether there were any.
func (w *keepers) fetchReports(k *keeper) bool {
	if !w.reporting {
		return false
	}
	check(w, k.reports.SurveyAll())
	missing := k.reports.missing()
	for _, peer := range w.up() {
		check(w, peer.reports.SurveyAll())
		for _, offered := range slices.Backward(intersect(missing, peer.reports.held)) {
			copyReports(w, peer.reports, k.reports, lastPart(offered, 5))
			if !slices.Equal(k.reports.missing(), missing) {
				return true
			}
		}
	}
	return false
}

// reported reads all the reports that an operator has from its disk.
func (w *keepers) reported(k *keeper) (blocks []span) {
	check(w, k.reports.SurveyAll())
	check(w, k.reports.Walk(1, math.MaxUint64, func(b history.Block) error {
		if blocks = add(blocks, span{From: b.Block.Height, To: b.Block.Height + 1}); b.Block.Hash() != w.blocks[b.Block.Height-1].Block.Hash() {
			w.Fatalf("block %d is false", b.Block.Height)
		}
		return nil
	}))
	return blocks
}

func (w *keepers) reportsWindow(retain int64) []span {
	return []span{{From: uint64(fitting(w.reportCosts, retain/windowParts)) + 1, To: uint64(len(w.blocks)) + 1}}
}

// judgeReports is judge for the reports.
func (w *keepers) judgeReports(event string) {
	if w.Helper(); !w.reporting {
		return
	}
	all := [][]span{w.reportsWindow(leastRetain)}
	for _, k := range w.all {
		all = append(all, w.reported(k))
	}
	// A block with no certificate cannot be passed on without its child.
	offered := common(all, 1)
	for i, s := range offered {
		if s.To <= uint64(len(w.blocks)) && w.blocks[s.To-2].Certificate == nil {
			offered[i].To--
		}
	}
	for i, k := range w.all {
		if lacking := without(intersect(w.reportsWindow(k.retain), offered), all[i+1]); len(lacking) > 0 {
			w.Fatalf("after %s, operator %d retains %d, and lacks the reports of %v of %d blocks", event, i, k.retain, lacking, len(w.blocks))
		}
	}
}

func TestReportsAreDeletedOldestFirst(t *testing.T) {
	for _, backfilledUnder := range []int64{0, leastRetain} {
		w := newReportingKeepers(t, 1, 0)
		w.order(4*leastRetain, 1000, 0)
		w.replace(0, backfilledUnder)
		for i := range w.all {
			w.stop(i) // It can fetch nothing back.
		}
		k := w.all[0]
		k.retain = leastRetain
		for range 30 {
			w.start(0)
			w.order(leastRetain/20, 1000, 0)
			if held := w.reported(k); len(held) != 1 || len(without(w.reportsWindow(leastRetain), held)) > 0 {
				t.Fatalf("backfilled under %d, it has the reports of %v of %d blocks", backfilledUnder, held, len(w.blocks))
			} else if err := k.reports.Lacks(held[0].From-1, held[0].From); held[0].From > 1 && protocol.CodeOf(err) != protocol.CodePruned {
				t.Fatalf("of the block before it says %v", err)
			}
			w.stop(0)
		}
		if used := k.fsys.Used(); used > leastRetain*9/8+2*keeperFile {
			t.Errorf("it has %d bytes", used)
		}
	}
}

func TestReportsThatLieInOrderAreNotWrittenAgain(t *testing.T) {
	for _, beside := range []int{4 << 10, 20 << 10} {
		w := newReportingKeepers(t, 1, 4*leastRetain)
		w.order(10*leastRetain, 1000, beside)
		if r := w.all[0].reports; r.floor == 1 || len(r.bundles) > 0 {
			t.Errorf("it keeps the blocks from %d, with %d bundles", r.floor, len(r.bundles))
		}
	}
}

func TestARaisedRetentionFetchesReportsAgain(t *testing.T) {
	w := newReportingKeepers(t, 1, leastRetain)
	w.replace(4, 0)
	w.order(2*leastRetain, 1000, 0)
	k := w.all[0]
	if protocol.CodeOf(k.reports.Lacks(1, 1)) != protocol.CodePruned {
		t.Fatal("nothing is pruned")
	}
	k.retain = 8 * leastRetain
	for range 2 {
		w.stop(0)
		w.start(0)
		w.settle()
		if held := w.reported(k); count(held) != uint64(len(w.blocks)) {
			t.Fatalf("it has the reports of %v of %d blocks", held, len(w.blocks))
		}
		w.stop(4) // A restart forgets none of them.
	}
}

func TestReportsInAMissingOldestFileAreNotCalledPruned(t *testing.T) {
	w := newReportingKeepers(t, 1, 2*leastRetain)
	w.order(leastRetain, 1000, 0)
	w.restartAll(func(k *keeper) { check(t, k.fsys.Remove(k.files()[0])) })
	for range 2 {
		w.tick()
		if r := w.all[0].reports; protocol.CodeOf(r.Lacks(1, 1)) != protocol.CodeNotHeld || len(r.missing()) == 0 {
			t.Fatalf("it says %v, and wants %v", r.Lacks(1, 1), r.missing())
		}
		w.restartAll(func(*keeper) {})
	}
}

func TestReportsThatABackfillLeftOutStayPrunedIfRetentionRises(t *testing.T) {
	w := newReportingKeepers(t, 1, 0)
	w.order(2*leastRetain, 1000, 0)
	for i := range w.all {
		w.replace(i, leastRetain)
	}
	w.restartAll(func(k *keeper) { k.retain = 8 * leastRetain })
	w.tick()
	if err := w.all[0].reports.Lacks(1, 1); protocol.CodeOf(err) != protocol.CodePruned {
		t.Errorf("it says %v", err)
	}
}

// No file has been deleted, which would also record them.
func TestReportsThatABackfillLeftOutAreRecordedAtOnce(t *testing.T) {
	g, blocks := certifiedChain(t, 60, 100)
	peer, h := newHolder(t, g, 0, blocks), newHolder(t, g, leastRetain, blocks[59:])
	for missing := h.missing(); len(missing) > 0; missing = h.missing() {
		copyReports(t, peer.Reports, h.Reports, lastPart(missing[len(missing)-1], 6))
	}
	h.reopen(8 * leastRetain)
	if h.survey(); protocol.CodeOf(h.Lacks(1, 1)) != protocol.CodePruned || h.log.Pruned() {
		t.Errorf("it says %v", h.Lacks(1, 1))
	}
}

func TestOperatorsThatAreBehindTurnNoLostReportsIntoPruned(t *testing.T) {
	g, blocks := certifiedChain(t, 60, 3)
	synctest.Test(t, func(t *testing.T) {
		var holders []*holder
		for _, held := range [][]history.Block{nil, nil, blocks[49:], blocks[49:], blocks[49:]} {
			holders = append(holders, newHolder(t, g, 1<<30, held))
		}
		exchangeAmong(t, holders...)
		time.Sleep(4 * giveUpAfter)
		if h := holders[2].exchange.Holes(); h.Lost != 50 || h.Pruned > 0 {
			t.Errorf("the holes are %+v", h)
		}
	})
}

func TestAReadErrorCostsNoReports(t *testing.T) {
	g, blocks := certifiedChain(t, 40, pool.MaxRun)
	h := newHolder(t, g, 0, blocks)
	h.lose(span{From: 5, To: 6}) // Only the index knows of it.
	h.survey()
	h.survey()
	check(t, h.log.Close())
	for bad, failed := int64(1), true; failed; bad++ {
		var reads atomic.Int64
		reads.Store(math.MinInt64)
		log, err := wal.Open(feedtest.Flaky{FS: h.disk, Fails: func() bool { return reads.Add(1) == bad }}, "log", wal.Options{})
		check(t, err)
		reads.Store(0)
		var opened holder
		err = opened.open(log, g, 0, func(from, to uint64) { t.Errorf("it lost blocks %d to %d", from, to) })
		r := opened.Reports
		if err == nil {
			err = r.SurveyAll()
		}
		if failed = reads.Load() >= bad; failed != errors.Is(err, syscall.EIO) {
			t.Fatalf("with read %d of %d failing, the start gave %v", bad, reads.Load(), err)
		}
		if r != nil {
			if check(t, r.SurveyAll()); !slices.Equal(r.missing(), []span{{From: 5, To: 6}}) {
				t.Fatalf("with read %d failing, it lacks %v", bad, r.missing())
			}
		}
		check(t, log.Close())
	}
}

// The first release kept no index of reports, and fetched none.
func TestRetentionDoesNotWaitForTheFirstSurveyOfALogWithoutBundles(t *testing.T) {
	g, _ := certifiedChain(t, 0, 0)
	h := newHolder(t, g, 0, nil)
	for range surveyBytes>>20 + 2 {
		h.log.Append(wal.KindImported, make([]byte, 1<<20))
		h.log.Append(wal.KindConsensus, nil)
	}
	h.reopen(leastRetain)
	if known, err := h.Surveyed(false, false); err != nil || !known || h.current {
		t.Errorf("it waits for the survey, or has finished it: %v", err)
	}
}

// The blocks from before an outage share a stretch with those after it.
func TestOlderReportsTakeNoRoomFromThoseOfAnOutage(t *testing.T) {
	w := newReportingKeepers(t, 1, leastRetain)
	w.order(9*28<<10, 1000, 20<<10)
	w.stop(0)
	w.order(39*8<<10, 1000, 0)
	w.start(0)
	w.settle() // Its second block ends the stretch.
	w.judge("an outage")
}

// Version 1 has no weights, and a backfill lies between its starts.
func TestAnIndexWithoutWeightsIsMadeAgain(t *testing.T) {
	g, blocks := certifiedChain(t, 60, 3)
	h := newHolder(t, g, 0, nil)
	h.spacing = 1
	for _, b := range blocks {
		logBlock(h.log, b, false)
		h.log.Append(wal.KindImported, make([]byte, 64<<10))
	}
	h.survey()
	weighed := slices.Clone(h.starts)
	index := appendFields(nil, 1, 0, h.top, 7)
	index = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(index, 0, 0, 0, 1), 1), h.top+1)
	for _, p := range h.starts {
		index = appendFields(index, 0, p.From, p.To, uint64(p.loc), uint64(p.end))
	}
	h.log.SetMark(wal.OwnerReports, h.log.Append(wal.KindReportsIndex, index))
	for range 2 {
		h.reopen(0)
		h.spacing = 1
		if h.survey(); !slices.Equal(h.starts, weighed) || count(h.held) != 60 || h.floor != 7 {
			t.Fatalf("it holds %v, has left out all below %d, and has the starts %v in place of %v", h.held, h.floor, h.starts, weighed)
		}
	}
}

func TestRetentionWaitsForANewSurveyThroughARestart(t *testing.T) {
	g, blocks := certifiedChain(t, 20, 3)
	h := newHolder(t, g, 0, nil)
	for range 2*surveyBytes>>20 + 4 {
		h.log.Append(wal.KindImported, make([]byte, 1<<20))
		h.log.Append(wal.KindConsensus, nil)
	}
	h.survey()
	bundler := history.Bundler{Store: func(bundle []byte) error { h.log.Append(wal.KindReports, bundle); return nil }} // as an earlier release did
	for _, b := range blocks {
		check(t, bundler.Write(b))
	}
	check(t, bundler.Flush())
	h.log.SetMark(wal.OwnerReports, h.log.Append(wal.KindReportsIndex, nil)) // as good as damaged
	for range 2 {
		h.reopen(leastRetain)
		if known, err := h.Surveyed(false, false); err != nil || known {
			t.Fatalf("it does not wait: %v", err)
		}
	}
}

// backfillAsBefore gives operator 0 a new disk, and fills it as earlier releases did: all in the log, newest first.
func (w *keepers) backfillAsBefore() *keeper {
	w.stop(0)
	w.all[0] = &keeper{fsys: disk.NewMemory(1)}
	k, peer := w.all[0], w.all[1]
	w.start(0)
	for at := uint64(len(w.entries)); at > 0; {
		p, err := peer.archive.At(at - 1)
		check(w, err)
		at = p.Certificate.Result.Size - uint64(len(w.entries)/len(w.blocks))
		p, err = peer.archive.ReadAsStored(span{From: at, To: math.MaxUint64}, archive.FeedBytes)
		check(w, err)
		proofs, err := p.Span()
		check(w, errors.Join(err, k.archive.Append(archive.Page{Certificate: p.Certificate, Entries: p.Entries, Txs: p.Txs, Locs: logRun(k.log, p.Txs), Span: proofs})))
	}
	bundler := history.Bundler{Store: func(bundle []byte) error { k.log.Append(wal.KindReports, bundle); return nil }}
	for _, b := range slices.Backward(w.blocks) {
		check(w, errors.Join(bundler.Write(b), bundler.Flush()))
	}
	return k
}

func TestAKillAtAnyPointOfAMigrationKeepsBothWindows(t *testing.T) {
	migrateWithKills(t, 3*keeperFile, 20)
}

// Starts free parts of the oldest files, which hold both windows.
func TestAFullDiskWithoutAReserveKeepsBothWindows(t *testing.T) {
	t.Parallel()
	t.Run("10 blocks", func(t *testing.T) { migrateWithKills(t, 0, 10) })
	t.Run("20 blocks", func(t *testing.T) { migrateWithKills(t, 0, 20) })
}

// migrateWithKills cuts starts short, each a step later, until one gets through. So many blocks follow the old files.
func migrateWithKills(t *testing.T, room int64, blocks int) {
	t.Parallel()
	w := newReportingKeepers(t, 1, 0)
	w.order(2*leastRetain, 1000, 0)
	k := w.backfillAsBefore()
	w.order(20*8<<10, 1000, 0)
	for i := range w.all {
		w.stop(i) // It can fetch nothing back.
	}
	for range 2 { // The second time, its own reports lie in the oldest files.
		k.retain = 0
		w.start(0)
		for range 16 {
			k.log.Append(wal.KindImported, make([]byte, leastRetain/8))
		}
		w.order(blocks*8<<10, 1000, 0) // up to a checkpoint
		w.stop(0)
		k.retain = leastRetain
		k.fsys.SetCapacity(k.fsys.Used() + room)
		check(t, w.open(k, k.fsys))
		for cut, failed := 1, true; failed; cut++ {
			k.archive.SetFloor(k.log.Mark(wal.OwnerReplica), math.MaxUint64)
			k.fsys.FailAt(cut)
			failed = k.archive.MakeRoom() != nil
			k.fsys.Crash()
			check(t, w.open(k, k.fsys))
			if held := w.reported(k); len(without(w.reportsWindow(leastRetain), held)) > 0 || k.reports.index.spoilt || cut > 1000 {
				t.Fatalf("cut at step %d, it has the reports of %v of %d blocks; their index is spoilt: %v", cut, held, len(w.blocks), k.reports.index.spoilt)
			}
			_, err := k.archive.Entries(uint64(w.promised(leastRetain)), uint64(len(w.entries)))
			check(t, err)
		}
		if used := k.fsys.Used(); used > leastRetain*9/8+2*keeperFile {
			t.Fatalf("it has %d bytes", used)
		}
		k.fsys.SetCapacity(0)
		w.stop(0)
	}
}

func TestWhatWasPrunedAndFetchedAgainWaitsForItsUpload(t *testing.T) {
	w := newReportingKeepers(t, 1, 0)
	k := w.all[0]
	restart := func(retain int64) {
		w.stop(0)
		k.retain = retain
		w.start(0)
		w.settle()
	}
	restart(leastRetain)
	if w.order(3*leastRetain, 1000, 0); k.archive.First() == 0 {
		t.Fatal("nothing is pruned")
	}
	restart(0)
	k.keep = func() (position, height uint64) { return 0, 0 }
	restart(leastRetain)
	if held := w.reported(k); slices.Contains(w.served(k), false) || count(held) != uint64(len(w.blocks)) {
		t.Errorf("it has the feed from %d, and the reports of %v", k.archive.First(), held)
	}
}

func TestAFloorThatAnEarlierReleaseFetchedPastExcusesNoUpload(t *testing.T) {
	w := newReportingKeepers(t, 1, 0)
	k := w.all[0]
	w.order(3*leastRetain, 1000, 0)
	check(t, k.log.RecordFloor(wal.Floor{Position: k.archive.Size() / 2, Height: uint64(len(w.blocks)) / 2}, func() error { return nil }))
	w.stop(0)
	k.retain, k.keep = leastRetain, func() (position, height uint64) { return 0, 0 }
	w.start(0)
	w.settle()
	if held := w.reported(k); slices.Contains(w.served(k), false) || count(held) != uint64(len(w.blocks)) {
		t.Errorf("it has the feed from %d, and the reports of %v", k.archive.First(), held)
	}
}

func TestAFloorOfReportsAloneThatAnEarlierReleaseFetchedPastExcusesNoUpload(t *testing.T) {
	w := newReportingKeepers(t, 1, 0)
	w.order(3*leastRetain, 1000, 0)
	k := w.backfillAsBefore()
	w.order(20*8<<10, 1000, 0)
	check(t, k.log.RecordFloor(wal.Floor{Height: uint64(len(w.blocks)) / 2}, func() error { return nil }))
	w.stop(0)
	k.retain, k.keep = leastRetain, func() (position, height uint64) { return 0, 0 }
	w.start(0)
	w.settle()
	if held := w.reported(k); count(held) != uint64(len(w.blocks)) {
		t.Errorf("it has the reports of %v, of %d blocks", held, len(w.blocks))
	}
}

// They may be waiting for an upload, and the bucket would have a gap.
func TestDamagedReportsOlderThanTheWindowAreFetchedAgain(t *testing.T) {
	g, blocks := certifiedChain(t, 60, 100)
	for name, damage := range map[string]func(h *holder, file string, volume wal.Span, at wal.Loc){
		"a record rots": func(h *holder, file string, volume wal.Span, at wal.Loc) {
			h.disk.(*disk.Memory).Corrupt(file, int64(at-volume.From))
			h.Damaged(at, at+1)
			check(h, h.Recheck())
		},
		"no start can open the volume": func(h *holder, file string, volume wal.Span, _ wal.Loc) {
			h.disk.(*disk.Memory).Corrupt(file, int64(volume.To-volume.From-2))
			for range 2 {
				h.save()
				h.survey()
				h.reopen(leastRetain)
				h.survey()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			peer, h := newHolder(t, g, 0, blocks), newHolder(t, g, 0, blocks[59:])
			for missing := h.missing(); len(missing) > 0; missing = h.missing() {
				copyReports(t, peer.Reports, h.Reports, lastPart(missing[0], 6))
			}
			h.reopen(leastRetain)
			h.survey()
			rotten := h.bundles[1]
			for _, v := range h.log.Volumes() {
				if v.From < rotten.loc && rotten.loc < v.To {
					damage(h, fmt.Sprintf("log/%016x.volume", uint64(v.From)), v, rotten.loc)
				}
			}
			if err := h.Lacks(rotten.From, rotten.From); h.wantedFrom() < rotten.To || !slices.Equal(h.missing(), []span{rotten.span}) || protocol.CodeOf(err) != protocol.CodeNotHeld {
				t.Fatalf("with a window from %d it wants %v, and says %v", h.wantedFrom(), h.missing(), err)
			}
			copyReports(t, peer.Reports, h.Reports, rotten.span)
			if h.holds(blocks); len(h.missing()) > 0 {
				t.Errorf("it still wants %v", h.missing())
			}
		})
	}
}
