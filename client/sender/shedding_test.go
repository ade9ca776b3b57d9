package sender

import (
	"testing"
	"time"

	"tidewater/protocol"
)

// deadlines is a Transport with other doors. It keeps the last deadline of each node.
type deadlines struct {
	nowhere
	set map[int]time.Time
}

func (deadlines) HasOtherDoor(int) bool           { return true }
func (d deadlines) Expect(node int, at time.Time) { d.set[node] = at }

func TestOnlyABusyClientLeavesASilentDoorAtOnceAndNotOneThatSheds(t *testing.T) {
	for _, c := range []struct {
		gap, least, most time.Duration
		advising         bool
	}{{step, moveAfter, time.Second, false}, {step, deadAfter, 2 * deadAfter, true}, {time.Second, deadAfter, 2 * deadAfter, false}, {time.Second, 2 * deadAfter, time.Minute, true}} {
		v, transport := newVenue(t, 5, near), deadlines{set: map[int]time.Time{}}
		v.advising, v.transport = c.advising, transport
		for range 40 {
			v.place(1)
			v.run(c.gap, 0)
		}
		v.links[4].probe(v.now)
		if patience := transport.set[4].Sub(v.now); patience < c.least || patience > c.most {
			t.Errorf("%+v: it waits %v", c, patience)
		}
	}
}

func shedAll(int, protocol.Bundle) (protocol.Code, bool) { return protocol.CodeBusy, false }

func TestTrapACrowdsRefusedCallsCostOnlyTheirProofs(t *testing.T) {
	v := newVenue(t, 21, near)
	v.advising, v.judge = true, shedAll
	v.run(time.Second, 0)
	for range 3 {
		v.place(1)
		v.run(time.Second/2, 0)
	}
	v.run(3*time.Second, 0)
	if _, never := v.tally(); never != 1 || v.notSent != 2 || len(v.copies[0]) != 3 || v.asked > 3*v.Vouchers() {
		t.Errorf("%d calls ended as never, after %d copies and %d questions", never, len(v.copies[0]), v.asked)
	}
}

func TestABusyChainThatIsRefusedStopsAndIsMendedFromItsHole(t *testing.T) {
	v := newVenue(t, 5, near)
	v.advising = true
	v.run(time.Second, 1)
	sent := len(v.copies[0])
	v.judge = shedAll
	if v.run(time.Second/2, 1); v.notSent < 40 || len(v.copies[0])-sent > 25 {
		t.Errorf("in 50 steps of refusals it held back %d calls, and wrote %d bundles", v.notSent, len(v.copies[0])-sent)
	}
	v.judge = nil
	v.run(2*time.Second, 1)
	held := v.notSent
	v.run(time.Second, 1)
	v.run(time.Second, 0)
	if ordered, never := v.tally(); never > 0 || ordered+held != int(v.nonce) {
		t.Errorf("of %d calls, %d are ordered, %d never and %d not sent", v.nonce, ordered, never, v.notSent)
	}
}

func TestTrapALongerWaitOrAStallIsNoOverload(t *testing.T) {
	for _, longer := range []time.Duration{800 * time.Millisecond, 1700 * time.Millisecond} {
		v := newVenue(t, 5, near)
		v.run(2*time.Second, 5)
		v.delay += longer
		v.run(5*time.Second, 20)
		v.run(3*time.Second, 0)
		if ordered, never := v.tally(); ordered != int(v.nonce) {
			t.Errorf("%v longer: of %d calls, %d are ordered, %d never and %d not sent", longer, v.nonce, ordered, never, v.notSent)
		}
	}
}

func TestTrapAFewSlowOperatorsAndALittleSheddingPinNoWindow(t *testing.T) {
	v := newVenue(t, 5, near)
	v.run(2*time.Second, 5)
	v.advising, v.delay = true, v.delay+400*time.Millisecond
	v.judge = func(node int, _ protocol.Bundle) (protocol.Code, bool) {
		if node < v.Vouchers() {
			return protocol.CodeBusy, true
		}
		return 0, true
	}
	if v.run(4*time.Second, 50); v.notSent > 0 {
		t.Errorf("it held back %d calls of %d", v.notSent, v.nonce)
	}
}

func TestLateProofsAreAskedForEverMoreSlowlyInAnOverload(t *testing.T) {
	v := newVenue(t, 5, near)
	v.advising, v.judge = true, shedAll
	v.run(time.Second, 0)
	v.place(1)
	for range 10 * time.Second / step {
		v.frozen = v.began // no node can sign a statement, and yet the client has seen the expiry pass
		v.view.time = protocol.StampOf(v.now)
		v.run(step, 0)
	}
	if v.asked == 0 || v.asked > 2+3+5 {
		t.Errorf("it asked %d times", v.asked)
	}
}

// In an overload the horizon trails by seconds, and a crowd's statements wait for the slow heartbeat.
func TestAnOverloadedNetworkGetsTimeToSignBeforeMoreNodesAreAsked(t *testing.T) {
	v := newVenue(t, 5, near)
	v.advising, v.judge = true, shedAll
	v.run(time.Second, 0)
	v.place(1)
	for range (DefaultLifetime + 3500*time.Millisecond) / step {
		v.frozen, v.view.time = v.began, protocol.StampOf(v.now)
		v.run(step, 0)
	}
	if v.asked != v.Vouchers() {
		t.Errorf("it asked %d times", v.asked)
	}
}

func TestTrapAGatewaysLoneRefusedBundleIsSentAgainOnlyIfItsChainIsWanted(t *testing.T) {
	v := newVenue(t, 5, near)
	v.advising = true
	v.run(time.Second, 1)
	v.run(near, 0)
	v.judge = shedAll
	sent := len(v.copies[0])
	v.place(1)
	if v.run(time.Second, 0); len(v.copies[0]) != sent+1 {
		t.Errorf("it wrote %d copies", len(v.copies[0])-sent)
	}
	v.judge = nil
	v.place(1)
	v.run(time.Second, 0)
	if ordered, _ := v.tally(); ordered != sent+1 {
		t.Errorf("%d calls of %d are ordered", ordered, sent+1)
	}
}

func TestTheEndOfAnOverloadBringsNoStormOfWatches(t *testing.T) {
	const calls = 20
	v := newVenue(t, 5, near)
	v.advising, v.judge, v.config.IgnoreAdvice = true, shedAll, true
	v.run(time.Second, 0)
	for range calls {
		v.place(1)
	}
	for passed := time.Duration(0); passed < 9*time.Second; passed += step {
		v.advising = passed < 3*time.Second
		v.frozen, v.view.time = v.began, protocol.StampOf(v.now)
		v.run(step, 0)
	}
	// The oldest goes on asking all, for the rest.
	if v.asked < calls*v.Vouchers() || v.asked > calls*(v.Vouchers()+1)+6*len(v.links) {
		t.Errorf("it asked %d times", v.asked)
	}
}

func TestAStreamGoesOnWhileItMovesToOtherDoorsAndNotOnceTheyHaveFailed(t *testing.T) {
	v := newVenue(t, 5, near)
	v.transport = deadlines{set: map[int]time.Time{}}
	for _, sent := range []bool{true, false} {
		if v.cutOff(); v.place(1) != nil != sent {
			t.Errorf("its sending should be %v", sent)
		}
	}
}
