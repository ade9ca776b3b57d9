package sender

import (
	"slices"
	"testing"
	"time"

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
			s.probed = set{}
			s.start(calls[earlier])
			s.readAll()
			got := s.receipt(calls[earlier])
			if s.readAll(); len(got) > 0 || s.probed.count() != 5 {
				t.Fatalf("before any confirmation, it ended as %+v, and asked %d nodes for one", got, s.probed.count())
			}
			for node := range confirmers + 1 {
				s.confirm(node)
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
			s.confirm(node)
		} else {
			s.Down(node, Silent, s.now)
		}
	}
	if got := s.receipt(call); len(got) != 1 || !got[0].ReachedTooFew {
		t.Errorf("it ended as %+v", got)
	}
}

// markOf gives a call's receipt, lets meanwhile happen, and returns the mark once the wait for it is over.
func (s *stage) markOf(call Call, meanwhile func()) bool {
	s.t.Helper()
	got := s.receipt(call)
	meanwhile()
	s.Sweep(s.now.Add(moveAfter + SweepEvery))
	got = append(got, s.Ended().outcomes...)
	if len(got) != 1 || got[0].Err != nil || len(s.marking) > 0 {
		s.t.Fatalf("it ended as %+v", got)
	}
	return got[0].ReachedTooFew
}

func TestAHeartbeatConfirmsNoUnreadCall(t *testing.T) {
	for _, advice := range []float32{0, 100} { // nor does an overload excuse a node
		s := newStage(t, 5, Config{})
		calls := s.calls(20, 1)
		s.start(calls...)
		s.readAll()
		s.tallied[0], s.tallied[4] = 19, 19 // node 0 gives the receipt
		for node := range s.links {
			s.confirm(node)
			s.Hear(node, s.head(), s.now)
			s.Hear(node, &protocol.Advice{Rate: advice}, s.now)
			s.Spoke(node, s.now)
		}
		if s.markOf(calls[18], func() {}) || !s.markOf(calls[19], func() {}) {
			t.Errorf("with advice %v, two of five operators read all but the last call, and the marks do not show that", advice)
		}
	}
}

func TestWhatANodeTurnsAwayIsNotReachedThoughItIsCounted(t *testing.T) {
	for _, answer := range []func(protocol.ID) protocol.Frame{
		func(id protocol.ID) protocol.Frame {
			return &protocol.Refusals{Items: []protocol.Refusal{{ID: id, Code: protocol.CodeBusy}}}
		},
		func(id protocol.ID) protocol.Frame { return &protocol.Late{IDs: []protocol.ID{id}} },
	} {
		for _, afterReceipt := range []bool{false, true} {
			s := newStage(t, 5, Config{})
			call := s.calls(1, 1)[0]
			s.start(call)
			s.readAll()
			speak := func() {
				for node := range s.links {
					if node >= 3 {
						s.Hear(node, answer(call.IDs[0]), s.now)
					}
					s.confirm(node)
				}
			}
			if !afterReceipt {
				speak()
				speak = func() {}
			}
			if !s.markOf(call, speak) {
				t.Errorf("two nodes said %+v (after the receipt: %v), and there is no mark", answer(call.IDs[0]), afterReceipt)
			}
		}
	}
}

func TestATallyCountsForItsOwnConnectionOnly(t *testing.T) {
	for confirmed, marked := range map[bool]bool{true: false, false: true} {
		s := newStage(t, 5, Config{})
		calls := s.calls(3, 1)
		s.start(calls...)
		s.readAll()
		s.receipt(calls[2]) // which nobody confirms, so the next waits behind it
		s.receipt(calls[0])
		for node := range s.links {
			if s.tallied[node] = 1; confirmed {
				s.confirm(node)
			}
		}
		s.cutOff()
		s.connect()
		s.pass(time.Second)
		if got := s.Ended().outcomes; len(got) != 2 || got[1].ReachedTooFew != marked {
			t.Errorf("confirmed %v before the lines dropped, they ended as %+v", confirmed, got)
		}
	}
}

