package door_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"tidewater/internal/door"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
)

// expectTold fails unless these are the tallies, Heads and refusals heard since the last call.
func (w *wire) expectTold(want ...string) {
	w.Helper()
	var told []string
	for _, frame := range w.heard {
		switch frame := frame.(type) {
		case *protocol.Tally:
			told = append(told, fmt.Sprint(frame.Submits))
		case *protocol.Late:
			told = append(told, fmt.Sprint(len(frame.IDs), " late"))
		case *protocol.Head:
			told = append(told, "head")
		case *protocol.Refusals:
			told = append(told, frame.Items[0].Code.String())
		}
	}
	w.heard = nil
	if !slices.Equal(told, want) {
		w.Fatalf("the client heard %q, and not %q", told, want)
	}
}

func (w *wire) probe() { w.say(&protocol.Watch{}) }

// lanePasses has the lane take all that the door has read.
func (r *rig) lanePasses() {
	r.run()
	r.take()
	r.take()
	r.run()
}

func TestOnlyAQuietStreamGetsTallies(t *testing.T) {
	for quiet, want := range map[bool][]string{true: {"0", "head", "1", "head"}, false: {"head", "head"}} {
		r := newRig(t, nil)
		w := &wire{rig: r}
		w.Stream = r.door.Open(w, netip.IPv6Loopback(), 0, quiet)
		w.submit(r.Sign(1, 8))
		w.probe()
		r.lanePasses()
		w.expectTold(want...)
	}
}

func TestATallyComesWithTheNextHeadAndCountsOnlySubmissions(t *testing.T) {
	r := newRig(t, nil)
	w, other := r.dial(1), r.dial(2)
	w.submit(r.Sign(1, 8), r.Sign(2, 8))
	w.say(&protocol.Watch{IDs: []protocol.ID{r.ID(r.Sign(1, 8))}})
	other.submit(r.Sign(3, 8))
	w.submit()
	w.submit(r.Sign(4, 8))
	r.lanePasses()
	w.expectTold()
	w.probe()
	w.probe()
	r.run()
	w.expectTold("3", "head", "head")
}

func TestEachProbeGetsItsTallyThoughLaterFramesAreUndecided(t *testing.T) {
	r := newRig(t, nil)
	w := r.dial(1)
	for nonce := range uint64(4) {
		w.submit(r.Sign(nonce, 8))
		w.probe()
		r.run()
		r.take()
		r.run()
	}
	r.lanePasses()
	w.expectTold("head", "1", "head", "2", "head", "3", "4", "head")
}

func TestALightCallAndItsProbeCostOneWrite(t *testing.T) {
	r := newRig(t, nil)
	w := r.dial(1)
	w.submit(r.Sign(1, 8))
	w.probe()
	r.lanePasses()
	if w.expectTold("1", "head"); w.writes != 1 {
		t.Errorf("the door wrote %d times", w.writes)
	}
}

// A client that waits 100 ms for a Head stops relying on the door.
func TestAProbesHeadDoesNotWaitLongForItsTally(t *testing.T) {
	r := newRig(t, nil)
	w := r.dial(1)
	w.submit(r.Sign(1, 8))
	w.probe()
	r.run()
	w.expectTold()
	r.now += door.TickInterval
	r.run()
	w.expectTold("head")
	r.lanePasses()
	w.expectTold("1")
}

func TestABusyStreamThatHasHadToAskGetsTalliesAtEachTick(t *testing.T) {
	r := newRig(t, nil)
	r.seal()
	w, nonce := r.dial(1), uint64(0)
	trade := func(frames int, gap time.Duration) {
		for range frames {
			nonce++
			r.now += gap
			w.submit(r.Sign(nonce, 8))
			r.lanePasses()
		}
	}
	tick := r.Genesis.Params.Tick.Duration()
	trade(10, tick)
	w.expectTold()
	w.probe()
	r.run()
	w.expectTold("10", "head")
	trade(2, tick)
	w.expectTold("11", "12")
	trade(4, tick/2)
	w.expectTold("14", "16")
}

func TestATallyFollowsTheLanesRefusal(t *testing.T) {
	r := newRig(t, nil)
	w, tx := r.dial(1), r.Sign(1, 8)
	w.submit(tx)
	w.probe()
	r.run()
	r.take()
	w.submit(r.SignUntil(2, 8, r.clock()+60*60*protocol.Second)) // which the desk decides alone
	r.run()
	w.expectTold("expiry_too_far")
	r.drafted[0].Client.Refuse([]protocol.Refusal{{ID: r.ID(tx), Code: protocol.CodeBusy}})
	r.lanePasses()
	w.expectTold("busy", "2", "head")
}

