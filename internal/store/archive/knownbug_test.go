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

func TestADiskThatFilledWithoutAReserveOrHolesIsPruned(t *testing.T) {
	r := fillDisk(t, false)
	fsys, due := r.dropReserve(), r.due
	r.fsys = solid{fsys}
	r.restart()
	check(t, r.MakeRoom())
	var seen error
	if r.expectFeed(due, r.total()); !r.log.Pruned() {
		seen = fmt.Errorf("it still takes %d bytes", fsys.Used())
	}
	knownbug.Always(t, seen)
}

// The first file is all window, and a restart reads the second from its last catalog on.
func TestAFullDiskIsPrunedThoughLittleLiesBetweenItsWindowAndItsLastCatalog(t *testing.T) {
	r := fillWithTwoTables(t, 35, 13, 10)
	due := r.due
	check(t, r.MakeRoom())
	var seen error
	if r.expectFeed(due, r.total()); !r.log.Pruned() {
		seen = fmt.Errorf("it lacks %d bytes", r.lacking)
	}
	knownbug.Always(t, seen)
}
