package sender

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/internal/knownbug"
	"tidewater/protocol"
	"tidewater/protocol/advice"
)

const (
	near   = 20 * time.Millisecond
	always = -1 // copies
)

func idOf(b protocol.Bundle) protocol.ID { return b.Header().ID() }

func afterOf(b protocol.Bundle) protocol.ID {
	after, _ := b.Header().After()
	return after
}

func TestEachBundleFollowsTheLastUnlessAllHaveEnded(t *testing.T) {
	v := newVenue(t, 5, near)
	first, second := v.place(2), v.place(3)
	v.run(time.Second, 0)
	if third := v.place(1); afterOf(first) != (protocol.ID{}) || afterOf(second) != idOf(first) || afterOf(third) != (protocol.ID{}) {
		t.Errorf("they come after %v, %v and %v", afterOf(first), afterOf(second), afterOf(third))
	}
	if ordered, _ := v.tally(); ordered != 5 || v.Pending() != 1 {
		t.Errorf("%d calls are ordered, and %d open", ordered, v.Pending())
	}
}

func TestABundleFollowsOneWhoseOutcomeIsUnknown(t *testing.T) {
	v := newVenue(t, 5, near)
	first := v.place(1)
	v.run(step, 0)
	v.Abandon(ErrFull)
	if second := v.place(1); afterOf(second) != idOf(first) {
		t.Error("it could pass a bundle that may yet be ordered")
	}
}

func TestTrapExpiriesNeverFallAlongAChain(t *testing.T) {
	v := newVenue(t, 5, near)
	first := v.place(1)
	v.SetClock(v.Clock(v.now.Add(-time.Minute)), v.now)
	second, cancel := v.place(1), v.sign(v.link(Bundle{Calls: v.order(1), Alone: true, After: idOf(first)}))
	for _, b := range []protocol.Bundle{second, cancel} {
		if err := v.genesis.ValidateBundle(b); err != nil || afterOf(b) != idOf(first) || b.Header().Expiry() < first.Header().Expiry() {
			t.Errorf("after the clock went back, a bundle expires %v later (%v)", (b.Header().Expiry() - first.Header().Expiry()).Duration(), err)
		}
	}
}

func TestTrapHoldingBackCostsABurstAFarClientAndFiveDeathsNothing(t *testing.T) {
	for name, story := range map[string]struct {
		trip  time.Duration
		event func(*venue)
	}{
		"a sudden burst": {near, func(v *venue) { v.run(time.Second, 200) }},
		"a far client":   {600 * time.Millisecond, func(v *venue) { v.run(time.Second, 50) }},
		"five deaths": {near, func(v *venue) {
			for node := range 5 { // the nearest, and so the source of receipts
				v.dead.add(node)
			}
			v.delay += 300 * time.Millisecond
		}},
	} {
		v := newVenue(t, 21, story.trip)
		v.run(2*time.Second, 5)
		story.event(v)
		v.run(3*time.Second, 5)
		v.run(2*time.Second, 0)
		if ordered, never := v.tally(); ordered != int(v.nonce) {
			t.Errorf("%s: of %d calls, %d are ordered, %d never and %d not sent", name, v.nonce, ordered, never, v.notSent)
		}
	}
}

func TestAFarClientsCallsLiveLongEnoughToArrive(t *testing.T) {
	v := newVenue(t, 5, 400*time.Millisecond)
	v.chain.Lifetime = 100 * time.Millisecond
	v.run(3*time.Second, 1)
	v.run(time.Second, 0)
	if ordered, never := v.tally(); ordered != int(v.nonce) {
		t.Errorf("of %d calls, %d are ordered, %d never and %d not sent", v.nonce, ordered, never, v.notSent)
	}
}

func TestTheUsualLifetimeSuitsANodeWhoseClockTrailsUnderALowCap(t *testing.T) {
	v := newVenue(t, 5, near)
	v.genesis.Params.MaxExpiry = protocol.SpanOf(time.Second)
	trailing := protocol.StampOf(v.now.Add(-200 * time.Millisecond))
	if expiry := v.place(1).Header().Expiry(); v.genesis.Params.TooFar(expiry, trailing) {
		t.Errorf("it expires %v after that node's time", (expiry - trailing).Duration())
	}
}

