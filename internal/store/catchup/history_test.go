package catchup

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tidewater/internal/core/pool"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/archive/feedtest"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/history"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

const (
	leastRetain = 512 << 10
	keeperFile  = 64 << 10
)

// keeper is an operator's storage.
type keeper struct {
	*Service // Nil while it is down.
	fsys     *disk.Memory
	log      *wal.Log
	archive  *archive.Archive
	reports  *Reports
	retain   int64
	keep     func() (position, height uint64)
	maintain func() error
	height   uint64 // Of the last block whose reports it logged.
}

// keepers are five operators, each with a disk of its own, on links with no delay.
type keepers struct {
	*testing.T
	all     []*keeper
	feed    *feedtest.Feed
	now     time.Duration
	queue   []delivery
	entries []protocol.Entry
	costs   []int64 // At least the bytes that each position takes.
	// If reporting is set, each block has reports.
	reporting   bool
	blocks      []history.Block
	reportCosts []int64
	// The first operators may each have one.
	companions []Companion
}

func newKeepers(t *testing.T, retain int64) *keepers {
	return startKeepers(t, 1, retain, false)
}

func newReportingKeepers(t *testing.T, seed uint64, retain int64) *keepers {
	return startKeepers(t, seed, retain, true)
}

func startKeepers(t *testing.T, seed uint64, retain int64, reporting bool) *keepers {
	w := &keepers{T: t, feed: feedtest.New(5, seed), reporting: reporting}
	w.feed.Step = 10 * protocol.Second
	for i := range 5 {
		w.all = append(w.all, &keeper{fsys: disk.NewMemory(seed), retain: retain})
		w.start(i)
	}
	return w
}

func (w *keepers) open(k *keeper, fsys disk.FS) (err error) {
	if k.log, err = wal.Open(fsys, "log", wal.Options{FileBytes: keeperFile}); err != nil {
		return err
	}
	k.archive, err = archive.Open(k.log, w.feed.Genesis, archive.Options{RetainBytes: k.retain, RecentBytes: 1, TableEntries: 100, Keep: k.keep})
	if err != nil || !w.reporting {
		return err
	}
	if k.reports, err = OpenReports(k.log, k.archive, w.feed.Genesis, func(_, _ uint64) {}); err == nil {
		k.reports.spacing = leastRetain / 64
	}
	return err
}

func (w *keepers) start(i int) {
	k := w.all[i]
	if i < len(w.companions) {
		k.keep = w.companions[i].Keep
	}
	check(w, w.open(k, k.fsys))
	if k.maintain = k.archive.Maintain; i < len(w.companions) {
		w.companions[i].Start(Storage{w.feed.Genesis, k.fsys, k.log, k.archive, k.reports})
		k.maintain = w.companions[i].Maintain
	}
	k.Service = New(Config{Genesis: w.feed.Genesis, Self: i, Archive: k.archive, BackfillRate: 2 << 20, Send: func(to int, data []byte) {
		w.queue = append(w.queue, delivery{from: i, to: to, data: data})
	}})
	w.scrub(k)
	for _, peer := range w.up() {
		peer.Connected(i)
	}
}

func (w *keepers) stop(i int) {
	w.all[i].fsys.Crash()
	w.all[i].Service = nil
}

func (w *keepers) up() []*keeper {
	return slices.DeleteFunc(slices.Clone(w.all), func(k *keeper) bool { return k.Service == nil })
}

func (w *keepers) scrub(k *keeper) {
	for _, s := range append(k.log.Volumes(), wal.Span{To: k.log.Synced()}) {
		w.scrubSpan(k, s)
	}
}

func (w *keepers) scrubSpan(k *keeper, s wal.Span) {
	for at := s.From; at < s.To; {
		var err error
		at, err = k.log.Scrub(at, s.To, func(int) error { return nil })
		if damage, ok := errors.AsType[*wal.DamageError](err); ok {
			if err = k.archive.Inspect(damage.At, damage.Resume); k.reports != nil {
				k.reports.Damaged(damage.At, damage.Resume)
				err = errors.Join(err, k.reports.Recheck())
			}
		}
		check(w, err)
	}
}

// order adds blocks of about so many bytes in all, and beside each some bytes of reports.
func (w *keepers) order(bytes, payload, reports int) {
	for w.feed.PayloadBytes = payload; bytes > 0; bytes -= 8<<10 + reports {
		b := w.feed.Next(8 << 10 / (payload + protocol.TxOverhead))
		for _, tx := range b.Txs {
			w.costs = append(w.costs, int64(len(tx)+20+1000/len(b.Txs)))
		}
		w.entries = append(w.entries, b.Entries...)
		for _, k := range w.up() {
			k.log.Append(wal.KindConsensus, make([]byte, reports))
			check(w, k.archive.Append(archive.Page{Certificate: b.Certificate, Entries: b.Entries, Txs: b.Txs, Locs: logRun(k.log, b.Txs), Span: b.Span}))
		}
		w.report(reports, b.Txs)
		w.tick()
	}
}

