package recency

import (
	"errors"
	"testing"
	"time"

	"tidewater/internal/knownbug"
	"tidewater/protocol"
)

func TestAnUpstreamThatTrailsByJustTheClocksErrorIsFoundOut(t *testing.T) {
	const shown = 1_800_000_000 * protocol.Second // a minute ago, say
	var seen error
	if !New(Config{Limit: time.Second, Relayed: true, Stopwatch: func() time.Duration { return 0 }, Certified: func() protocol.Stamp { return shown }, wall: shown.Time}).Old() {
		seen = errors.New("with no receipt, it passes for current")
	}
	knownbug.Always(t, seen)
}
