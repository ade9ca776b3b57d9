package door_test

import (
	"testing"

	"tidewater/internal/door"
	"tidewater/internal/door/desk"
	"tidewater/protocol"
)

func TestAFollowerLeavesAnExpiryNearTheCapToTheOperators(t *testing.T) {
	for past, refusals := range map[protocol.Stamp]int{protocol.Second / 2: 0, 60 * protocol.Second: 1} {
		r := newRig(t, func(_ *door.Config, config *desk.Config) {
			config.Gather = func(uint32, []protocol.ID, func([]desk.Fate)) {}
		})
		w := r.dial(1)
		w.submit(r.SignUntil(1, 8, r.clock()+r.Genesis.Params.MaxExpiry+past))
		if r.run(); w.refused(protocol.CodeExpiryTooFar) != refusals {
			t.Errorf("%v past the cap, the client heard %v", past.Duration(), w.heard)
		}
	}
}
