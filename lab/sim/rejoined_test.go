package sim

import (
	"fmt"
	"testing"

	"tidewater/internal/knownbug"
)

// A change of timing can hide the bug from this seed. See journal/bug-restart-before-a-join-reorders-reports.md.
func TestALaneThatRestartsBeforeAJoinKeepsItsReportsInOrder(t *testing.T) {
	t.Parallel()
	var seen error
	if violation := Run(Draw(77400715), nil).Violation; violation != nil {
		seen = fmt.Errorf("seed 77400715: %w", violation)
	}
	knownbug.Sometimes(t, seen)
}