func TestTrapAChainThatFallsBehindDoesNotKeepExpiring(t *testing.T) {
	// The slow ones never fill a window, and the short-lived are never late.
	for _, story := range []struct {
		lifetime, gap time.Duration
		lost          time.Duration // the most trading that may end as never
	}{
		{DefaultLifetime, step, 1500 * time.Millisecond},
		{DefaultLifetime, 10 * step, 1500 * time.Millisecond},
		{100 * time.Millisecond, 10 * step, time.Second},
	} {
		v := newVenue(t, 5, near)
		v.chain.Lifetime = story.lifetime
		trade := func(d time.Duration) {
			for range d / story.gap {
				v.place(1)
				v.run(story.gap, 0)
			}
		}
		trade(time.Second)
		v.run(near, 0)
		v.treat(0, always)
		trade(4 * time.Second)
		_, never := v.tally()
		notSent := v.notSent
		trade(3 * time.Second)
		v.run(3*time.Second, 0)
		if _, later := v.tally(); never == 0 || never > int(story.lost/story.gap) || later != never || v.notSent != notSent || v.Pending() > 0 {
			t.Errorf("%+v: %d ended as never, and after 4 s %d more, with %d not sent", story, never, later-never, v.notSent-notSent)
		}
	}
}

// Operators that shed have queues, in which a chain that has won its lot hears no refusal.
// keepPace offers a chain's queue several times what it carries, and says where the chain used too little of that.
func keepPace(t *testing.T, ungoverned bool) (err error) {
	const capacity, seconds = 4, 20
	for _, times := range []int{2, 4, 10, 50} {
		v := newVenue(t, 5, near)
		v.capacity, v.ungoverned = capacity, ungoverned
		v.run(2*time.Second, capacity/2)
		before := v.size
		v.run(seconds*time.Second, times*capacity)
		share := float64(v.size-before) / float64(capacity*seconds*time.Second/step)
		v.run(4*time.Second, 0)
		if _, never := v.tally(); share < 0.9 || times == 2 && never > 0 {
			err = errors.Join(err, fmt.Errorf("%d times the pace: %.0f%% of it used, %d ended as never", times, 100*share, never))
		}
	}
	return err
}

func TestAChainInAQueueKeepsMostOfItsPace(t *testing.T) {
	if err := keepPace(t, false); err != nil {
		t.Error(err)
	}
}

func TestAChainInAQueueKeepsMostOfItsPaceWithNoAllowance(t *testing.T) {
	knownbug.Always(t, keepPace(t, true))
}

func TestAChainHoldsNothingBackOnceAQueueOrAnOutageHasGoneOrItsRateHasRisen(t *testing.T) {
	for name, c := range map[string]struct {
		trouble func(*venue)
		calls   int
	}{
		"a risen rate": {func(*venue) {}, 30},
		"a queue": {func(v *venue) {
			v.capacity = 2
			v.run(2*time.Second, 10)
			v.capacity = 0
			for node := range v.links {
				v.say(node, &protocol.Allowance{})
			}
			v.run(time.Second, 10)
		}, 10},
		"an outage": {func(v *venue) {
			v.frozen = v.now
			v.run(13*time.Second, 10)
			v.frozen = time.Time{}
			v.run(time.Second, 10)
		}, 10},
	} {
		v := newVenue(t, 5, near)
		v.run(2*time.Second, 10)
		c.trouble(v)
		before := v.notSent
		if v.run(3*time.Second, c.calls); v.notSent > before || (before > 0) != (c.calls == 10) {
			t.Errorf("%s held back %d calls, and %d afterwards", name, before, v.notSent-before)
		}
	}
}

func TestAChainThatIsBehindHoldsBackNoLightChainOfItsClient(t *testing.T) {
	v := newVenue(t, 5, near)
	v.run(2*time.Second, 2)
	v.treat(0, always)
	v.run(1500*time.Millisecond, 20)
	if v.notSent == 0 {
		t.Fatal("the heavy chain is not behind")
	}
	var light Chain
	for sent := range 10 {
		calls := v.order(1)
		if err := v.Admit(&light, calls, v.now); err != nil {
			t.Fatalf("after %d calls, of which none is late: %v", sent, err)
		}
		f, _ := v.PrepareBundle(Bundle{Chain: &light, Calls: calls})
		v.Link(f, v.now)
	}
}

func TestAChainGetsUsedToAWayThatHasGrownLonger(t *testing.T) {
	for _, longer := range []time.Duration{700 * time.Millisecond, 1100 * time.Millisecond, 1300 * time.Millisecond, 3 * time.Second} {
		v := newVenue(t, 5, near)
		v.run(2*time.Second, 5)
		v.delay += longer
		v.run(15*time.Second, 5)
		before := v.notSent
		if v.run(5*time.Second, 5); v.notSent > before {
			t.Errorf("%v longer, it still held back %d calls", longer, v.notSent-before)
		}
	}
}

