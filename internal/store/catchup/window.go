package catchup

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"tidewater/internal/core/ledger"
	"tidewater/internal/set"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/disk"
	"tidewater/protocol"
)

// windowEntries is how many entries without bodies one request asks for.
const windowEntries = 8192

// window is the job of fetching the entries that a checkpoint needs and the
// archive lacks. They stay apart: a checkpoint needs no bodies, which are
// three quarters of the bytes, and the archive holds nothing without its body.
type window struct {
	genesis  *protocol.Genesis
	archive  *archive.Archive
	bounds   span
	ahead    uint64 // If it is past the bounds, the entries up to it are fetched too.
	runs     []run  // Sorted and disjoint.
	spill    *disk.Spill
	fail     func(error)
	shrunk   func(uint64) uint64
	inMemory int // The heads of the runs.
	// unfetched is all positions less the runs, so it has few spans.
	unfetched []span
	progress  time.Duration // When entries last came.
	heard     set.Set       // The peers that have answered this join. A dead one would be waited for.
}

func newWindow(config Config) *window {
	return &window{genesis: config.Genesis, archive: config.Archive, spill: &disk.Spill{Create: config.Archive.Scratch}, fail: config.Fail, shrunk: config.shrunk,
		unfetched: []span{{To: 1 << 63}}}
}

// fit makes it a checkpoint's, less what the ledger remembers from an earlier one, or nil.
func (w *window) fit(now time.Duration, c, base *ledger.Checkpoint) {
	w.bounds, w.progress = span{From: c.WindowAfter(base), To: c.Size}, now
	w.dropBelow(w.bounds.From)
}

func (w *window) whole() bool { return len(w.lacking(w.bounds)) == 0 }

func (w *window) wanted() []span {
	return w.lacking(span{From: w.bounds.From, To: max(w.bounds.To, w.ahead)})
}

func (w *window) lacking(within span) (spans []span) {
	for _, s := range w.unfetched {
		spans = append(spans, w.archive.Holes(span{From: max(s.From, within.From), To: min(s.To, within.To)})...)
	}
	return spans
}

func (w *window) offeredBy(peer int) bool { return w.heard.Has(peer) }

func (w *window) request(_ time.Duration, id uint64, free span) (message, span) {
	asked := lastPart(free, w.shrunk(windowEntries))
	return &getEntries{id, asked, false}, asked
}

func (w *window) check(asked span, answer message) (uint64, error) {
	m, err := entriesOf(asked, answer)
	if err != nil {
		return 0, err
	}
	if len(m.pages) > 1 {
		return 0, errWrongAnswer
	}
	return m.span().To, m.pages[0].Verify(w.genesis)
}

func (w *window) accept(now time.Duration, answer message) {
	list := answer.(*entries).pages[0].Entries
	got := span{From: list[0].Position, To: list[0].Position + uint64(len(list))}
	for _, s := range w.unfetched {
		if from, to := max(s.From, got.From), min(s.To, got.To); from < to {
			r := runOf(list[from-got.From : to-got.From])
			if uint64(w.inMemory+len(r.heads)) > w.shrunk(maxHeadsInMemory) {
				if err := r.moveTo(w.spill); err != nil {
					w.fail(fmt.Errorf("cannot catch up without a scratch file in the data folder: %w", err))
					return
				}
			}
			w.inMemory += len(r.heads)
			w.runs, w.progress = slices.Insert(w.runs, after(w.runs, from), r), now
		}
	}
	w.unfetched = subtract(w.unfetched, got)
}

// after returns the index of the first run that ends above position.
func after(runs []run, position uint64) int {
	return sort.Search(len(runs), func(i int) bool { return runs[i].To > position })
}

// dropBelow frees the runs that lie wholly below a position.
func (w *window) dropBelow(position uint64) {
	if n := after(w.runs, position); n > 0 {
		end := w.runs[n-1].To
		for _, r := range w.runs[:n] {
			w.inMemory -= len(r.heads)
		}
		w.runs = slices.Delete(w.runs, 0, n)
		w.unfetched = slices.Insert(subtract(w.unfetched, span{To: end}), 0, span{To: end})
	}
}
