package ledger

import (
	"testing"

	"tidewater/protocol"
)

func TestALegacyIsNotReadAgainAndIsLeftAsItWas(t *testing.T) {
	s, n := setUpBundles(t)
	var bundles []protocol.Ref
	var finals []*Checkpoint
	for now := start + 2*second; now <= start+6*second; now += 2 * second {
		bundles = append(bundles, s.newBundle(start+9*second, protocol.ID{}, 4))
		s.list(bundles[len(bundles)-1], now-second)
		_, sealed := n.final(s.cut(now))
		finals = append(finals, sealed.Checkpoint)
	}
	old, asked := n.sealer, uint64(0)
	window := func(from, to uint64) ([]protocol.Entry, error) { asked += to - from; return n.feed[from:to], nil }
	var err error
	// The old ledger has gone on past both checkpoints.
	if _, n.sealer, err = Bequeath(n.orderer, old, finals[0]).Restore(n.config, finals[1], window, n.resolve); err != nil || asked != 4 {
		t.Fatalf("it read %d entries: %v", asked, err)
	}
	for i, bundle := range bundles {
		id, want := []protocol.ID{protocol.ID(bundle).Call(2)}, uint64(4*i+2)
		if got := old.Positions(nil, id)[0]; got != want {
			t.Errorf("the old ledger has bundle %d at %d", i, got)
		}
		if got := n.sealer.Positions(nil, id)[0]; (got == want) != (i < 2) {
			t.Errorf("the new ledger has bundle %d at %d", i, got)
		}
	}
}

func TestLedgersThatBeginWithALegacyBreakNoPromise(t *testing.T) {
	for seed := range uint64(30) {
		w := newWorld(t, testConfig(t, 5, 8*second), seed)
		var earlier *Checkpoint
		w.node.legacy = func(c *Checkpoint) Legacy {
			defer func() { earlier = c }()
			return Bequeath(w.node.orderer, w.node.sealer, earlier)
		}
		if err := w.run(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}