// logRun logs bodies in a record that a survey can read.
func logRun(log *wal.Log, bodies []protocol.Tx) (locs []wal.Loc) {
	var txs []*pool.Tx
	for _, body := range bodies {
		txs = append(txs, &pool.Tx{Body: protocol.Unit(body)})
	}
	history.NewRecorder(log).Bodies(txs)
	for _, tx := range txs {
		locs = append(locs, tx.Loc)
	}
	return locs
}

func (w *keepers) tick() {
	w.now += time.Second / 4
	for _, k := range w.up() {
		k.Tick(w.now)
	}
	for ; len(w.queue) > 0; w.queue = w.queue[1:] {
		if d := w.queue[0]; w.all[d.to].Service != nil {
			check(w, w.all[d.to].Handle(w.now, d.from, d.data))
		}
	}
	for _, k := range w.up() {
		w.fetchReports(k)
		_, err := k.log.Sync()
		check(w, errors.Join(err, k.maintain()))
		_, err = k.log.Sync()
		check(w, err)
	}
}

// settle orders one block, so that all know the head, and waits until nobody fetches.
func (w *keepers) settle() {
	w.Helper()
	if w.order(1, 100, 0); w.reporting {
		w.order(1, 100, 0) // The block at which one joined may have no certificate but its child's.
	}
	if w.reporting && w.blocks[len(w.blocks)-1].Certificate == nil {
		w.order(1, 100, 0) // Until it has a child, no peer can prove such a block.
	}
	for start := w.now; slices.ContainsFunc(w.up(), func(k *keeper) bool { return k.Holes().Fetching > 0 || w.regains(k) || w.fetchReports(k) }); w.tick() {
		if w.now > start+2*time.Minute {
			w.Fatal("an operator is still fetching")
		}
	}
}

// regains reports whether a keeper wants what a peer holds. A restart may bring back what was pruned.
func (w *keepers) regains(k *keeper) bool {
	return slices.ContainsFunc(w.up(), func(peer *keeper) bool {
		return len(without(k.archive.Missing(), peer.archive.Holes(span{To: k.archive.Size()}))) > 0
	})
}

func (w *keepers) replace(i int, retain int64) {
	w.stop(i)
	w.all[i] = &keeper{fsys: disk.NewMemory(1), retain: retain}
	w.start(i)
	w.settle()
}

// promised returns the position from which the feed fits in half a retained size.
func (w *keepers) promised(retain int64) int { return fitting(w.costs, retain/2) }

// fitting returns the index from which costs fit in a room, of which 0 has no limit.
func fitting(costs []int64, room int64) (from int) {
	if room == 0 {
		return 0
	}
	for from = len(costs); from > 0 && room >= costs[from-1]; from-- {
		room -= costs[from-1]
	}
	return from
}

// served reads all that an operator has from its disk.
func (w *keepers) served(k *keeper) []bool {
	served := make([]bool, len(w.entries))
	for at := uint64(0); at < uint64(len(served)); at++ {
		if p, err := k.archive.Feed(at); err == nil && slices.Equal(p.Entries, w.entries[at:p.End()]) {
			copy(served[at:], slices.Repeat([]bool{true}, len(p.Entries)))
			at = p.End() - 1
		} else if protocol.CodeOf(err) != protocol.CodePruned {
			w.Fatalf("%v, with the holes %+v", err, k.Holes())
		}
	}
	return served
}

// judge requires that all are ready, that each serves what all were to keep, and that
// each serves as much of its own window as any operator does.
func (w *keepers) judge(event string) {
	w.Helper()
	var served [][]bool
	for _, k := range w.all {
		served = append(served, w.served(k))
	}
	w.judgeReports(event)
	shared := w.promised(leastRetain)
	for i, k := range w.all {
		if holes := k.Holes(); holes.Fetching+holes.Lost > 0 {
			w.Fatalf("after %s, operator %d has %+v", event, i, holes)
		}
		for at := w.promised(k.retain); at < len(w.entries); at++ {
			if !served[i][at] && (at >= shared || slices.ContainsFunc(served, func(s []bool) bool { return s[at] })) {
				w.Fatalf("after %s, operator %d retains %d and is ready, but lacks position %d of %d", event, i, k.retain, at, len(w.entries))
			}
		}
		for at := i; at < len(w.entries); at += 1 + len(w.entries)/20 {
			if _, err := k.archive.Lookup(w.entries[at].ID); (err == nil) != served[i][at] || err != nil && protocol.CodeOf(err) != protocol.CodePruned {
				w.Fatalf("after %s, operator %d serves position %d: %v, and of its ID says %v", event, i, at, served[i][at], err)
			}
		}
	}
}

