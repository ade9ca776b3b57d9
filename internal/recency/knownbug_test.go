package recency

import (
	"errors"
	"testing"
	"time"

	"tidewater/internal/knownbug"
	"tidewater/protocol"
)

// age is that of a certificate from so long ago, to a reader that gets no receipt and whose wall clock is so far ahead.
func age(ago, ahead protocol.Stamp) protocol.Stamp {
	const now = 1_800_000_000 * protocol.Second
	clock := New(Config{Stopwatch: func() time.Duration { return 0 }, Certified: func() protocol.Stamp { return now - ago }, wall: (now + ahead).Time})
	return clock.Now() - (now - ago)
}

func TestASlowWallClockHidesNoOldFeed(t *testing.T) {
	var seen error
	if age(60*protocol.Second, -60*protocol.Second) == 0 {
		seen = errors.New("an upstream that has always trailed by as much as the wall clock passes for current")
	}
	knownbug.Always(t, seen)
}

func TestAFastWallClockNeedsNoReceipt(t *testing.T) {
	var seen error
	if age(0, 60*protocol.Second) > 0 {
		seen = errors.New("behind a door that refuses its call, a reader with a fast clock stays behind")
	}
	knownbug.Always(t, seen)
}
