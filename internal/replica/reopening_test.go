package replica

import (
	"testing"
	"time"

	"tidewater/internal/core/lane"
	"tidewater/protocol"
	"tidewater/protocol/advice"
)

// A liar and a dead lane can hold the horizon, and so keep a maker from learning that its cancel has expired.
func TestTrapMarksWaitUntilAnExpiredCancelCanBePlacedAgain(t *testing.T) {
	const step, start = 100 * time.Millisecond, 1000 * protocol.Second
	var r reopening
	for _, heldFor := range []time.Duration{0, time.Minute, time.Second} {
		r.refused += time.Hour
		waited := time.Duration(0)
		for ; ; waited += step {
			now := Moment{Time: lane.Time{Since: r.refused + waited, Clock: start + protocol.SpanOf(r.refused+waited)}}
			horizon := now.Clock
			if waited < heldFor {
				horizon -= protocol.SpanOf(waited)
			}
			if r.over(now, horizon) {
				break
			}
		}
		if want := max(heldFor, advice.ResendWithin) + advice.ReplaceWithin; waited != want {
			t.Errorf("with the horizon held for %v, marks waited %v, not %v", heldFor, waited, want)
		}
	}
}
