package sender

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"tidewater/internal/knownbug"
	"tidewater/protocol"
)

// say has every node send a Head whose clock is so far ahead of the stage's.
func (s *stage) say(ahead time.Duration) {
	for node := range s.links {
		s.Hear(node, &protocol.Head{Ready: true, Clock: protocol.StampOf(s.now.Add(ahead))}, s.now)
		s.Spoke(node, s.now)
	}
}

func (s *stage) wantClock(ahead time.Duration) {
	s.t.Helper()
	if got := (s.Clock(s.now) - protocol.StampOf(s.now)).Duration(); (got - ahead).Abs() > 20*time.Millisecond {
		s.t.Fatalf("the clock is %v ahead, want %v", got, ahead)
	}
}

func TestHeadsThatWaitedOutPausesLeaveTheClockRight(t *testing.T) {
	s := newStage(t, 5, Config{})
	for _, pause := range []time.Duration{900 * time.Millisecond, 20 * time.Second, 6 * time.Second, 6 * time.Second, time.Hour} {
		s.now = s.now.Add(pause)
		s.say(-pause)
		s.Sweep(s.now)
		s.say(protocol.Heartbeat - pause)
		s.wantClock(0)
	}
}

func TestAnIdleClientLearnsThatTheClocksWereSetBack(t *testing.T) {
	s := newStage(t, 5, Config{})
	s.say(-30 * time.Second)
	s.wantClock(0)
	for range clockDoubt / SweepEvery {
		if s.now = s.now.Add(SweepEvery); !s.Sweep(s.now) {
			t.Fatal("it stopped sweeping")
		}
	}
	if s.links[0].probed.IsZero() {
		t.Fatal("it did not ask again")
	}
	s.say(-30 * time.Second)
	if s.wantClock(-30 * time.Second); s.Sweep(s.now) {
		t.Error("it goes on sweeping")
	}
}

func TestAWrongClockSignsNothingInAnOutage(t *testing.T) {
	s := &stage{t: t, now: time.Now()}
	s.Sender = New(Config{Genesis: committee(t, 5), Nodes: 5}, nowhere{}, s.now)
	for node := range 3 {
		s.Up(node, Greeting{Head: protocol.Head{Clock: protocol.StampOf(s.now.Add(-50 * time.Second))}, Heard: s.now}, s.now)
	}
	if err := s.AdmitUrgent(new(Chain), nil, s.now); !errors.Is(err, ErrNotSent) {
		t.Errorf("got %v", err)
	}
}

