package archive

import (
	"fmt"
	"slices"
	"testing"

	"tidewater/internal/knownbug"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/wal"
)

// Its catalog is that of a new disk whose backfill, under a smaller setting, stopped short of the first ten positions.
func TestWhatAnEarlierReleaseLeftOutStaysSoIfRetentionRisesAtTheUpgrade(t *testing.T) {
	r := newRig(t, disk.NewMemory(1), Options{RetainBytes: 1 << 20})
	old := r.next(10)
	catalog := appendUint64s([]byte{FormatVersion}, 0, 0, uint64(r.log.End()), 0)
	catalog = appendBounds(appendBounds(catalog, bounds{}), bounds{})
	r.log.SetMark(wal.OwnerArchive, r.log.Append(wal.KindCatalog, catalog, make([]byte, 4), old.Certificate.Append(nil)))
	r.restart()
	check(t, r.Maintain())
	var seen error
	if !slices.Equal(r.LeftOut(), []Range{{0, 10}}) {
		seen = fmt.Errorf("it lacks %v, and says that it left out %v", r.Missing(), r.LeftOut())
	}
	knownbug.Always(t, seen)
}

func TestALogThatKeptAllShrinksToASmallRetentionAtOnce(t *testing.T) {
	const retain = 64 << 10
	fsys := disk.NewMemory(1)
	r := newRig(t, fsys, Options{RecentBytes: 1})
	r.grow(slices.Repeat([]int{10}, 200)...)
	r.options.RetainBytes = retain
	r.restart()
	for range 5 {
		check(t, r.Maintain())
		r.sync()
	}
	var seen error
	if used := fsys.Used(); used > 3*retain {
		seen = fmt.Errorf("it takes %d bytes, and should retain %d", used, retain)
	}
	knownbug.Always(t, seen)
}
