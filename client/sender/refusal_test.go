package sender

import (
	"testing"
	"time"

	"tidewater/protocol"
)

func (s *stage) refuse(call Call, code protocol.Code, nodes ...int) {
	for _, node := range nodes {
		s.Hear(node, &protocol.Refusals{Items: []protocol.Refusal{{ID: call.IDs[0], Code: code}}}, s.now)
	}
}

// stall lets time go by, in which the nodes read all and say nothing.
func (s *stage) stall(d time.Duration) {
	for end := s.now.Add(d); s.now.Before(end); s.now = s.now.Add(SweepEvery) {
		s.Sweep(s.now)
		for node := range s.links {
			s.read(node)
		}
	}
}

// The others would never get it, and it would be ordered behind later calls.
func TestACallThatReachesTheFirstNodeToRecoverWaitsForTheOthers(t *testing.T) {
	s := newStage(t, 5, Config{EndOnRefusal: true})
	s.stall(time.Second)
	calls := s.calls(2, 1)
	s.start(calls[0])
	s.stall(SweepEvery)
	s.refuse(calls[0], protocol.CodeBehind, 0, 1, 2, 3, 4)
	s.start(calls[1])
	s.stall(refusalGrace - 2*SweepEvery)
	s.Hear(0, s.head(), s.now)
	s.stall(protocol.Heartbeat)
	s.pass(2 * SweepEvery)
	if s.Pending() != 1 || s.copied != 10 {
		t.Errorf("%d calls are open, after %d copies", s.Pending(), s.copied)
	}
}

func TestACallThatEndsAsRefusedIsReleasedAtASilentNodeToo(t *testing.T) {
	s := newStage(t, 5, Config{EndOnRefusal: true})
	calls := s.calls(2, 1)
	s.start(calls...)
	s.pass(SweepEvery)
	s.refuse(calls[0], protocol.CodeBusy, 0, 1, 2, 3)
	s.pass(2 * refusalGrace)
	if s.Pending() != 1 || s.released.count() != 5 {
		t.Errorf("%d calls are open, and %d nodes got a Release", s.Pending(), s.released.count())
	}
}

func TestNodesThatWereSentNothingWhileBehindAreNotReached(t *testing.T) {
	s := newStage(t, 5, Config{EndOnRefusal: true})
	s.stall(time.Second)
	calls := s.calls(2, 1)
	s.start(calls[0])
	s.stall(SweepEvery)
	s.refuse(calls[0], protocol.CodeBehind, 1, 2, 3, 4)
	s.start(calls[1])
	s.stall(SweepEvery)
	entry := protocol.Entry{ID: calls[1].IDs[0], Time: protocol.StampOf(s.now)}
	s.Hear(0, &protocol.Receipts{Proven: protocol.Proven{Entries: []protocol.Entry{entry}}}, s.now)
	if outcome := s.Ended().outcomes[0]; !outcome.ReachedTooFew {
		t.Errorf("a call that one node got ended as %+v", outcome)
	}
}

func TestACallThatMoreThanFNodesHeldBackIsMarked(t *testing.T) {
	for delayers, marked := range []bool{false, false, true} {
		s := newStage(t, 5, Config{EndOnRefusal: true})
		call := s.calls(1, 1)[0]
		s.start(call)
		s.pass(SweepEvery)
		for node := range delayers {
			s.Hear(node, &protocol.Held{IDs: call.IDs}, s.now)
		}
		entry := protocol.Entry{ID: call.IDs[0], Time: protocol.StampOf(s.now)}
		s.Hear(0, &protocol.Receipts{Proven: protocol.Proven{Entries: []protocol.Entry{entry}}}, s.now)
		if outcome := s.Ended().outcomes[0]; outcome.ReachedTooFew != marked {
			t.Errorf("a call that %d nodes held back ended as %+v", delayers, outcome)
		}
	}
}

func TestAReplayThatAnOverloadKeepsRefusingEndsUnlessANodeWithTheLostCopyIsGone(t *testing.T) {
	for nodes, open := range map[int]int{5: 0, 4: 1} {
		s := newStage(t, 5, Config{EndOnRefusal: true})
		call := s.calls(1, 1)[0]
		s.start(call)
		s.pass(SweepEvery)
		s.cutOff()
		s.connect()
		for range 4 * time.Second / SweepEvery {
			s.pass(SweepEvery)
			for node := range nodes {
				s.refuse(call, protocol.CodeBusy, node)
			}
		}
		if s.Pending() != open {
			t.Errorf("with %d nodes refusing, %d calls are open", nodes, s.Pending())
		}
		s.start(s.calls(1, 1)...)
		if s.Ended(); s.Pending() != 1 {
			t.Errorf("with %d nodes refusing, a new call leaves %d open", nodes, s.Pending())
		}
	}
}
