package follower

import (
	"testing"
	"time"

	"tidewater/internal/door/deskapi"
	"tidewater/internal/door/doortest"
	"tidewater/protocol/advice"
)

func TestAFloodLeavesTheFollowersAllowanceToSteadySenders(t *testing.T) {
	const allowance, step, steps = 5000, 10 * time.Millisecond, 500
	network := doortest.Start(t, nil)
	flood, steady := []deskapi.Item{{Body: numbered(t, network, 0, 200)}}, []deskapi.Item{{Body: numbered(t, network, 0, 20)}}
	var r ration
	var upstream advice.Bucket // the client's
	upstream.SetRate(0, allowance)
	passes := func(now time.Duration, isSteady bool, items []deskapi.Item) bool {
		return r.take(now, allowance, isSteady, items) && upstream.Take(now, float64(items[0].Body.Calls()), advice.CallBurst)
	}
	flooded := 0
	for now := time.Duration(0); now < steps*step; now += step {
		if passes(now, false, flood) {
			flooded += 200
		}
		if !passes(now, true, steady) {
			t.Fatalf("the steady sender was held back at %v", now)
		}
	}
	if left := int(allowance*(steps*step).Seconds()) - 20*steps; flooded < left {
		t.Errorf("the flood got %d of the %d that were left", flooded, left)
	}
}
