package ledger

import (
	"slices"
	"testing"

	"tidewater/protocol"
)

// idle adds a block every 100 ms up to a time, in which the stuck lanes stand still. The node
// restarts from each checkpoint. It returns the last block.
func idle(s *script, n *node, until protocol.Stamp, stuck ...int) (last *Ordered) {
	for now := n.orderer.Watermark() + 100*ms; now <= until; now += 100 * ms {
		frontiers := slices.Repeat([]protocol.Stamp{now}, len(s.coming))
		for _, lane := range stuck {
			frontiers[lane] = s.last.Cut[lane].Frontier
		}
		var sealed *Sealed
		if last, sealed = n.final(s.cut(frontiers...)); sealed.Checkpoint != nil {
			n.restore(sealed.Checkpoint)
		}
	}
	return last
}

// Before edition 8, blocks of 300 ms counted for two thirds of their time. A unit that one lane lists expires every 100 ms.
func TestLongBlocksLengthenNoGraceFromEdition8(t *testing.T) {
	for crosses, want := range map[bool][2]protocol.Stamp{false: {1500 * ms, 2700 * ms}, true: {1200 * ms, 1700 * ms}} {
		s, n := setUpBundles(t)
		if crossAt(s, n, start+second); !crosses {
			s.oneHorizonFrom = 0
		}
		shortest, longest := protocol.MaxStamp, protocol.Stamp(0)
		for now := start + 1300*ms; now < start+15*second; now += 300 * ms {
			for expiry := now - 200*ms; expiry <= now; expiry += 100 * ms {
				s.list(s.newBundle(expiry, protocol.ID{}, 1), expiry, 1)
			}
			if last, _ := n.final(s.cut(slices.Repeat([]protocol.Stamp{now}, len(s.coming))...)); now > start+5*second {
				shortest, longest = min(shortest, now-last.Horizon), max(longest, now-last.Horizon)
			}
		}
		if shortest != want[0] || longest != want[1] {
			t.Errorf("edition 8 %t: the grace lasts from %v to %v", crosses, shortest.Duration(), longest.Duration())
		}
	}
}

func TestWhatExpiresInAnOutageHasTwoSecondsToBeRelayed(t *testing.T) {
	for phase := range protocol.Stamp(10) {
		s, n := setUpBundles(t)
		crossAt(s, n, start+second)
		stop := idle(s, n, start+3*second+phase*100*ms).Watermark
		back, relayed, lonely := stop+10*second, s.newBundle(stop+5*second, none, 1), s.newBundle(stop+6*second, none, 1)
		s.list(relayed, stop+ms, 1)
		s.list(lonely, stop+2*ms, 1)
		n.final(s.cut(back))
		s.list(relayed, back+1999*ms, 2, 3, 4)
		if last := idle(s, n, back+2*second); last.Horizon != last.Watermark {
			t.Errorf("2 s after the outage, the horizon trails by %v", (last.Watermark - last.Horizon).Duration())
		}
		n.wantFeed(relayed)
	}
}

func TestOneOutageAfterAnotherPinsNoHorizon(t *testing.T) {
	s, n := setUpBundles(t)
	crossAt(s, n, start+second)
	s.list(s.newBundle(start+2*second, none, 1), start+1500*ms, 1)
	var last *Ordered
	for block := range protocol.Stamp(12) {
		last, _ = n.final(s.cut(start + (block+2)*3*second))
	}
	if last.Horizon != last.Watermark {
		t.Errorf("the horizon trails by %v", (last.Watermark - last.Horizon).Duration())
	}
}

// A "never" needs the horizon past the expiry, and then a commit and a trip. Together those have 3 s.
func TestALonelyIDCannotDelayAProof(t *testing.T) {
	for liar, limit := range map[bool]protocol.Stamp{false: 0, true: 2 * second} {
		s, n := setUpBundles(t)
		var worst protocol.Stamp
		for now := start; now < start+10*second; now += 20 * ms {
			if liar { // one that expires as early as can count, and one that is in time
				s.list(s.newBundle(n.orderer.horizon, none, 1), now+ms, 0)
				s.list(s.newBundle(now+10*ms, none, 1), now+2*ms, 0)
			}
			ordered, _ := n.final(s.cut(now + 20*ms))
			worst = max(worst, ordered.Watermark-ordered.Horizon)
		}
		if worst > limit || liar && worst < second || n.orderer.Lonely(0) > 300 {
			t.Errorf("with a liar %t, the horizon trailed by %v, and %d are lonely", liar, worst.Duration(), n.orderer.Lonely(0))
		}
	}
}

