package follower

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/knownbug"
	"tidewater/protocol"
)

// All operators freeze with their clocks. Then an honest upstream gives a new certificate every second.
func TestAFollowerIsSoonCurrentAfterTheAgreedTimeLosesAMinute(t *testing.T) {
	const began, lost = 1_800_000_000 * protocol.Second, time.Minute
	var c certified
	c.age(began, time.Second)
	var behind time.Duration
	for behind < 100*lost && c.age(began+protocol.SpanOf(behind), time.Second+lost+behind) > maxAge {
		behind += time.Second
	}
	var seen error
	if behind > lost {
		seen = fmt.Errorf("new certificates count as old for %v after a freeze of %v", behind, lost)
	}
	knownbug.Always(t, seen)
}
