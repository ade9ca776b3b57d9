package archive

import (
	"slices"
	"sync/atomic"
	"testing"

	"tidewater/internal/store/archive/feedtest"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// logOldCatalog logs a catalog of the first release that lists no table.
func (r *rig) logOldCatalog(head *protocol.Certificate) {
	catalog := appendUint64s([]byte{FormatVersion}, 0, 0, uint64(r.log.End()), 0)
	catalog = append(appendBounds(appendBounds(catalog, bounds{}), bounds{}), 0, 0, 0, 0)
	if head != nil {
		catalog = head.Append(catalog)
	}
	r.log.SetMark(wal.OwnerArchive, r.log.Append(wal.KindCatalog, catalog))
}

// upgradeWithoutTheStart upgrades a disk that lacks the first ten positions, under a size that has room for them.
// A loss leaves such a disk, and so does a backfill under a smaller size.
func upgradeWithoutTheStart(t *testing.T) *rig {
	r := newRig(t, disk.NewMemory(1), Options{RetainBytes: 1 << 20})
	r.logOldCatalog(r.next(10).Certificate)
	r.grow(slices.Repeat([]int{10}, 20)...)
	r.restart()
	check(t, r.Maintain())
	return r
}

func TestAnUpgradeCallsNoLossPruned(t *testing.T) {
	if r := upgradeWithoutTheStart(t); len(r.LeftOut()) > 0 || !slices.Equal(r.Missing(), []Range{{0, 10}}) {
		t.Errorf("it lacks %v, and says that it left out %v", r.Missing(), r.LeftOut())
	}
}

func TestOneStartWithTheOldSizeRecordsWhatItLeftOut(t *testing.T) {
	r := upgradeWithoutTheStart(t)
	for _, retain := range []int64{64 << 10, r.options.RetainBytes} {
		r.options.RetainBytes = retain
		r.restart()
		check(t, r.MakeRoom())
	}
	if left := r.LeftOut(); len(left) != 1 || !slices.Equal(left, r.Missing()) {
		t.Errorf("it lacks %v, and says that it left out %v", r.Missing(), left)
	}
}

// After a read error, the first release wrote a catalog that listed nothing.
func TestPositionsThatAnEarlierReleaseForgotAreFoundOnTheDisk(t *testing.T) {
	for _, later := range []int{0, 3} {
		r := newRig(t, disk.NewMemory(1), Options{TableEntries: 25, RecentBytes: 1})
		r.grow(slices.Repeat([]int{10}, 20)...)
		r.logOldCatalog(nil)
		r.options.TableEntries = 0
		for range later {
			b := r.next(10)
			page := pageOf(b, b.Log(r.log))
			r.log.Append(wal.KindPiece, appendPiece(nil, &page, 0, len(page.Entries)))
		}
		for range 2 {
			r.restart()
			if r.expectFeed(0, r.total()); r.damages > 0 {
				t.Errorf("it found %d damages", r.damages)
			}
		}
	}
}

func TestAReadErrorOnlyPutsOffTheSearchForThosePositions(t *testing.T) {
	original := disk.NewMemory(1)
	truth := newRig(t, original, Options{TableEntries: 25, RecentBytes: 1})
	truth.grow(slices.Repeat([]int{10}, 20)...)
	truth.logOldCatalog(nil)
	check(t, truth.log.Close())
	for first, failed := int64(1), true; failed; first += 3 {
		var reads atomic.Int64
		r, fsys := *truth, original.Copy()
		log, err := wal.Open(feedtest.Flaky{FS: fsys, Fails: func() bool { return reads.Add(1) == first }}, r.dir, r.files)
		if err == nil {
			_, err = Open(log, r.feed.Genesis, truth.options)
			check(t, log.Close()) // as a node does, which syncs
		}
		failed, r.fsys = err != nil, fsys
		fsys.Kill()
		check(t, r.start(truth.options))
		r.expectFeed(0, r.total())
	}
}

// The tables of a long search would pass what a log lets wait for a sync.
func TestTheSearchForThosePositionsSyncsAsItGoes(t *testing.T) {
	r := newRig(t, disk.NewMemory(1), Options{TableEntries: 25, RecentBytes: 1})
	r.grow(10, 10, 10)
	r.logOldCatalog(nil)
	r.sync()
	r.log.Append(wal.KindSegment, make([]byte, salvageBacklog))
	reopened, err := Open(r.log, r.feed.Genesis, r.options)
	if check(t, err); reopened.Backlog() > salvageBacklog {
		t.Errorf("%d bytes wait for a sync", reopened.Backlog())
	}
}

// Retention is what frees such a disk, and it comes after the search.
func TestALongSearchForThosePositionsNeedsNoFreeSpace(t *testing.T) {
	fsys := disk.NewMemory(1)
	r := newRig(t, fsys, Options{TableEntries: 25, RecentBytes: 1})
	r.grow(slices.Repeat([]int{10}, 100)...)
	for range 2 * salvageBacklog >> 20 {
		r.log.Append(wal.KindSegment, make([]byte, 1<<20))
	}
	r.feed.PayloadBytes = 4000
	r.grow(slices.Repeat([]int{10}, 100)...)
	r.logOldCatalog(nil)
	r.sync()
	fsys.SetCapacity(fsys.Used())
	r.log.Append(wal.KindSegment, make([]byte, salvageBacklog)) // As the tables of a million positions would be.
	r.options.RetainBytes = 6 << 20
	var err error
	r.Archive, err = Open(r.log, r.feed.Genesis, r.options)
	check(t, err)
	due := r.due
	check(t, r.MakeRoom())
	r.restart()
	r.expectFeed(due, r.total())
}
