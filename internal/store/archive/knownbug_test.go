package archive

import (
	"fmt"
	"testing"

	"tidewater/internal/knownbug"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/wal"
)

func TestWhatAnEarlierReleaseLeftOutStaysSoIfRetentionRisesAtTheUpgrade(t *testing.T) {
	var seen error
	if r := upgradeWithoutTheStart(t); len(r.LeftOut()) == 0 {
		seen = fmt.Errorf("it lacks %v, and says that it left out nothing", r.Missing())
	}
	knownbug.Always(t, seen)
}

// On a quiet network every file holds part of the window, and a copy takes space.
func TestADiskThatFilledWithoutAReserveIsPruned(t *testing.T) {
	fsys := disk.NewMemory(1)
	r := newRig(t, fsys, Options{TableEntries: 10, RecentBytes: 1})
	for range 20 {
		r.grow(10)
		r.log.Append(wal.KindSegment, make([]byte, 12<<10))
	}
	r.options.RetainBytes = 128 << 10
	r.restart()
	fsys.SetCapacity(fsys.Used())
	check(t, r.Maintain())
	var seen error
	if r.expectFeed(0, r.total()); !r.log.Pruned() {
		seen = fmt.Errorf("it still takes %d bytes", fsys.Used())
	}
	knownbug.Always(t, seen)
}
