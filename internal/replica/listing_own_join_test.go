package replica

import (
	"testing"

	"tidewater/internal/core/lane"
	"tidewater/protocol"
)

func TestAJoiningLaneSignsOnlyIfItsDiskAndKeyAreSound(t *testing.T) {
	for name, c := range map[string]struct {
		befall func(*listing)
		signs  bool
	}{
		"all is well":             {func(*listing) {}, true},
		"peers have not answered": {(*listing).suspend, false},
		"its disk is stale":       {func(ls *listing) { ls.noteStale(true) }, false},
		"its lane must restart":   {(*listing).requireRestart, false},
		"its seat has a new key":  {func(ls *listing) { ls.noteNewKey(true) }, false},
		"its clock is off":        {func(ls *listing) { ls.now.InStep = false }, false},
	} {
		b := newBench(t).ready()
		writer := lane.NewWriter(b.Genesis, 0, keyOf(0))
		b.listing.own.writer = writer
		seal := func() uint64 {
			b.now.Clock += protocol.Second
			b.lanes.SetTime(b.now.Time)
			b.listing.sealLane()
			return writer.Height()
		}
		before := seal()
		b.execution.joining.fetching = true
		b.noteState()
		c.befall(&b.listing)
		if signed := seal() > before; signed != c.signs || b.listing.mayList() {
			t.Errorf("%s: it signed: %t, and may list: %t", name, signed, b.listing.mayList())
		}
	}
}