func TestARelayOnlyChoosesBetweenThisMachinesClocks(t *testing.T) {
	for name, story := range map[string]struct {
		says, want time.Duration
		admitted   bool
	}{
		"the wall clock was set": {0, 0, true},
		"the machine slept":      {time.Hour, time.Hour, true},
		"the relay lies":         {time.Minute, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, 5, Config{Relayed: true})
			s.now = s.now.Add(time.Second)
			if s.Jumped(time.Hour, s.now); s.AdmitUrgent(new(Chain), nil, s.now) == nil {
				t.Error("it signs by a clock that nobody has confirmed")
			}
			s.say(story.says)
			s.wantClock(story.want)
			if err := s.AdmitUrgent(new(Chain), nil, s.now); (err == nil) != story.admitted {
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestOneRelaysClockNeitherStopsCallsNorMovesTheAgreedTime(t *testing.T) {
	for liars := 1; liars < 5; liars++ {
		s := newStage(t, 5, Config{Relayed: true})
		now := protocol.StampOf(s.now)
		for node := range s.links {
			head := &protocol.Head{Ready: true, Time: now, Clock: now}
			if node < liars {
				head.Time, head.Clock = now+20*protocol.Second, now+20*protocol.Second
			}
			s.Hear(node, head, s.now)
		}
		if err := s.AdmitUrgent(new(Chain), nil, s.now); err != nil || s.FeedTime() > now+protocol.Second || !s.Healthy(4, s.now) {
			t.Errorf("with %d liars it says %v, and the agreed time is %v ahead", liars, err, (s.FeedTime() - now).Duration())
		}
	}
}

func TestAClientAsksTheTimeAgainAfterASlowGreeting(t *testing.T) {
	s := newStage(t, 5, Config{})
	s.Down(0, Broken, s.now)
	if s.Up(0, Greeting{Head: *s.head(), Dialled: s.now.Add(-4 * time.Second), Heard: s.now}, s.now); s.links[0].probed.IsZero() {
		t.Error("it sent no probe")
	}
}

func TestAStatementBeforeTheExpiryMakesAClientAskTheTime(t *testing.T) {
	s := newStage(t, 5, Config{})
	ids, _ := s.refuseFirst(1)
	s.now = s.now.Add(time.Second)
	if s.Hear(0, s.statement(0, ids[0]), s.now); s.links[4].probed.IsZero() {
		t.Error("it sent no probe")
	}
}

func TestAReceiptFromTheFutureMakesAClientAskTheTime(t *testing.T) {
	s, frame := newStage(t, 5, Config{}), new(protocol.Receipts)
	s.now = s.now.Add(time.Second)
	frame.Entries = []protocol.Entry{{Time: s.Clock(s.now) + protocol.Second}}
	if s.Hear(0, frame, s.now); s.links[4].probed.IsZero() {
		t.Error("it sent no probe")
	}
}

func TestAfterAJumpAnIdleClientWaitsForItsDials(t *testing.T) {
	s := newStage(t, 5, Config{})
	for node := range s.links {
		s.Down(node, Broken, s.now)
	}
	if later := s.now.Add(3 * time.Second); s.AskTheTime(s.now, s.now) || !s.AskTheTime(later, later) {
		t.Error("it must wait only if its last dials are old")
	}
}

func TestAnIdleClientAsksTheTimeUntilASlowLineIsQuickAgain(t *testing.T) {
	s := newStage(t, 5, Config{})
	idle := func(d time.Duration) {
		for range d / SweepEvery {
			s.now = s.now.Add(SweepEvery)
			s.Sweep(s.now)
		}
	}
	for range 20 {
		idle(protocol.Heartbeat)
		s.say(-3 * time.Second)
	}
	for _, late := range []time.Duration{3 * time.Second, 3 * time.Second, 0} {
		if idle(clockDoubt + late); s.links[0].probed.IsZero() {
			t.Fatal("it did not ask again")
		}
		s.say(-late)
	}
	if s.wantClock(0); s.Sweep(s.now) {
		t.Error("it goes on sweeping")
	}
}

func TestACallOnAVerySlowLineLivesUntilItArrives(t *testing.T) {
	const way = 3 * time.Second
	s := newStage(t, 5, Config{})
	for range 20 {
		s.now = s.now.Add(protocol.Heartbeat)
		s.say(-way)
	}
	var seen error
	if short := protocol.StampOf(s.now.Add(way)) - s.expiry(new(Chain), s.now); short > 0 {
		seen = fmt.Errorf("it expires %v before it arrives", short.Duration())
	}
	knownbug.Always(t, seen)
}

func TestAfterASleepAFreshIDIsNotCalledTooFar(t *testing.T) {
	for slept, open := range map[time.Duration]int{time.Hour: 1, 0: 0} {
		s := newStage(t, 5, Config{})
		s.now = s.now.Add(time.Hour)
		f, err := s.PrepareAwait(s.calls(1, 1)[0].IDs, nil)
		if s.now = s.now.Add(time.Second - time.Hour); err == nil {
			_, err = s.Start(f, s.now)
		}
		s.now = s.now.Add(protocol.Heartbeat)
		s.Sweep(s.now)
		s.say(slept)
		if s.Sweep(s.now.Add(protocol.Heartbeat)); err != nil || s.Pending() != open {
			t.Errorf("after a sleep of %v, %d IDs are awaited: %v", slept, s.Pending(), err)
		}
	}
}

func TestTheMarkOfUrgencyShortensNoLife(t *testing.T) {
	s := newStage(t, 5, Config{})
	for range 16 {
		s.now = s.now.Add(time.Millisecond)
		f, err := s.PrepareBundle(Bundle{Chain: new(Chain), Alone: true, Calls: []protocol.UnsignedCall{{Key: protocol.KeyFromSeed([32]byte{})}}})
		if err != nil || s.Link(f, s.now).UnitExpiry() < s.Clock(s.now.Add(DefaultLifetime)) {
			t.Fatalf("it expires early, or failed with %v", err)
		}
	}
}
