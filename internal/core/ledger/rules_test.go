package ledger

import (
	"fmt"
	"testing"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/internal/knownbug"
	"tidewater/protocol"
)

func setUp(t *testing.T, adjust func(*Config)) (*script, *node) {
	config := testConfig(t, 5, 30*second)
	if adjust != nil {
		adjust(&config)
	}
	s := newScript(config, 1)
	n := newNode(t, config, s)
	n.final(s.cut(start))
	return s, n
}

func TestBadSignatureCannotDisplaceTheRealOne(t *testing.T) {
	s, n := setUp(t, nil)
	genuine, next := s.newTx(start+second), s.newTx(start+second)
	for i, ref := range []protocol.Ref{s.resign(genuine, pool.Invalid), genuine, s.resign(genuine, pool.Valid), next} {
		s.list(ref, start+protocol.Stamp(i+1)*ms)
	}
	_, sealed := n.final(s.cut(start + 10*ms))
	n.wantFeed(genuine, next)
	if n.feed[0].Batch != 0 || n.feed[1].Batch != 1 || sealed.Result.Batches != 2 {
		t.Errorf("filtered references left empty batches: %v", n.feed)
	}
	got := n.sealer.Positions(nil, []protocol.ID{s.facts[next].id, {}})
	if got[0] != 1 || got[1] != NoPosition {
		t.Errorf("positions %v", got)
	}
}

func TestField10LateDuplicate(t *testing.T) {
	s, n := setUp(t, nil)
	ref := s.newTx(start + 9*second)
	s.list(ref, start+ms)
	for now := start + 2*second; now < start+20*second; now += 2 * second {
		_, sealed := n.final(s.cut(now))
		knows := func() bool { return n.sealer.Positions(nil, []protocol.ID{s.facts[ref].id})[0] != NoPosition }
		ran := knows()
		clear(n.txs)
		n.restore(sealed.Checkpoint) // which drops what is kept for its afterlife
		if live := now < ref.Expiry(); knows() != live || live && !ran || ran && now >= ref.Expiry()+afterlife {
			t.Errorf("at %v the ID is known: %v, and after a restart: %v", (now - start).Duration(), ran, knows())
		}
		s.list(ref, now+ms)
		s.list(s.resign(ref, pool.Valid), now+2*ms)
	}
	n.wantFeed(ref)
}

func TestSecondReferenceAfterLongPendingGetsNoPosition(t *testing.T) {
	s, n := setUp(t, nil)
	first := s.newTx(start + second)
	twin := s.resign(first, pool.Valid)
	s.list(first, start+ms)
	s.list(twin, start+2*ms, 0)
	now := start
	for range 50 {
		now += 3600 * second
		_, sealed := n.final(s.cut(now))
		n.restore(sealed.Checkpoint)
	}
	s.list(twin, now+ms)
	ordered, sealed := n.final(s.cut(now + 2*second))
	if len(ordered.Txs) != 1 || sealed.Checkpoint.Window != 1 || n.sealer.ids.len() != 0 {
		t.Errorf("%d ordered, window from %d, %d IDs still remembered", len(ordered.Txs), sealed.Checkpoint.Window, n.sealer.ids.len())
	}
	n.wantFeed(first)
}

func TestField17LiveReferenceOutlastsAnOutage(t *testing.T) {
	s, n := setUp(t, func(c *Config) { c.patience = 1 })
	live, dead := s.newTx(start+second), s.newTx(start+second)
	s.list(live, start+ms, 0)
	now := start
	for range 50 {
		now += 3600 * second
		n.final(s.cut(now))
	}
	s.list(dead, now+ms)
	s.list(live, now+2*ms)
	ordered, _ := n.final(s.cut(now + 10*ms))
	n.wantFeed(live)
	if len(ordered.Ignored) != 1 || ordered.Ignored[0].Ref != dead {
		t.Errorf("ignored %v, want the dead reference once", ordered.Ignored)
	}
}

func TestField06BodilessReferenceCannotPinMemory(t *testing.T) {
	s, n := setUp(t, func(c *Config) { c.patience = 50 })
	var seen error
	for now := start; now < start+400*second; now += 2 * second {
		s.list(s.newTx(now+second), now+ms, 0)
		for i := range protocol.Stamp(10) {
			s.list(s.newTx(now+second), now+(i+2)*ms)
		}
		_, sealed := n.final(s.cut(now + 2*second))
		pending, refs := n.orderer.pending.count, n.orderer.ordered.len()
		const inAfterlife = 10 * int(afterlife/(2*second)) // kept whether or not anything is pinned
		if c := sealed.Checkpoint; c.Size-c.Window > 110 || n.sealer.ids.len() > int(c.Size-c.Window)+inAfterlife || pending > 11 || refs > 10 {
			t.Fatalf("window of %d, %d IDs, %d pending, %d references", c.Size-c.Window, n.sealer.ids.len(), pending, refs)
		}
		if kept := n.sealer.ids.len(); kept > 110 {
			seen = fmt.Errorf("%d IDs are kept, which is more than the longest window", kept)
		}
	}
	knownbug.Always(t, seen)
	if len(n.feed) != 2000 {
		t.Errorf("%d positions, want 2000", len(n.feed))
	}
}

