package ledger

import (
	"slices"
	"testing"

	"tidewater/internal/core/pool"
	"tidewater/internal/core/rules"
	"tidewater/protocol"
)

func setUpBundles(t *testing.T) (*script, *node) {
	config := testConfig(t, 5, 30*second)
	s := newBundleScript(config, 1)
	n := newNode(t, config, s)
	n.final(s.cut(start))
	return s, n
}

func TestABundlesCallsTakeConsecutivePositions(t *testing.T) {
	s, n := setUpBundles(t)
	first, bundle, last := s.newTx(start+second), s.newBundle(start+second, protocol.ID{}, 2), s.newTx(start+second)
	forged := s.newRef(randomName(s.random, start+second), pool.Invalid) // as many units as entries
	for i, ref := range []protocol.Ref{first, bundle, forged, last} {
		s.list(ref, start+protocol.Stamp(1+i)*ms)
	}
	_, sealed := n.final(s.cut(start + second))
	n.wantFeed(first, bundle, bundle, last)
	placement := protocol.Placement{Position: 1, Batch: 1, Time: protocol.EntryTime(sealed.Result.Time, start), Bundle: protocol.ID(bundle)}
	if n.feed[1] != placement.Entry(0) || n.feed[2] != placement.Entry(1) || len(sealed.Txs) != 3 || sealed.Txs[2].Ref != last {
		t.Errorf("%d units gave the feed %v", len(sealed.Txs), n.feed)
	}
	if positions := n.sealer.Positions(nil, []protocol.ID{n.feed[1].ID, n.feed[2].ID}); !slices.Equal(positions, []uint64{1, 2}) {
		t.Errorf("the calls are found at %v", positions)
	}
	if protocol.NewSpan(protocol.Edge{}, protocol.Leaves(n.feed)).Root() != sealed.Result.Root {
		t.Error("the root is not that of the feed")
	}
}

func TestTrapARestoredLedgerKnowsItsBundles(t *testing.T) {
	s, straight := setUpBundles(t)
	restarted := newNode(t, straight.config, s)
	restarted.final(s.steps[0])
	ordered, pending := s.newBundle(start+9*second, protocol.ID{}, 1024), s.newBundle(start+3*second, protocol.ID{}, 3)
	s.list(ordered, start+ms)
	s.list(pending, start+2*ms, 0)
	s.list(ordered, start+5*second)
	s.list(pending, start+7*second)
	var last *Checkpoint
	for now := start + 2*second; now < start+14*second; now += 2 * second {
		step := s.cut(now)
		_, want := straight.final(step)
		_, got := restarted.final(step)
		if got.Result != want.Result {
			t.Fatalf("the results differ at block %d", step.block.Height)
		}
		last = got.Checkpoint
		clear(restarted.txs)
		restarted.restore(last)
		held, err := PendingAt(straight.config, last, pool.Item.Tx)
		if now < start+7*second && (err != nil || len(held) != 1 || held[0].Calls() != 3 || last.oldest > start+3*second) {
			t.Fatalf("the checkpoint has %d pending: %v", len(held), err)
		}
		if at := restarted.sealer.Positions(nil, []protocol.ID{protocol.ID(ordered).Call(1023)}); now < start+9*second && at[0] != 1023 {
			t.Fatalf("the last call is found at %d", at[0])
		}
	}
	if last.Size != 1027 || last.Window != last.Size {
		t.Errorf("the feed has %d positions, and those from %d are never forgotten", last.Size, last.Window)
	}
}

func TestTrapAFormat1StubMayNotCarryTheFormatBit(t *testing.T) {
	s, n := setUpBundles(t)
	bundle := s.newBundle(start+second, protocol.ID{}, 2)
	mask := s.newItem(pool.Stub(protocol.ID(bundle), protocol.Signature{}))
	s.list(mask, mask.Expiry(), 0) // so late that its expiry is not too far ahead
	s.list(bundle, start+ms, 1, 2, 3, 4)
	ordered, _ := n.final(s.cut(mask.Expiry(), start+second, start+second, start+second, start+second))
	n.final(s.cut(start + 9*second))
	n.wantFeed(bundle, bundle)
	if len(ordered.Skipped) != 1 || ordered.Skipped[0].Tx.Ref != mask {
		t.Errorf("%d reports were skipped", len(ordered.Skipped))
	}
}

func TestNoReleasedEditionOrdersABundle(t *testing.T) {
	if slices.ContainsFunc(rules.Known[:protocol.BaseEdition], func(r rules.Rules) bool { return r.Bundles }) {
		t.Fatal("a released edition takes bundles")
	}
	s, n := setUpByID(t)
	s.list(s.newBundle(start+second, protocol.ID{}, 2), start+ms)
	ordered, _ := n.final(s.cut(start + 4*second))
	n.wantFeed()
	if len(ordered.Skipped) != 5 {
		t.Errorf("%d reports were skipped", len(ordered.Skipped))
	}
}
