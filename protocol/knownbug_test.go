package protocol

import (
	"fmt"
	"testing"

	"tidewater/internal/knownbug"
)

func TestAnEntryAfterALongStallClaimsNoMoreThanWasSettled(t *testing.T) {
	const settled = 1000 * Second
	entry := Entry{Time: EntryTime(settled+15*Second, settled)}
	var seen error
	if excess := entry.Settled() - settled; excess > 0 {
		seen = fmt.Errorf("after a stall of 15 s it claims %v too much", excess.Duration())
	}
	knownbug.Always(t, seen)
}