func TestOneHonestListerHasASecondToBeRelayed(t *testing.T) {
	for phase := range protocol.Stamp(10) {
		s, n := setUpBundles(t)
		expiry := start + 3*second + phase*100*ms + ms
		bundle := s.newBundle(expiry, none, 1)
		s.list(bundle, expiry, 1)
		s.list(bundle, expiry+999*ms, 2, 3, 4)
		idle(s, n, expiry+3*second)
		n.wantFeed(bundle)
	}
}

// Lanes 1 and 2 receive it in time, and no block shows that of lane 2 for a minute.
func TestASlowLaneKeepsAnIDViable(t *testing.T) {
	s, n := setUpBundles(t)
	bundle := s.newBundle(start+second, none, 1)
	s.list(bundle, start+ms, 1, 2)
	if last := idle(s, n, start+60*second, 2); last.Horizon != start+second {
		t.Fatalf("the horizon is %v after the expiry", (last.Horizon - start - second).Duration())
	}
	s.list(bundle, start+60*second+ms, 3, 4)
	if last := idle(s, n, start+61*second); last.Horizon != last.Watermark {
		t.Error("the horizon is still held")
	}
	n.wantFeed(bundle)
}

func TestDeadLanesAndABodylessStubDoNotPinTheHorizon(t *testing.T) {
	s, n := setUpBundles(t)
	s.list(s.newBundle(start+second, none, 1), start+ms, 0)
	if last := idle(s, n, start+119*second, 4); last.Horizon != start+second {
		t.Fatal("a lane was given up early")
	}
	if last := idle(s, n, start+120*second, 4); last.Horizon != last.Watermark || len(last.Ignored) != 1 {
		t.Fatal("the stub holds the horizon after 120 s")
	}
	s.list(s.newBundle(start+121*second, none, 1), start+120*second+ms, 0)
	if last := idle(s, n, start+123*second+100*ms, 4); last.Horizon != last.Watermark {
		t.Error("another stub holds it again")
	}
}

func TestNeitherAnOutageNorBeingFarAwayGivesALaneUp(t *testing.T) {
	s, n := setUpBundles(t)
	now := start
	for ; now < start+130*second; now += 100 * ms {
		n.final(s.cut(now+300*ms, now+300*ms, now+300*ms, now+300*ms, now))
	}
	bundle := s.newBundle(now+second, none, 1)
	s.list(bundle, now+500*ms, 1, 4)
	n.final(s.cut(now+3600*second, now+3600*second, now+3600*second, now+3600*second, now))
	if last := idle(s, n, now+3610*second, 4); last.Horizon != now+second {
		t.Error("the bundle was given up")
	}
}

// One honest lane lists 100 bundles just in time. The liar lists one more of them in each
// block, late, and two more honest lanes relay it a block later.
func TestLateReportsDoNotPinTheHorizon(t *testing.T) {
	s, n := setUpBundles(t)
	for i := range protocol.Stamp(100) {
		bundle := s.newBundle(start+100*ms, none, 1)
		s.list(bundle, start+99*ms+i, 1)
		s.list(bundle, start+(i+2)*100*ms, 0)
		s.list(bundle, start+(i+3)*100*ms, 2, 3)
	}
	if last := idle(s, n, start+2200*ms); last.Horizon != last.Watermark {
		t.Errorf("the horizon trails by %v", (last.Watermark - last.Horizon).Duration())
	}
}

// Two lanes list the first bundle late, and it blocks the second until the deadline. Their batch then waits for it.
func TestDroppingAnOwedIDFreesItsBatch(t *testing.T) {
	s, n := setUpBundles(t)
	owed := s.newBundle(start+ms, none, 1)
	passing, joining, next := s.newTx(start+9*second), s.newTx(start+9*second), s.newTx(start+9*second)
	s.list(owed, start+10*ms, 0, 1)
	s.list(passing, start+20*ms, 0, 1, 2)
	s.list(joining, start+700*ms)
	s.list(next, start+4*second)
	idle(s, n, start+5*second)
	n.wantFeed(passing, joining, next)
	if n.feed[1].Batch != 0 || n.feed[2].Batch != 1 {
		t.Errorf("the batches are %d, %d and %d", n.feed[0].Batch, n.feed[1].Batch, n.feed[2].Batch)
	}
}

// One lane lists each in time, and the others 10 s late.
func TestBeforeTheCrossoverFormat1NeitherHoldsTheHorizonNorDiesByIt(t *testing.T) {
	s, n := setUpBundles(t)
	tx, bundle := s.newTx(start+second), s.newBundle(start+2*second, none, 1)
	for _, ref := range []protocol.Ref{tx, bundle} {
		s.list(ref, start+ms, 1)
		s.list(ref, start+11*second)
	}
	if last := idle(s, n, start+10*second); last.Horizon != last.Watermark {
		t.Error("the horizon is held")
	}
	idle(s, n, start+12*second)
	n.wantFeed(tx)
}