func TestACallThatWasNeverWrittenIsMarkedUnlessItIsARepeat(t *testing.T) {
	for _, age := range []protocol.Stamp{0, 20 * protocol.Millisecond} {
		s := newStage(t, 5, Config{})
		call := s.calls(1, 1)[0]
		s.start(call)
		s.read(0)
		s.confirm(0)
		s.Hear(0, &protocol.Receipts{Proven: protocol.Proven{Entries: []protocol.Entry{{ID: call.IDs[0], Time: s.Clock(s.now) - age}}}}, s.now)
		if got := s.Ended().outcomes; len(got) != 1 || got[0].ReachedTooFew != (age == 0) {
			t.Errorf("with a position that is %v old, it ended as %+v", age.Duration(), got)
		}
	}
}

func TestNodesThatSendNoTallyAreMissedWithNoWait(t *testing.T) {
	for old, marked := range []bool{false, false, true} {
		s := newStage(t, 5, Config{})
		for node := range old {
			s.Down(node, Broken, s.now)
			s.Up(node, Greeting{Head: *s.head(), Heard: s.now}, s.now)
		}
		call := s.calls(1, 1)[0]
		s.start(call)
		s.readAll()
		for node := old; node < 5; node++ {
			s.confirm(node)
		}
		if got := s.receipt(call); len(got) != 1 || got[0].ReachedTooFew != marked {
			t.Errorf("with %d nodes of 0.6.0, it ended as %+v", old, got)
		}
	}
}

func TestNodesThatRefuseABundleMissThoseThatWaitBehindIt(t *testing.T) {
	v := newVenue(t, 5, 20*time.Millisecond)
	v.judge = func(node int, b protocol.Bundle) (protocol.Code, bool) {
		if _, follows := b.Header().After(); node < 2 && !follows {
			return protocol.CodeRateLimited, false
		}
		return 0, true
	}
	v.place(1)
	v.place(1)
	v.run(time.Second, 0)
	v.judge = nil
	v.place(1)
	v.place(1)
	v.run(time.Second, 0)
	var marks []bool
	for _, outcome := range v.outcomes {
		marks = append(marks, outcome.ReachedTooFew)
	}
	if !slices.Equal(marks, []bool{true, true, false, false}) {
		t.Errorf("the marks are %v", marks)
	}
}

func TestNodesThatRefuseACancelMissOneThatWaitsBehindIt(t *testing.T) {
	v := newVenue(t, 5, 20*time.Millisecond)
	v.judge = func(node int, b protocol.Bundle) (protocol.Code, bool) {
		if _, follows := b.Header().After(); node < 2 && !follows {
			return protocol.CodeRateLimited, false
		}
		return 0, true
	}
	var last protocol.ID
	for range 3 {
		last = idOf(v.sign(v.link(Bundle{Calls: v.order(1), Alone: true, After: last})))
	}
	v.run(time.Second, 0)
	if len(v.outcomes) != 3 || slices.ContainsFunc(v.outcomes, func(o timedOutcome) bool { return !o.ReachedTooFew }) {
		t.Errorf("they ended as %+v", v.outcomes)
	}
}

func TestACallThatIsSentAgainJustBeforeItsReceiptHoldsNoReceipt(t *testing.T) {
	for confirmers, marked := range map[int]bool{3: true, 4: false} {
		s := newStage(t, 5, Config{})
		calls := s.calls(2, 1)
		s.start(calls...)
		s.readAll()
		for node := range confirmers {
			s.confirm(node)
		}
		s.start(calls[0])
		s.readAll()
		got := append(s.receipt(calls[0]), s.receipt(calls[1])...)
		if marked {
			s.Sweep(s.now.Add(moveAfter + SweepEvery))
			got = append(got, s.Ended().outcomes...)
		}
		if len(got) != 3 || slices.ContainsFunc(got, func(o Outcome) bool { return o.Err != nil || o.ReachedTooFew != marked }) {
			t.Errorf("with %d confirmations of the first copies, they ended as %+v", confirmers, got)
		}
	}
}

