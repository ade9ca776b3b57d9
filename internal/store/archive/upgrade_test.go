package archive

import (
	"slices"
	"testing"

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

// Its catalog is that of a new disk whose backfill stopped short of the first ten positions.
func TestWhatAnEarlierReleaseLeftOutStaysSoIfRetentionRisesAtTheUpgrade(t *testing.T) {
	for _, c := range []struct {
		retain  int64
		blocks  int
		leftOut []Range
	}{
		{1 << 20, 20, []Range{{0, 10}}},
		{1 << 20, 2, nil}, // No setting would have stopped there.
		{0, 20, nil},
	} {
		r := newRig(t, disk.NewMemory(1), Options{RetainBytes: c.retain, leastRetain: 64 << 10})
		r.logOldCatalog(r.next(10).Certificate)
		r.grow(slices.Repeat([]int{10}, c.blocks)...)
		for range 2 {
			r.restart()
			if check(t, r.Maintain()); !slices.Equal(r.LeftOut(), c.leftOut) || !slices.Equal(r.Missing(), []Range{{0, 10}}) {
				t.Errorf("%+v: it lacks %v, and says that it left out %v", c, r.Missing(), r.LeftOut())
			}
		}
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
