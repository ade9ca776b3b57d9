package ledger

import (
	"testing"

	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

func setUpByID(t *testing.T) (*script, *node) {
	config := testConfig(t, 5, 30*second)
	s := newScript(config, 1)
	s.stubsFrom = 1
	n := newNode(t, config, s)
	n.final(s.cut(start))
	return s, n
}

func TestEverySignatureReportsItsID(t *testing.T) {
	s, n := setUpByID(t)
	early, late := s.newTx(start+9*second), s.newTx(start+9*second)
	s.list(s.resign(early, pool.Invalid), start+ms, 0)
	s.list(s.resign(early, pool.Valid), start+ms, 1)
	_, sealed := n.final(s.cut(start + 2*second))
	clear(n.txs)
	n.restore(sealed.Checkpoint)
	for lane := 2; lane < 5; lane++ {
		s.list(s.resign(early, pool.Valid), start+2*second+ms, lane)
	}
	s.list(late, start+2*second+2*ms)
	_, sealed = n.final(s.cut(start + 4*second))
	if len(n.feed) != 2 || n.feed[0].ID != s.facts[early].id || s.facts[n.feed[0].Ref].verdict != pool.Valid || sealed.Checkpoint.Filtered() > 0 {
		t.Errorf("the feed is %v, and %d are filtered", n.feed, sealed.Checkpoint.Filtered())
	}
}

// Every operator has the first transaction before the second, under a signature of its own.
func TestNoCallPassesOneThatEachOperatorHasUnderAnotherSignature(t *testing.T) {
	s, n := setUpByID(t)
	early, late := s.newTx(start+9*second), s.newTx(start+9*second)
	for lane := range 5 {
		s.list(s.resign(early, pool.Valid), start+2*ms, lane)
	}
	s.list(late, start+3*ms)
	s.list(early, start+300*ms) // relayed
	if n.final(s.cut(start + 4*second)); len(n.feed) != 2 || n.feed[0].ID != s.facts[early].id {
		t.Errorf("the feed is %v", n.feed)
	}
}

// Rules that admit calls begin only after such a checkpoint, so no call is admitted under a reference.
func TestNoCheckpointIsPastReferencesWhileOneCouldBeUnexpired(t *testing.T) {
	s, n := setUp(t, nil)
	s.stubsFrom = 1
	ordered, _ := n.final(s.cut(start + ms))
	naming := protocol.Stamp(ordered.Naming)
	for _, at := range []protocol.Stamp{naming - 3*second, naming + 3*second} {
		if _, sealed := n.final(s.cut(at)); sealed.Checkpoint.PastReferences() != (at > naming) {
			t.Errorf("%v after the naming, it is past references: %v", (at - naming).Duration(), at < naming)
		}
	}
}

func TestALiarsForgeryBuysNoPlaceAndDisplacesNothing(t *testing.T) {
	s, n := setUpByID(t)
	victim, thief := s.newTx(start+second), s.newTx(start+second)
	s.list(s.resign(thief, pool.Invalid), start+ms, 0)
	s.list(s.resign(victim, pool.Invalid), start+2*ms, 0)
	s.list(victim, start+3*ms)
	s.list(thief, start+4*ms)
	ordered, _ := n.final(s.cut(start + 10*ms))
	if n.wantFeed(victim, thief); len(ordered.Txs) != 2 || len(ordered.Losers) != 2 || ordered.Losers[0].Lane != 0 {
		t.Errorf("%d are to be checked, and the losers are %v", len(ordered.Txs), ordered.Losers)
	}
}

func TestLiarsCannotDelayCountingByID(t *testing.T) {
	s, n := setUp(t, nil)
	s.stubsFrom = 1
	upgraded := func(lanes int, frontiers ...protocol.Stamp) Naming {
		step := s.cut(frontiers...)
		for lane := range step.byID {
			step.byID[lane] = lane < lanes
		}
		ordered, _ := n.final(step)
		return ordered.Naming
	}
	far, now := s.newTx(start+3600*second), start+2*ms
	s.list(far, start+3599*second, 4)
	if upgraded(0, now, now, now, now, start+3599*second) != 0 || n.orderer.Lonely(4) != 1 {
		t.Fatal("it began with no stubs, or the liar has nothing pending")
	}
	// A leader may take one honest lane at a time.
	if naming := upgraded(1, now+ms, now, now, now, start+3599*second); naming != Naming(now+40*second) || n.orderer.Lonely(4) != 0 {
		t.Errorf("it begins at %d, and the liar has %d pending", naming, n.orderer.Lonely(4))
	}
}