// It would be dropped without being decided, and the reports of its successors would be lost.
func TestNoBundleIsAbandoned(t *testing.T) {
	s, n := setUpBundles(t)
	n.config.patience = 1
	n.restore(GenesisCheckpoint(n.config.Genesis))
	n.final(s.steps[0])
	bundle := s.newBundle(start+second, none, 1)
	s.list(bundle, start+ms, 1, 2)
	s.list(bundle, start+12*second+ms, 3)
	for now := start + second; now <= start+12*second; now += second {
		s.list(s.newTx(now), now-ms)
		idle(s, n, now, 2)
	}
	if idle(s, n, start+13*second); n.feed[len(n.feed)-1].Ref != bundle {
		t.Error("the bundle lost its first report")
	}
}

// While one bundle holds the horizon, another that has expired can still become pending.
func TestAnExpiredBundleIsRememberedUntilTheHorizonPassesIt(t *testing.T) {
	s, n := setUpBundles(t)
	s.list(s.newBundle(start+second, none, 1), start+ms, 0, 1)
	first := s.newBundle(start+2*second, none, 1)
	next := s.newBundle(start+2*second, protocol.ID(first), 1)
	s.list(first, start-ms+3*second)
	s.list(next, start+7*second)
	s.list(first, start+8*second)
	idle(s, n, start+8*second)
	straight := newNode(t, n.config, s)
	for _, step := range s.steps {
		straight.final(step)
	}
	n.wantFeed(first, next)
	straight.wantFeed(first, next)
}

// One honest lane lists a chain just in time, and the liar lists it backwards and stops. The others relay it late.
func TestAChainOfThousandsIsOrderedAtOnceAfterItsExpiry(t *testing.T) {
	s, n := setUpBundles(t)
	var chain []protocol.Ref
	for i, after := protocol.Stamp(0), none; i < 3000; i++ {
		bundle := s.newBundle(start+100*ms, after, 1)
		s.list(bundle, start+ms-i, 0)
		s.list(bundle, start+99*ms+i, 1)
		s.list(bundle, start+5*second+ms+i, 2, 3, 4)
		chain, after = append(chain, bundle), protocol.ID(bundle)
	}
	n.final(s.cut(start + ms))
	idle(s, n, start+5*second, 0)
	ordered, _ := n.final(s.cut(start+ms, start+6*second, start+6*second, start+6*second, start+6*second))
	if n.wantFeed(chain...); ordered.floor > 0 {
		t.Error("the valve is open")
	}
}

func TestABarOutlastsTheBundlesThatItHid(t *testing.T) {
	s, n := setUpBundles(t)
	n.config.maxLonely = 2
	n.restore(GenesisCheckpoint(n.config.Genesis))
	n.final(s.steps[0])
	for range 5 {
		s.list(s.newBundle(start+second, none, 1024), start+ms, 0)
	}
	if ordered, _ := n.final(s.cut(start + 100*ms)); ordered.Room[0] != -1 {
		t.Fatalf("five lonely bundles leave room for %d", ordered.Room[0])
	}
	hidden := s.newBundle(start+30*second, none, 1)
	s.list(hidden, start+101*ms, 0, 1, 2)
	ordered, _ := n.final(s.cut(start + 200*ms))
	wantSkipped(t, ordered, NoRoom, hidden)
	if last := idle(s, n, start+40*second); last.Room[0] >= 0 || n.orderer.Lonely(0) != 0 {
		t.Error("the lonely bundles must die, and the bar last while the hidden one is viable")
	}
	s.list(hidden, start+41*second, 3, 4)
	if last := idle(s, n, start+44*second); last.Room[0] != 4 {
		t.Errorf("the lane has room for %d", last.Room[0])
	}
}

// BenchmarkHeldHorizon has a viable bundle hold the horizon among 100,000 lonely ones of the same expiry.
func BenchmarkHeldHorizon(b *testing.B) {
	config := testConfig(b, 5, 30*second)
	s := newBundleScript(config, 1)
	n := newNode(b, config, s)
	for range 100_000 {
		s.list(s.newBundle(start+second, none, 1), start+ms, 0)
	}
	s.list(s.newBundle(start+second, none, 1), start+2*ms, 0, 1)
	n.final(s.cut(start + 100*ms))
	out := idle(s, n, start+4*second)
	for b.Loop() {
		n.orderer.raiseHorizon(n.orderer.grace, out)
	}
}
