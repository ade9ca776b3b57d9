package sender

import (
	"testing"
	"time"

	"tidewater/protocol"
)

// keepRefusing has some nodes refuse each copy of a call as busy.
func (s *stage) keepRefusing(call Call, d time.Duration, nodes ...int) {
	for range d / SweepEvery {
		s.pass(SweepEvery)
		s.refuse(call, protocol.CodeBusy, nodes...)
	}
}

func TestOnlyAfterAnOutageDoesACallKeepItsTurnForOneSilentNode(t *testing.T) {
	for name, c := range map[string]struct {
		before func(*stage)
		keeps  bool
	}{
		"a restart of all": {func(s *stage) { s.cutOff(); s.connect() }, true},
		"two were behind": {func(s *stage) {
			s.Hear(0, &protocol.Head{Clock: s.head().Clock}, s.now)
			s.Hear(1, &protocol.Head{Clock: s.head().Clock}, s.now)
		}, true},
		"an old restart":     {func(s *stage) { s.cutOff(); s.connect(); s.pass(aftermath) }, false},
		"the client's start": {func(*stage) {}, false},
		"a liar hangs up":    {func(s *stage) { s.Down(4, Broken, s.now); s.Up(4, Greeting{Head: *s.head(), Heard: s.now}, s.now) }, false},
	} {
		s := newStage(t, 5, Config{})
		c.before(s)
		s.pass(time.Second)
		call := s.calls(1, 1)[0]
		s.start(call)
		s.keepRefusing(call, 5*time.Second, 0, 1, 2, 3)
		if released := s.released.count(); (released == 0) != c.keeps || (s.copied > 5) != c.keeps {
			t.Errorf("after %s, it had %d copies and %d Releases", name, s.copied, released)
		}
	}
}

func TestAReplayKeepsItsTurnWhileOneCopyMayBeListed(t *testing.T) {
	for name, then := range map[string]func(*stage, Call){
		"the last is unanswered": func(s *stage, call Call) { s.keepRefusing(call, 5*time.Second, 0, 1, 2, 3) },
		"an earlier one waits": func(s *stage, call Call) {
			s.Hear(4, &protocol.Held{IDs: call.IDs}, s.now)
			s.keepRefusing(call, 5*time.Second, 0, 1, 2, 3, 4)
		},
	} {
		s := newStage(t, 5, Config{EndOnRefusal: true})
		call := s.calls(1, 1)[0]
		s.start(call)
		s.pass(SweepEvery)
		s.cutOff()
		s.connect()
		s.keepRefusing(call, refusalGrace*3/2, 0, 1, 2, 3, 4)
		if then(s, call); s.Pending() == 0 {
			t.Errorf("it is given up though %s", name)
		}
	}
}

func TestAfterAnOutageACallKeepsItsTurnForANodeThatHeldACopy(t *testing.T) {
	s := newStage(t, 5, Config{EndOnRefusal: true})
	s.cutOff()
	s.connect()
	call := s.calls(1, 1)[0]
	s.start(call)
	s.pass(SweepEvery)
	s.Hear(4, &protocol.Held{IDs: call.IDs}, s.now)
	if s.refuse(call, protocol.CodeBusy, 0, 1, 2, 3, 4); s.Pending() == 0 {
		t.Error("it is given up")
	}
}
