package replica

import (
	"testing"

	"tidewater/internal/core/join"
	"tidewater/internal/core/lane"
	"tidewater/protocol"
)

func TestAJoiningLaneSignsOnlyIfItsDiskAndKeyAreSound(t *testing.T) {
	for name, c := range map[string]struct {
		befall func(*signer)
		signs  bool
	}{
		"all is well":             {func(*signer) {}, true},
		"peers have not answered": {(*signer).suspend, false},
		"its disk is stale":       {func(sg *signer) { sg.noteStale(true) }, false},
		"its lane must restart":   {(*signer).requireRestart, false},
		"its seat has a new key":  {func(sg *signer) { sg.noteNewKey(true) }, false},
		"its clock is off":        {func(sg *signer) { sg.now.InStep = false }, false},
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
		b.joinUpTo(join.Fetching)
		b.noteState()
		c.befall(&b.listing.signer)
		if signed := seal() > before; signed != c.signs || b.listing.own.mayList() {
			t.Errorf("%s: it signed: %t, and may list: %t", name, signed, b.listing.own.mayList())
		}
	}
}