func TestARefusedBundleIsSentAgainThoughTheBudgetIsSpent(t *testing.T) {
	for _, code := range []protocol.Code{protocol.CodeBusy, protocol.CodeRateLimited, protocol.CodeBehind, 0} {
		v := newVenue(t, 5, near)
		// An older flight must not take its place as the oldest.
		f, _ := v.PrepareAwait([]protocol.ID{{0x7f}}, nil)
		if _, err := v.Start(f, v.now); err != nil {
			t.Fatal(err)
		}
		v.restraint.resends.Take(0, 1_000_000, 1)
		v.treat(code, 1)
		v.run(250*time.Millisecond, 2)
		v.run(2*time.Second, 0)
		// It signs nothing from the refusal until the second copy is confirmed.
		if ordered, never := v.tally(); ordered+v.notSent != int(v.nonce) || v.notSent > 2*int((quickRetry+SweepEvery)/step) {
			t.Errorf("after %v, of %d calls %d are ordered, %d never and %d not sent", code, v.nonce, ordered, never, v.notSent)
		}
	}
}

func TestAnOverloadGetsNoCopyOfABundleThatHoldsNothingUp(t *testing.T) {
	v := newVenue(t, 5, near)
	v.treat(protocol.CodeBusy, always)
	v.place(3)
	v.run(4*time.Second, 0)
	if _, never := v.tally(); never != 3 || len(v.copies[0]) != 1 || protocol.CodeOf(v.outcomes[0].Err) != protocol.CodeBusy {
		t.Errorf("after %d copies, the calls ended as %v", len(v.copies[0]), v.outcomes)
	}
}

func TestABundleRefusedAsAnOutageEndsDoesNotHoldItsChainUntilItExpires(t *testing.T) {
	v := newVenue(t, 5, near)
	v.treat(protocol.CodeBusy, 1)
	v.place(64)
	v.run(protocol.Heartbeat, 0)
	v.run(DefaultLifetime, 1)
	v.run(DefaultLifetime, 0)
	if _, never := v.tally(); never > 0 || v.notSent > int(quickRetry/step) {
		t.Errorf("%d calls ended as never, and %d were not sent", never, v.notSent)
	}
}

func TestARefusalEndsNothingButMarksTheReceipt(t *testing.T) {
	for refusers, marked := range map[int]bool{1: false, 2: true, 5: true} {
		v := newVenue(t, 5, near)
		v.judge = func(node int, _ protocol.Bundle) (protocol.Code, bool) {
			if node < refusers {
				return protocol.CodeBusy, true
			}
			return 0, true
		}
		v.place(2)
		v.run(v.delay+near+2*step, 0) // no later than if none had refused
		if ordered, _ := v.tally(); ordered != 2 || v.outcomes[1].ReachedTooFew != marked {
			t.Errorf("with %d refusers, the calls ended as %+v", refusers, v.outcomes)
		}
	}
}

func TestACancelFollowsItsOrderAloneAndPassesAChainThatIsBehind(t *testing.T) {
	v := newVenue(t, 5, near)
	order := v.place(1)
	v.run(2*near, 0)
	v.treat(0, always)
	v.run(1500*time.Millisecond, 1)
	calls := v.order(1)
	if err := v.AdmitUrgent(&v.chain, calls, v.now); err != nil || v.place(1) != nil {
		t.Fatalf("the cancel got %v, and %d others were shed", err, v.notSent)
	}
	cancel := v.sign(v.link(Bundle{Calls: calls, Alone: true, After: idOf(order)}))
	v.run(400*time.Millisecond, 0)
	if last := v.outcomes[len(v.outcomes)-1]; afterOf(cancel) != idOf(order) || last.ID != idOf(cancel) || last.Err != nil || v.chain.after == idOf(cancel) {
		t.Errorf("the last outcome is %+v", last)
	}
}

func TestNothingPassesABundleThatIsBeingSigned(t *testing.T) {
	v := newVenue(t, 5, near)
	first, second := v.link(Bundle{Calls: v.order(1)}), v.link(Bundle{Calls: v.order(1)})
	later := v.sign(second)
	if v.run(5*step, 0); len(v.copies[0]) > 0 {
		t.Fatal("the second left first")
	}
	want := []protocol.ID{idOf(v.sign(first)), idOf(later)}
	v.run(step, 0)
	for node, got := range v.copies {
		if !slices.Equal(got, want) {
			t.Errorf("node %d got %v", node, got)
		}
	}
}

func TestANewConnectionCarriesTheOpenBundlesOldestFirst(t *testing.T) {
	v := newVenue(t, 5, near)
	v.place(1)
	v.run(time.Second, 0)
	v.judge = func(int, protocol.Bundle) (protocol.Code, bool) { return 0, false }
	v.run(10*step, 1)
	v.run(near, 0)
	want := v.copies[3][1:]
	v.cutOff()
	if v.place(1) != nil {
		t.Error("a call was signed with no way out")
	}
	v.judge, v.copies[3] = nil, nil
	v.connect()
	v.run(time.Second, 0)
	if ordered, _ := v.tally(); ordered != 11 || !slices.Equal(v.copies[3], want) {
		t.Errorf("%d calls are ordered, after %d copies", ordered, len(v.copies[3]))
	}
}

