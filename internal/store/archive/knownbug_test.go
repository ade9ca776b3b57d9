package archive

import (
	"fmt"
	"testing"

	"tidewater/internal/knownbug"
)

func TestWhatAnEarlierReleaseLeftOutStaysSoIfRetentionRisesAtTheUpgrade(t *testing.T) {
	var seen error
	if r := upgradeWithoutTheStart(t); len(r.LeftOut()) == 0 {
		seen = fmt.Errorf("it lacks %v, and says that it left out nothing", r.Missing())
	}
	knownbug.Always(t, seen)
}

func TestADiskThatFilledWithoutAReserveIsPruned(t *testing.T) {
	r := fillDisk(t, false)
	fsys, due := r.dropReserve(), r.due
	check(t, r.MakeRoom())
	var seen error
	if r.expectFeed(due, r.total()); !r.log.Pruned() {
		seen = fmt.Errorf("it still takes %d bytes", fsys.Used())
	}
	knownbug.Always(t, seen)
}