func TestARepeatThatAwaitsItsMarkHoldsNoOtherReceipt(t *testing.T) {
	s := newStage(t, 5, Config{})
	calls := s.calls(2, 1)
	s.start(calls[0])
	s.pass(SweepEvery)
	s.start(calls[1])
	s.readAll()
	old := protocol.Entry{ID: calls[1].IDs[0], Time: s.Clock(s.now) - protocol.Second}
	s.Hear(0, &protocol.Receipts{Proven: protocol.Proven{Entries: []protocol.Entry{old}}}, s.now)
	if got := s.receipt(calls[0]); len(got) != 1 || got[0].Entry.ID != calls[0].IDs[0] || s.Pending() != 1 {
		t.Fatalf("they ended as %+v", got)
	}
	s.Sweep(s.now.Add(moveAfter + SweepEvery))
	if got := s.Ended().outcomes; len(got) != 1 || !got[0].ReachedTooFew || s.Pending() != 0 {
		t.Errorf("the repeat, which nobody confirmed, ended as %+v", got)
	}
}

// sendAgainOncePlaced sends a call that only nodes 0 to 2 confirm, and sends it again well after the time of the receipts that it returns.
func (s *stage) sendAgainOncePlaced(call Call, meanwhile func()) *protocol.Receipts {
	s.start(call)
	s.readAll()
	for node := range 3 {
		s.confirm(node)
	}
	meanwhile()
	placed := protocol.Entry{ID: call.IDs[0], Time: s.Clock(s.now)}
	s.now = s.now.Add(2 * repeatSlack.Duration())
	s.start(call)
	s.readAll()
	return &protocol.Receipts{Proven: protocol.Proven{Entries: []protocol.Entry{placed}}}
}

func TestACopyThatIsSentAfterThePositionLiftsNoMark(t *testing.T) {
	s := newStage(t, 5, Config{})
	call := s.calls(1, 1)[0]
	receipts := s.sendAgainOncePlaced(call, func() {
		s.refuse(call, protocol.CodeBusy, 3, 4)
		s.confirm(3)
		s.confirm(4)
	})
	for node := range 4 {
		s.confirm(node)
	}
	s.Hear(0, receipts, s.now)
	if got := s.Ended().outcomes; !slices.Contains(marksOf(got), true) {
		t.Errorf("a call that two nodes had refused when it was placed ended with the marks %v", marksOf(got))
	}
}

func TestALateCopyLiftsNoMarkOfACallThatRefusalsHadEnded(t *testing.T) {
	s := newStage(t, 5, Config{})
	call := s.calls(1, 1)[0]
	receipts := s.sendAgainOncePlaced(call, func() { s.refuse(call, protocol.CodeBusy, 0, 1, 2, 3, 4) })
	for node := range 5 {
		s.confirm(node)
	}
	s.Hear(0, receipts, s.now)
	if got := s.Ended().outcomes; !slices.Contains(marksOf(got), true) {
		t.Errorf("a call that all nodes had refused when it was placed ended with the marks %v", marksOf(got))
	}
}

func TestARepeatHearsARefusalAfterTheFirstCopyHasEnded(t *testing.T) {
	s := newStage(t, 5, Config{})
	call := s.calls(1, 1)[0]
	receipts := s.sendAgainOncePlaced(call, func() {
		s.refuse(call, protocol.CodeBusy, 3)
		s.confirm(3)
	})
	s.Hear(0, receipts, s.now)
	for _, node := range []int{4, 3} {
		s.refuse(call, protocol.CodeBusy, node)
		s.confirm(node)
	}
	for node := range 3 {
		s.confirm(node)
	}
	if got := s.Ended().outcomes; len(got) != 2 || !got[0].ReachedTooFew || !got[1].ReachedTooFew || len(s.marking) > 0 {
		t.Errorf("two nodes refused both copies, which ended with the marks %v", marksOf(got))
	}
}

func marksOf(outcomes []Outcome) (marks []bool) {
	for _, outcome := range outcomes {
		marks = append(marks, outcome.ReachedTooFew)
	}
	return marks
}