func (k *keeper) files() []string {
	return slices.DeleteFunc(k.fsys.Names(), func(name string) bool { return !strings.HasSuffix(name, ".log") && !strings.HasSuffix(name, ".volume") })
}

func TestEveryReadyOperatorServesItsWindow(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) { t.Parallel(); mistreat(t, seed) })
	}
}

func mistreat(t *testing.T, seed uint64, companions ...Companion) {
	random := rand.New(rand.NewPCG(seed, 3))
	traffic := func(w *keepers) {
		w.order(random.IntN(leastRetain), []int{40, 300, 4000}[random.IntN(3)], random.IntN(2)*20<<10)
	}
	w := newReportingKeepers(t, seed, leastRetain)
	w.companions = companions
	for i := range companions {
		w.stop(i)
		w.start(i)
	}
	for round := range 25 {
		i, retain := random.IntN(5), []int64{0, leastRetain, leastRetain, 2 * leastRetain}[random.IntN(4)]
		k, event := w.all[i], []string{"a new disk", "a new setting", "an outage", "rot", "a missing file", "read errors", "a blackout"}[random.IntN(7)]
		switch traffic(w); event {
		case "a new disk":
			w.replace(i, retain)
		case "a new setting":
			w.stop(i)
			k.retain = retain
			w.start(i)
		case "an outage":
			w.stop(i)
			traffic(w)
			w.start(i)
		case "rot":
			k.fsys.Corrupt(k.files()[random.IntN(len(k.files()))], random.Int64N(keeperFile))
			w.order(2*keeperFile, 300, 0) // The log reads its newest bytes from memory.
			w.scrub(k)
		case "a missing file":
			w.stop(i)
			check(t, k.fsys.Remove(k.files()[random.IntN(2)*random.IntN(len(k.files()))]))
			w.start(i)
		case "read errors":
			w.stop(i)
			var reads atomic.Int64
			good := random.Int64N(40)
			err := w.open(k, feedtest.Flaky{FS: k.fsys, Fails: func() bool { return reads.Add(1) > good }})
			if reads.Load() > good && !errors.Is(err, syscall.EIO) {
				t.Fatalf("a start with read errors gave %v", err)
			}
			k.fsys.Kill()
			w.start(i)
		case "a blackout":
			w.restartAll(func(*keeper) {})
		}
		t.Logf("round %d: %s at operator %d", round, event, i)
		w.settle()
		w.judge(event)
	}
	for _, c := range companions {
		c.Judge(w.entries, w.blocks)
	}
}

func (w *keepers) restartAll(change func(*keeper)) {
	for i := range w.all {
		w.stop(i)
	}
	for i, k := range w.all {
		change(k)
		w.start(i)
	}
}

func TestANewDiskTakesHalfTheRetainedSizeWhateverThePayloads(t *testing.T) {
	for _, payloads := range [][2]int{{40, 4000}, {4000, 40}} {
		w := newKeepers(t, 0)
		w.order(32*leastRetain, payloads[0], 0)
		w.order(leastRetain/8, payloads[1], 0)
		w.replace(0, 6*leastRetain)
		// An answer from each peer may be on its way when it has enough.
		if w.judge("a new disk"); w.all[0].archive.First() == 0 || w.all[0].log.Written() > 3*leastRetain+4*answerBytes {
			t.Errorf("with payloads of %v it keeps the feed from %d, and wrote %d bytes", payloads, w.all[0].archive.First(), w.all[0].log.Written())
		}
	}
}

func TestRetentionDeletesTheOldestAfterABackfill(t *testing.T) {
	w := newKeepers(t, 0)
	w.order(6*leastRetain, 1000, 0)
	w.replace(0, 0)
	w.stop(0)
	k := w.all[0]
	k.retain = leastRetain
	w.start(0)
	for i := 1; i < len(w.all); i++ {
		w.stop(i) // It can fetch nothing back.
	}
	for range 30 {
		w.order(leastRetain/10, 1000, 0)
		served := w.served(k)
		if first := slices.Index(served, true); first > w.promised(leastRetain) || slices.Contains(served[first:], false) {
			t.Fatalf("of %d positions it lacks %v", len(served), k.archive.Holes(span{To: uint64(len(served))}))
		}
	}
	if used := k.fsys.Used(); used > leastRetain*9/8+2*keeperFile {
		t.Errorf("it has %d bytes", used)
	}
}