func TestReportsThatDoNotCountMayBeMadeAgain(t *testing.T) {
	s, n := setUp(t, nil)
	far, stale := s.newTx(start+30*second+5*ms), s.newTx(start+second)
	s.list(far, start+4*ms)
	s.list(stale, start) // not above the frontier, as after a lane restarts
	if ordered, _ := n.final(s.cut(start + 4*ms)); len(ordered.Skipped) != 10 || len(ordered.Ignored) != 0 {
		t.Fatalf("%d skipped and %d ignored, want 10 and 0", len(ordered.Skipped), len(ordered.Ignored))
	}
	if ordered, _ := n.final(s.cut(start - second)); ordered.Watermark != start+4*ms {
		t.Error("the watermark fell")
	}
	s.list(far, start+5*ms)
	s.list(stale, start+6*ms)
	n.final(s.cut(start + 10*ms))
	n.wantFeed(far, stale)
}

func TestField09LonelyReferencesAreCapped(t *testing.T) {
	s, n := setUp(t, func(c *Config) { c.maxLonely = 3 })
	for i := range protocol.Stamp(10) {
		s.list(s.newTx(start+second), start+(i+1)*ms, 4)
	}
	honest := s.newTx(start + second)
	s.list(honest, start+20*ms, 0, 1, 2, 3)
	ordered, _ := n.final(s.cut(start + 30*ms))
	n.wantFeed(honest)
	if n.orderer.Lonely(4) != 3 || len(ordered.Skipped) != 7 || ordered.Skipped[0].Lane != 4 {
		t.Errorf("%d lonely and %d skipped, want 3 and 7", n.orderer.Lonely(4), len(ordered.Skipped))
	}
	pending := n.orderer.Freeze()
	if len(pending.Slots) != 3 {
		t.Errorf("%d are pending", len(pending.Slots))
	}
	for i := range pending.Slots {
		if pending.Reported(0, i) || !pending.Reported(4, i) {
			t.Errorf("%s is not lane 4's alone", pending.Refs[i])
		}
	}
}

func TestLargeBlockDoesNotReachTheLonelyCap(t *testing.T) {
	s, n := setUp(t, func(c *Config) { c.maxLonely = 2 * quantum })
	for i := range protocol.Stamp(5 * quantum) {
		s.list(s.newTx(start+second), start+1+i*7)
	}
	if ordered, _ := n.final(s.cut(start + second)); len(ordered.Skipped) > 0 || len(n.feed) != 5*quantum {
		t.Errorf("%d skipped and %d ordered", len(ordered.Skipped), len(n.feed))
	}
}

func TestALonelyIDIsAbandonedInMinutesOnAQuietNetwork(t *testing.T) {
	for height, abandons := range map[uint64]bool{thirdEditionHeight: false, lane.EditionHeight: true} {
		config := testConfig(t, 5, 30*second)
		s := newScript(config, 1)
		s.firstHeight = height
		n := newNode(t, config, s)
		n.final(s.cut(start))
		lonely := s.newTx(start + second)
		s.list(lonely, start+ms, 0)
		s.list(s.newTx(start+2*second), start+2*ms)
		var last *Checkpoint
		const longestStep = 100 * ms
		for now := start + longestStep; now < start+2*patienceTime+10*second; now += longestStep {
			if _, sealed := n.final(s.cut(now)); sealed.Checkpoint != nil {
				last = sealed.Checkpoint
				n.restore(last)
			}
			if now < lonely.Expiry()+patienceTime && n.orderer.Lonely(0) != 1 {
				t.Fatalf("it is abandoned after %v", (now - start).Duration())
			}
		}
		if (n.orderer.Lonely(0) == 0) != abandons || (last.Window == 1) != abandons {
			t.Errorf("with tips at %d, %d IDs are lonely and the window begins at %d", height, n.orderer.Lonely(0), last.Window)
		}
	}
}

func TestOutagesDoNotUseUpALonelyIDsTime(t *testing.T) {
	s, n := setUp(t, nil)
	s.firstHeight = lane.EditionHeight
	live, now := s.newTx(start+second), start
	s.list(live, start+ms, 0)
	for range 1000 {
		now += 3600 * second
		n.final(s.cut(now))
	}
	s.list(live, now+ms)
	n.final(s.cut(now + 10*ms))
	n.wantFeed(live)
}
