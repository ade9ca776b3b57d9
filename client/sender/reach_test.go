package sender

import (
	"errors"
	"testing"
	"time"

	"tidewater/internal/knownbug"
	"tidewater/protocol"
)

// receipt has node 0 prove a call, and returns the outcomes that this brings at once.
func (s *stage) receipt(call Call) []Outcome {
	frame := new(protocol.Receipts)
	frame.Entries = []protocol.Entry{{ID: call.IDs[0], Time: s.Clock(s.now)}}
	s.Hear(0, frame, s.now)
	return s.Ended().outcomes
}

func TestAnOutageMarksNoCallThatHadReachedAll(t *testing.T) {
	for name, outage := range map[string]func(*stage, Call){
		"the receipt comes long after the expiry": func(s *stage, _ Call) {
			s.cutOff()
			s.now = s.now.Add(stageLifetime + 6*time.Second)
			s.connect()
			s.pass(time.Second)
		},
		"a second copy is refused": func(s *stage, call Call) {
			s.pass(slowRetry + protocol.Heartbeat)
			s.refuse(call, protocol.CodeBehind, 1, 2, 3)
		},
		"a replay is refused": func(s *stage, call Call) {
			s.cutOff()
			s.connect()
			s.pass(SweepEvery)
			s.refuse(call, protocol.CodeBehind, 1, 2, 3)
		},
	} {
		s := newStage(t, 5, Config{})
		call := s.calls(1, 1)[0]
		s.start(call)
		s.pass(SweepEvery)
		outage(s, call)
		if got := s.receipt(call); len(got) != 1 || got[0].Err != nil || got[0].ReachedTooFew {
			t.Errorf("%s: it ended as %+v", name, got)
		}
	}
}

func TestAReceiptWaitsUntilAllButFConfirmOrAreLate(t *testing.T) {
	for _, earlier := range []int{0, 20} { // a light client, and a busy one
		for confirmers, marked := range map[int]bool{2: true, 3: false} {
			s := newStage(t, 5, Config{})
			calls := s.calls(earlier+1, 1)
			s.start(calls[:earlier]...)
			s.pass(SweepEvery)
			s.start(calls[earlier])
			for node := range s.links {
				s.read(node)
			}
			if got := s.receipt(calls[earlier]); len(got) > 0 || !s.links[4].confirming {
				t.Fatalf("before any confirmation, it ended as %+v, or asked for none", got)
			}
			for node := 1; node <= confirmers; node++ {
				s.Hear(node, s.head(), s.now)
			}
			if marked {
				s.Sweep(s.now.Add(moveAfter + SweepEvery))
			}
			if got := s.Ended().outcomes; len(got) != 1 || got[0].ReachedTooFew != marked {
				t.Errorf("with %d more confirmations, it ended as %+v", confirmers, got)
			}
		}
	}
}

func TestACopyThatWasLostInADeadLineDoesNotCount(t *testing.T) {
	s := newStage(t, 5, Config{})
	s.pass(SweepEvery)
	call := s.calls(1, 1)[0]
	s.start(call)
	for node := range s.links {
		if s.read(node); node < 3 {
			s.Hear(node, s.head(), s.now)
		} else {
			s.Down(node, Silent, s.now)
		}
	}
	if got := s.receipt(call); len(got) != 1 || !got[0].ReachedTooFew {
		t.Errorf("it ended as %+v", got)
	}
}

func TestAHeartbeatConfirmsNoUnreadCall(t *testing.T) {
	s := newStage(t, 5, Config{})
	calls := s.calls(20, 1)
	s.start(calls...)
	for node := range s.links {
		if node < 3 {
			s.read(node)
		}
		s.Hear(node, s.head(), s.now)
	}
	var seen error
	if got := s.receipt(calls[19]); len(got) > 0 && !got[0].ReachedTooFew {
		seen = errors.New("two of five operators read nothing, and the receipt has no mark")
	}
	knownbug.Always(t, seen)
}