func TestARaisedRetentionFetchesAgain(t *testing.T) {
	w := newKeepers(t, leastRetain)
	w.replace(4, 0)
	w.order(3*leastRetain, 1000, 0)
	w.stop(0)
	w.all[0].retain = 8 * leastRetain
	w.start(0)
	w.settle()
	if w.judge("a raise"); w.all[1].archive.First() == 0 || slices.Contains(w.served(w.all[0]), false) {
		t.Errorf("it keeps the feed from %d, and its peer from %d", w.all[0].archive.First(), w.all[1].archive.First())
	}
}

func TestPrunedStaysPrunedWhenAllHaveNewDisksAndRestart(t *testing.T) {
	w := newKeepers(t, leastRetain)
	w.order(2*leastRetain, 1000, 0)
	for i := range w.all {
		w.replace(i, 8*leastRetain)
	}
	w.restartAll(func(*keeper) {})
	w.settle()
	if w.judge("a blackout"); w.all[0].Holes().Pruned == 0 {
		t.Error("nothing is pruned")
	}
}

func TestAnOperatorThatIsBehindNeverSaysPruned(t *testing.T) {
	w := newKeepers(t, 0)
	w.order(1, 100, 0)
	size := uint64(len(w.entries))
	if m := w.all[0].server.entries(&getEntries{span: span{From: size, To: size + 1}}).(*refusal); m.code == protocol.CodePruned {
		t.Errorf("it answers %+v", m)
	}
}

func TestAMissingOldestFileIsLostAndNotPruned(t *testing.T) {
	w := newKeepers(t, 2*leastRetain)
	w.order(3*leastRetain/2, 1000, 0)
	w.restartAll(func(k *keeper) { check(t, k.fsys.Remove(k.files()[0])) })
	for range 2 {
		w.settle()
		if _, err := w.all[0].archive.At(0); protocol.CodeOf(err) != protocol.CodeNotHeld || w.all[0].Holes().Lost == 0 {
			t.Fatalf("it says %v, and has %+v", err, w.all[0].Holes())
		}
		w.restartAll(func(*keeper) {})
	}
}

func TestAReceiptFromANewDiskNamesItsBlock(t *testing.T) {
	w := newKeepers(t, 0)
	w.order(keeperFile, 1000, 0)
	w.order(2*maxPages*8<<10, 5000, 0) // Blocks of one transaction.
	var heights []uint64
	for _, e := range w.entries {
		receipt, err := w.all[0].archive.Receipt(e.ID)
		check(t, err)
		heights = append(heights, receipt.Certificate.Result.Height)
	}
	// The last gets copies of copies.
	for i := range w.all {
		w.replace(i, 0)
		for position, e := range w.entries[:len(heights)] {
			receipt, err := w.all[i].archive.Receipt(e.ID)
			if check(t, err); receipt.Certificate.Result.Height != heights[position] {
				t.Fatalf("at operator %d the receipt of a transaction in block %d names block %d", i, heights[position], receipt.Certificate.Result.Height)
			}
		}
	}
}

func TestSmallBlocksComeManyToAnAnswer(t *testing.T) {
	for _, recentBytes := range []int{1, 64 << 20} {
		feed := feedtest.New(5, 1)
		n := newStore(t, feed.Genesis, archive.Options{RecentBytes: recentBytes})
		for range 2 * maxPages {
			b := feed.Next(1)
			check(t, n.archive.Append(archive.Page{Certificate: b.Certificate, Entries: b.Entries, Txs: b.Txs, Locs: b.Log(n.log), Span: b.Span}))
		}
		asked := span{To: 2 * maxPages}
		data := newServer(Config{Genesis: feed.Genesis, Archive: n.archive}, new(pace)).answer(0, 1, &getEntries{1, asked, true})
		answer, err := decode(data)
		check(t, err)
		m, err := entriesOf(asked, answer)
		if check(t, err); len(m.pages) != maxPages || len(data) < scrapBytes {
			t.Fatalf("the answer has %d pages in %d bytes", len(m.pages), len(data))
		}
		for _, p := range m.pages {
			if p.Certificate.Result.Height != p.Start()+1 {
				t.Fatalf("position %d comes under block %d", p.Start(), p.Certificate.Result.Height)
			}
		}
		m.pages = slices.Delete(m.pages, 1, 2)
		if _, err := entriesOf(asked, m); err == nil {
			t.Fatal("an answer with a gap was taken")
		}
	}
}
