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