func TestOnlyABundleThatNeverLeftEndsAsNotSent(t *testing.T) {
	for name, end := range map[string]func(*venue){
		"closed":  func(v *venue) { v.Abandon(ErrFull) },
		"expired": func(v *venue) { v.cutOff(); v.run(time.Minute, 0); v.Abandon(ErrFull) },
	} {
		v := newVenue(t, 5, near)
		v.judge = func(int, protocol.Bundle) (protocol.Code, bool) { return 0, false }
		left := v.place(2)
		v.run(step, 0)
		v.place(2)
		end(v)
		v.run(step, 0)
		for _, outcome := range v.outcomes {
			unknown, open := errors.AsType[*UnknownError](outcome.Err)
			if sent := outcome.ID == idOf(left).Call(outcome.Index); open != sent || errors.Is(outcome.Err, ErrNotSent) == sent || open && unknown.ID != outcome.ID {
				t.Errorf("%s: a call ended with %v, and its having left is %v", name, outcome.Err, sent)
			}
		}
		if len(v.outcomes) != 4 {
			t.Errorf("%s: %d calls have ended", name, len(v.outcomes))
		}
	}
}

func TestAClockThatIsOffSignsNothingForRelays(t *testing.T) {
	for off, sent := range map[time.Duration]bool{-time.Hour: false, 500 * time.Millisecond: true, time.Hour: false} {
		s := newStage(t, 5, Config{Relayed: true})
		s.SetClock(protocol.StampOf(s.now.Add(off)), s.now)
		s.Hear(0, s.head(), s.now)
		if err := s.Admit(new(Chain), []protocol.UnsignedCall{{Key: trader}}, s.now); (err == nil) != sent || !sent && !errors.Is(err, ErrNotSent) {
			t.Errorf("off by %v, it got %v", off, err)
		}
		s.now = s.now.Add(time.Second)
		if _ = s.Admit(new(Chain), nil, s.now); s.links[0].mustProbe == sent {
			t.Errorf("off by %v, its asking for the time again is %v", off, !sent)
		}
	}
}

func TestBundlesFitTheirLimits(t *testing.T) {
	for payload, want := range map[int]int{0: protocol.MaxBundleCalls, 4096: 62} {
		calls := make([]protocol.UnsignedCall, 1100)
		for i := range calls {
			calls[i] = protocol.UnsignedCall{Key: protocol.KeyFromSeed([32]byte{byte(i)}), Payload: make([]byte, payload)}
		}
		_, err := protocol.PackBundle(protocol.Hash{}, calls[:Fit(calls)])
		if _, over := protocol.PackBundle(protocol.Hash{}, calls[:Fit(calls)+1]); err != nil || over == nil || Fit(calls) != want {
			t.Errorf("%d calls of %d bytes fit (%v), and one more gets %v", Fit(calls), payload, err, over)
		}
	}
}

func TestACancelOutlivesAHiccupWhateverItsStreamsLifetime(t *testing.T) {
	v := newVenue(t, 5, near)
	v.chain.Lifetime = time.Millisecond
	life := func(b protocol.Bundle) time.Duration { return (b.Header().Expiry() - v.Clock(v.now)).Duration() }
	if order, cancel := life(v.place(1)), life(v.sign(v.link(Bundle{Calls: v.order(1), Alone: true}))); order > 2*near || cancel < advice.LeastCancelLife {
		t.Errorf("an order lives %v, and a cancel %v", order, cancel)
	}
}

// Operators hold all that follows a dead bundle until their horizon has passed it, and have little room for that.
func TestOnlyOneBundleFollowsADeadOneUntilEitherIsDecided(t *testing.T) {
	v := newVenue(t, 5, near)
	v.advising, v.judge = true, shedAll
	v.run(step, 1)
	v.judge, v.silent = shedAll, v.up
	v.run(DefaultLifetime+v.delay+protocol.Heartbeat+2*near, 0)
	v.judge, v.advising = nil, false
	const steps = 20
	if v.run(steps*step, 1); v.notSent != steps-1 {
		t.Errorf("it signed %d bundles behind a dead one", steps-v.notSent)
	}
	v.silent = set{}
	v.run(2*time.Second, 1)
	v.notSent = 0
	if v.run(time.Second, 1); v.notSent > 0 {
		t.Errorf("%d calls are still held back", v.notSent)
	}
}
