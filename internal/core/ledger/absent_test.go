package ledger

import (
	"testing"

	"tidewater/internal/set"
	"tidewater/protocol"
)

func TestOnlyLanesThatWillHoldTheHorizonAreAbsent(t *testing.T) {
	const s = protocol.Second
	c := &Checkpoint{Time: 1000 * s}
	// In step, a little late, 3 s behind, a minute behind, and given up.
	for _, lag := range []protocol.Stamp{0, s, 3 * s, 60 * s, protocol.LanePatience} {
		c.frontiers, c.lags = append(c.frontiers, c.Time-lag), append(c.lags, lag)
	}
	for expiry, want := range map[protocol.Stamp]set.Set{900 * s: {}, 990 * s: set.Of(3), 1001 * s: set.Of(2, 3), 1002 * s: {}} {
		if got := c.Absent(expiry); got != want {
			t.Errorf("at %v the absent lanes are %v, not %v", expiry.Duration(), got, want)
		}
	}
}
