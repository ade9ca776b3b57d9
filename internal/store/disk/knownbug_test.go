package disk

import (
	"fmt"
	"testing"

	"tidewater/internal/knownbug"
)

// A node warns and refuses transactions by what Free says. This quota has just enough room for the start's probe.
func TestAQuotaThatTheSystemHidesShowsBeforeAWriteFails(t *testing.T) {
	dir := t.TempDir()
	free, err := afterProbe(dir, nil).Free(dir)
	check(t, err)
	var seen error
	if free > probeBytes {
		seen = fmt.Errorf("%d bytes count as free, though a quota may leave only %d", free, probeBytes)
	}
	knownbug.Always(t, seen)
}
