package scrub

import (
	"fmt"
	"testing"

	"tidewater/internal/knownbug"
)

func TestALongLogIsReadFasterThanTheTargetLoadWrites(t *testing.T) {
	const writeRate, week = 38e6, 7 * 24 * 60 * 60
	var seen error
	if read := RateFor(writeRate * week); read <= writeRate {
		seen = fmt.Errorf("a week's log is read at %.1f MB/s and grows by %.0f, so each pass is longer than the last", read/1e6, writeRate/1e6)
	}
	knownbug.Always(t, seen)
}
