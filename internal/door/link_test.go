package door_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"tidewater/internal/door"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
)

// farDoor is a door with a stopwatch of its own, at the end of a link whose delays may change.
type farDoor struct {
	*rig
	door           *door.Door
	line           *desk.Line
	lost, up, down time.Duration
	onTheWay       func() // if set, happens while each batch travels
}

func newFarDoor(t *testing.T) *farDoor {
	f := &farDoor{rig: newRig(t, nil), up: millisecond, down: millisecond}
	config := f.config
	config.Now = f.stopwatch
	f.door = door.New(config)
	f.line = f.desk.Attach(f.door.Join(f))
	return f
}

func (f *farDoor) stopwatch() time.Duration { return f.now + time.Hour - f.lost }

func (f *farDoor) Hand(batch *deskapi.Batch) {
	if f.now += f.up; f.onTheWay != nil {
		f.onTheWay()
	}
	f.line.SetDelay((f.up + f.down) / 2)
	f.line.Hand(batch)
}

func (f *farDoor) idle(span time.Duration) {
	for end := f.now + span; f.now < end; f.now += 4 * millisecond {
		f.door.Pulse()
		f.take()
	}
}

// stampError returns how much later than its reading a frame is stamped.
func (f *farDoor) stampError() time.Duration {
	read := f.clock()
	f.dialAt(f.door, 1, true).Read((&protocol.Submit{Txs: []protocol.Tx{f.Sign(1, 8)}}).AppendFrame(nil), f.stopwatch())
	batch, _ := f.door.Next()
	f.door.Finish(batch)
	f.idle(deskapi.MaxTrail)
	return (f.listed[0].stamp - read).Duration()
}

func TestStampsAreTrueSoonAfterADoorsStopwatchOrRouteChanges(t *testing.T) {
	for name, change := range map[string]func(*farDoor){
		"the door was suspended":   func(f *farDoor) { f.lost, f.now = time.Second/2, f.now+time.Second/2 },
		"it was suspended briefly": func(f *farDoor) { f.lost, f.now = 3*millisecond, f.now+3*millisecond },
		"the core was suspended":   func(f *farDoor) { f.lost = -time.Second / 2 },
		"the route is longer":      func(f *farDoor) { f.up, f.down = 40*millisecond, 40*millisecond },
		"one way is congested":     func(f *farDoor) { f.up = 60 * millisecond },
	} {
		f := newFarDoor(t)
		f.idle(2 * time.Second)
		change(f)
		f.idle(1500 * millisecond)
		if off := f.stampError(); off.Abs() > millisecond/2 {
			t.Errorf("after %s, a stamp is %v off", name, off)
		}
	}
}

// A link uses a large frame's room again once the door says that it is spent.
func TestARefusalThatIsHeldKeepsNoBorrowedBytes(t *testing.T) {
	r := newRig(t, nil)
	r.door = door.New(r.config)
	var side deskapi.Door
	door.Beside(r.door, func(d deskapi.Door) *desk.Line { side = d; return r.desk.Attach(d) })
	w, ids := r.dial(1), r.madeUp(1, 3)
	var room []byte
	for _, id := range ids {
		room = (&protocol.Refusals{Items: []protocol.Refusal{{ID: id, Code: protocol.CodeBusy}}}).AppendFrame(room[:0])
		side.Deliver(&deskapi.Delivery{Frames: [][]byte{room}, Sends: []deskapi.Send{{Stream: 1, Certificate: deskapi.NoFrame}}})
		r.run()
	}
	r.wait(time.Second)
	if !slices.EqualFunc(heard[*protocol.Refusals](w), ids, func(f *protocol.Refusals, id protocol.ID) bool { return f.Items[0].ID == id }) {
		t.Error("the refusals are not those that were delivered")
	}
}

func TestADoorThatIsCutOffTakesNoStreamAndAnswersNoProbeThoughItSharesItsURL(t *testing.T) {
	r := newRig(t, nil)
	r.desk.SetDoors([]string{"http://a", "http://a"})
	w := r.dial(1)
	r.now += protocol.Heartbeat
	w.say(&protocol.Watch{})
	if r.run(); len(w.heard) > 0 {
		t.Errorf("a probe got %v", w.heard)
	}
	answer := httptest.NewRecorder()
	impatient, leave := context.WithCancel(t.Context())
	leave()
	r.door.Routes().ServeHTTP(answer, httptest.NewRequestWithContext(impatient, http.MethodGet, protocol.StreamPath, nil))
	if answer.Code != http.StatusServiceUnavailable {
		t.Errorf("a new stream got status %d", answer.Code)
	}
	if r.wait(time.Second); len(heard[*protocol.Head](w)) != 1 || len(heard[*protocol.Doors](w)) > 0 {
		t.Errorf("once the desk spoke again, it heard %v", w.heard)
	}
}

func TestADoorThatItsCoreDoesNotHearAnswersNoProbe(t *testing.T) {
	r := newRig(t, nil)
	side := r.door.Join(&slowLink{rig: r, line: r.desk.Attach(door.New(r.config).Join(nil))})
	tell := func(unheard time.Duration) {
		side.Deliver(&deskapi.Delivery{State: &deskapi.State{Head: protocol.Head{Ready: true}, Doors: []string{"http://a", "http://a"}, Unheard: unheard}})
	}
	tell(0)
	w := r.dial(1)
	for _, unheard := range []time.Duration{deskapi.MaxTrail, protocol.Heartbeat} {
		tell(unheard)
		w.say(&protocol.Watch{})
		if r.run(); len(w.heard) != 1 {
			t.Errorf("unheard for %v, it has answered %d probes", unheard, len(w.heard))
		}
	}
}

func TestWhatADoorReadInTimeIsListedOrRefusedAtOnce(t *testing.T) {
	for name, test := range map[string]struct {
		life, heldUp time.Duration
		listed       bool
		refused      int
	}{
		"the lane has waited":    {life: 30 * millisecond, heldUp: deskapi.MaxTrail - 10*millisecond, listed: true},
		"it has waited longer":   {life: 30 * millisecond, heldUp: 3 * deskapi.MaxTrail, listed: true},
		"the lane has passed it": {life: 30 * millisecond, heldUp: 2 * deskapi.MaxHold, refused: 1},
		"it was read too late":   {life: -30 * millisecond, heldUp: 3 * deskapi.MaxTrail},
	} {
		f := newFarDoor(t)
		f.idle(time.Second)
		w, tx := f.dialAt(f.door, 1, true), f.SignUntil(1, 8, f.clock()+protocol.SpanOf(test.life))
		w.Read((&protocol.Submit{Txs: []protocol.Tx{tx}}).AppendFrame(nil), f.stopwatch())
		batch, _ := f.door.Next()
		f.onTheWay = func() { f.passes(test.heldUp) }
		f.door.Finish(batch)
		f.onTheWay = nil
		f.idle(deskapi.MaxTrail)
		f.door.Flush()
		listed := slices.Contains(f.admitted(), true) && f.listed[0].stamp <= f.ID(tx).Expiry()
		if refused := w.refused(protocol.CodeBusy) + w.refused(protocol.CodeBehind); listed != test.listed || refused != test.refused {
			t.Errorf("%s: listed in time is %v, with %d refusals", name, listed, refused)
		}
	}
}
