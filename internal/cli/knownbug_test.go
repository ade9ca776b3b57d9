package cli

import (
	"errors"
	"strings"
	"testing"

	"tidewater/internal/door/doortest"
	"tidewater/internal/knownbug"
)

func TestTheExitStatusShowsThatAnAuditSkippedChecks(t *testing.T) {
	startOperators(t)
	submitWhenUp(t)
	var status int
	doortest.Eventually(t, "an audit says what it skipped", func() bool {
		var output string
		status, output = runCommand(t, "audit", "--skip-signatures")
		return strings.Contains(output, "NOT CHECKED:")
	})
	var seen error
	if status == 0 {
		seen = errors.New("it prints NOT CHECKED, and exits with 0 as a complete audit does")
	}
	knownbug.Always(t, seen)
}