func TestATallyFollowsTheRefusalsThatWaitForAHeartbeat(t *testing.T) {
	r := newRig(t, nil)
	w := r.dial(1)
	r.behind = "it is starting"
	w.submit(r.Sign(1, 8))
	w.submit(r.Sign(2, 8))
	r.lanePasses()
	w.expectTold("behind")
	w.probe()
	r.run()
	w.expectTold("behind", "2", "head")
}

// The Head that says so brings a Tally with it.
func TestATallyFollowsWaitingRefusalsThoughTheNodeHasFallenBehind(t *testing.T) {
	r := newRig(t, nil)
	w := r.dial(1)
	r.behind = "it was paused"
	w.submit(r.Sign(1, 8))
	w.submit(r.Sign(2, 8))
	r.lanePasses()
	w.expectTold("behind")
	r.wait(protocol.Heartbeat)
	w.expectTold("behind", "2", "head")
}

func TestAProbeGetsItsTallyThoughTheDoorRefusesTheLastFrame(t *testing.T) {
	r := newRig(t, nil)
	w, foreign := r.dial(1), flipped(r.Sign(2, 8), 2)
	w.submit(r.Sign(1, 8))
	w.submit(foreign)
	w.probe()
	r.lanePasses()
	w.expectTold("wrong_network", "2", "head")
	w.submit(foreign)
	w.probe()
	r.run()
	w.expectTold("wrong_network", "3", "head")
}

// What follows a forgery is dropped without a refusal.
func TestNoTallyCoversAFrameWithAForgery(t *testing.T) {
	r := newRig(t, func(_ *door.Config, c *desk.Config) { c.Backend = laneless{c.Backend.(*rig)} })
	w := r.dial(1)
	w.submit(r.Sign(1, 8), flipped(r.Sign(2, 8), -1))
	w.submit(r.Sign(3, 8))
	w.probe()
	r.run()
	w.expectTold("head", "bad_signature")
}

func TestATallyFollowsTheNamesOfWhatCameAfterItsExpiry(t *testing.T) {
	for options, want := range map[deskapi.Flags][]string{deskapi.Never: {"1 late", "1 late", "2", "head"}, 0: {"2", "head"}} {
		r := newRig(t, nil)
		w, past := r.dial(1), r.clock()-20*protocol.Millisecond
		w.SetOptions(options)
		w.submit(r.SignUntil(1, 8, past), r.Sign(2, 8))
		w.send(r.SignBundle(3, 2, past, protocol.ID{}))
		w.probe()
		r.lanePasses()
		w.expectTold(want...)
	}
}

func TestADoorCountsNothingThatItsCoreHasNotHeard(t *testing.T) {
	l := newCutLink(t)
	w := l.dialAt(l.far, 1, true)
	l.upCut = true
	w.submit(l.Sign(1, 8))
	w.probe()
	l.pass(deskapi.MaxHold / 2)
	w.expectTold("head")
	l.upCut = false
	l.pass(4 * door.TickInterval)
	w.expectTold("1")
}

// laneless is a backend like a follower's.
type laneless struct{ *rig }

func (laneless) Draft([]desk.Frame) desk.Draft { return nil }

func TestANodeWithoutALaneCountsAtOnce(t *testing.T) {
	r := newRig(t, func(_ *door.Config, c *desk.Config) { c.Backend = laneless{c.Backend.(*rig)} })
	w := r.dial(1)
	w.submit(r.Sign(1, 8))
	w.probe()
	r.run()
	w.expectTold("1", "head")
}

// earlierCore is a desk of release 0.6.0, as its door hears it.
type earlierCore struct{ deskapi.Door }

func (c earlierCore) Deliver(d *deskapi.Delivery) {
	d.Undecided = 0
	c.Door.Deliver(d)
}

func TestADoorPromisesNoTallyIfItsCoreKeepsNone(t *testing.T) {
	r := newRig(t, nil)
	door.Beside(r.door, func(d deskapi.Door) *desk.Line { return r.desk.Attach(earlierCore{d}) })
	w := &wire{rig: r}
	w.Stream = r.door.Open(w, netip.IPv6Loopback(), 0, true)
	w.submit(r.Sign(1, 8))
	w.probe()
	r.lanePasses()
	w.expectTold("head", "head")
}

func TestATallyFollowsARefusalThatIsYetToBeTold(t *testing.T) {
	r := newRig(t, func(_ *door.Config, c *desk.Config) { c.Aside = func(func()) {} })
	w, tx := r.dial(1), r.Sign(1, 8)
	w.submit(tx)
	r.run()
	r.take()
	r.drafted[0].Client.Refuse([]protocol.Refusal{{ID: r.ID(tx), Code: protocol.CodeBusy}})
	r.take()
	r.run()
	w.expectTold()
	w.submit(r.SignUntil(2, 8, r.clock()+60*60*protocol.Second)) // which the desk decides alone
	w.probe()
	r.run()
	w.expectTold("expiry_too_far", "busy", "2", "head")
}
