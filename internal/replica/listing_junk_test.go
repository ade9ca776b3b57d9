package replica

import (
	"slices"
	"testing"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/ledger"
	"tidewater/protocol"
)

func TestALaneWhoseBodiesMayBeLateFromLoadIsNotPutOut(t *testing.T) {
	for name, c := range map[string]struct {
		load func(*bench)
		out  bool
	}{
		"it has not read the request": {func(b *bench) { b.now.Clock = protocol.Second }, false},
		"it is giving others":         {func(b *bench) { b.listing.creditBodies(1, 1, 2*shortSupply) }, false},
		"it gives a trickle":          {func(b *bench) { b.listing.creditBodies(1, 1, usualBytes) }, true},
		"it listed them long ago": {func(b *bench) {
			b.lanes.Finalize(&consensus.Block{Cut: slices.Repeat([]consensus.Tip{{Frontier: 2 * strandedAfter}}, b.Genesis.N())})
		}, false},
		"it owes too many": {func(b *bench) {
			b.now.Clock, b.listing.vetting.junk[1].overdue = protocol.Second, ledger.MaxRoom(b.Genesis)
		}, true},
	} {
		b := withholding(t, 1)
		for range relayTries + 1 {
			c.load(b)
			b.pass(relayRetry)
		}
		if b.out(1) != c.out {
			t.Errorf("%s: out %v", name, b.out(1))
		}
	}
}
