package catchup

import (
	"slices"
	"testing"

	"tidewater/internal/core/ledger"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/archive/feedtest"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

func TestAJoinKeepsOneEntryOfEachBundleAndGivesBackAll(t *testing.T) {
	var feed []protocol.Entry
	for unit, calls := range []int{5, 1, 0, 0, 9, 3} {
		id := protocol.ID{31: byte(unit)}
		if calls == 0 {
			feed = append(feed, protocol.Entry{Position: uint64(len(feed)), ID: id, Ref: protocol.Ref{1, byte(unit)}})
		}
		for index := range calls {
			feed = append(feed, protocol.Entry{Position: uint64(len(feed)), Batch: uint64(unit), Time: 7, ID: id.Call(index), Ref: protocol.Ref(id)})
		}
	}
	if kept := len(runOf(feed).heads); kept != 6 {
		t.Errorf("%d entries are kept for 6 units", kept)
	}
	whole := runOf(feed)
	if got := whole.entries(1, 19, 1); !slices.Equal(got, slices.Concat(feed[1:2], feed[4:9], feed[16:19])) {
		t.Errorf("of expired units it gives %v", got)
	}
	for start := range feed {
		r := runOf(feed[start:])
		for from := r.From; from < r.To; from++ {
			for to := from + 1; to <= r.To; to++ {
				if !slices.Equal(r.entries(from, to, 0), feed[from:to]) {
					t.Fatalf("a run from %d gives other entries from %d to %d", start, from, to)
				}
			}
		}
	}
}

// fetchSingleCalls gives a window twice what it may keep in memory, on a disk that then has some trouble.
func fetchSingleCalls(t *testing.T, trouble func(*disk.Memory)) (w *window, lists [][]protocol.Entry, failure error) {
	t.Helper()
	fsys := disk.NewMemory(1)
	log, err := wal.Open(fsys, "data", wal.Options{})
	if err != nil {
		t.Fatal(err)
	}
	feed, err := archive.Open(log, feedtest.New(5, 1).Genesis, archive.Options{})
	if err != nil {
		t.Fatal(err)
	}
	trouble(fsys)
	w = newWindow(Config{Archive: feed, Fail: func(err error) { failure = err }})
	const answers = 32
	for answer := range answers {
		list := make([]protocol.Entry, windowEntries)
		for i := range list {
			list[i] = protocol.Entry{Position: uint64(answer*windowEntries + i), Ref: protocol.Ref{1, byte(i)}}
		}
		w.accept(0, &entries{pages: []*protocol.Proven{{Entries: list}}})
		lists = append(lists, list)
	}
	kept := 0
	for _, r := range w.runs {
		kept += len(r.heads)
	}
	if kept > answers*windowEntries/2 {
		t.Errorf("%d entries are in memory", kept)
	}
	return w, lists, failure
}

func TestAJoinWhoseWindowTheDiskCannotTakeStopsTheNode(t *testing.T) {
	if _, _, err := fetchSingleCalls(t, func(d *disk.Memory) { d.SetCapacity(d.Used() + 1<<20) }); !disk.IsFull(err) {
		t.Errorf("on a full disk: %v", err)
	}
	for step := 1; step <= 4; step++ {
		if _, _, err := fetchSingleCalls(t, func(d *disk.Memory) { d.FailAt(step) }); err == nil {
			t.Errorf("it goes on after a failure at step %d", step)
		}
	}
}

func TestAJoinsMemoryDoesNotGrowWithAWindowOfSingleCalls(t *testing.T) {
	w, lists, err := fetchSingleCalls(t, func(*disk.Memory) {})
	if err != nil {
		t.Fatal(err)
	}
	for _, list := range lists {
		from := list[1].Position
		if got, err := (&Joined{Checkpoint: new(ledger.Checkpoint), runs: w.runs}).Window(from, from+windowEntries); err != nil || !slices.Equal(got, list[1:]) {
			t.Fatalf("from %d it gives other entries: %v", from, err)
		}
	}
}
