package sender

import (
	"errors"
	"testing"
	"time"

	"tidewater/protocol"
)

// refuseFirst starts calls of one account, and has every node refuse the first. It returns their IDs, and what gives the first one's outcomes.
func (s *stage) refuseFirst(count int) (ids []protocol.ID, outcomes func() []Outcome) {
	var got []Outcome
	calls := s.calls(count, 1)
	calls[0].Done = func(own []Outcome) { got = append(got, own...) }
	for _, call := range calls {
		ids = append(ids, call.IDs...)
	}
	s.start(calls...)
	s.pass(SweepEvery)
	for node := range s.links {
		s.Hear(node, &protocol.Refusals{Items: []protocol.Refusal{{ID: ids[0], Code: protocol.CodeRateLimited}}}, s.now)
	}
	return ids, func() []Outcome {
		ended := s.Ended()
		ended.Deliver()
		return got
	}
}

func TestARefusedCallThatIsOrderedGetsItsReceiptWithMarks(t *testing.T) {
	s := newStage(t, 5, Config{})
	ids, outcomes := s.refuseFirst(4)
	if s.pass(SweepEvery); len(outcomes()) > 0 {
		t.Fatalf("it ended as %+v", outcomes())
	}
	for position, id := range append(ids[1:], ids[0]) {
		frame := new(protocol.Receipts)
		frame.Entries = []protocol.Entry{{ID: id, Position: uint64(position), Time: s.Clock(s.now)}}
		s.Hear(0, frame, s.now)
	}
	if got := outcomes(); len(got) != 1 || got[0].Err != nil || !got[0].OutOfOrder || !got[0].ReachedTooFew {
		t.Errorf("it ended as %+v", got)
	}
	if s.pass(time.Second); s.Sweep(s.now) || s.Pending()+len(s.placed)+len(s.awaited) != 0 {
		t.Error("something is left of it")
	}
}

func TestARefusedCallCostsNothingUntilItsProofIsDue(t *testing.T) {
	s := newStage(t, 5, Config{})
	ids, outcomes := s.refuseFirst(1)
	if s.pass(stageLifetime - time.Second); s.copied != 5 || s.watched != 0 {
		t.Errorf("it had %d copies and %d watches", s.copied, s.watched)
	}
	if s.pass(2 * time.Second); s.watched == 0 {
		t.Error("nobody is asked for the proof")
	}
	for node := range 2 {
		s.Hear(node, s.statement(node, ids[0]), s.now)
	}
	if got := outcomes(); len(got) != 1 || !errors.Is(got[0].Err, ErrNever) || protocol.CodeOf(got[0].Err) != protocol.CodeRateLimited {
		t.Errorf("it ended as %+v", got)
	}
}

func TestTheWaitForARefusedCallEnds(t *testing.T) {
	for _, end := range []func(*stage){
		func(s *stage) { s.pass(stageLifetime + defaultPatience + time.Second) },
		func(s *stage) { s.Abandon(ErrNoReceipt) },
	} {
		s := newStage(t, 5, Config{})
		_, outcomes := s.refuseFirst(1)
		end(s)
		if got := outcomes(); len(got) != 1 || !errors.Is(got[0].Err, ErrUnknown) || !errors.Is(got[0].Err, ErrNoReceipt) {
			t.Errorf("it ended as %+v", got)
		}
	}
}

func TestAnIDThatExpiresCenturiesAheadIsNotWaitedFor(t *testing.T) {
	s := newStage(t, 5, Config{})
	f, _ := s.PrepareAwait([]protocol.ID{{0x7f}}, nil)
	if _, err := s.Start(f, s.now); err != nil {
		t.Fatal(err)
	}
	if s.pass(time.Second); s.Pending() != 0 || protocol.CodeOf(s.ended.outcomes[0].Err) != protocol.CodeExpiryTooFar {
		t.Errorf("it ended as %+v", s.ended.outcomes)
	}
}

func TestARefusedCallCountsAsPendingButKeepsNoBody(t *testing.T) {
	s := newStage(t, 5, Config{MaxPending: 1})
	ids, outcomes := s.refuseFirst(1)
	if err := s.sendAt(s.calls(1, 1)[0], s.now); !errors.Is(err, ErrFull) || s.Pending() != 1 || s.awaited[ids[0]].tx != nil {
		t.Errorf("with %d pending and %d bytes kept, another call gets %v", s.Pending(), len(s.awaited[ids[0]].tx), err)
	}
	s.pass(stageLifetime)
	for node := range 2 {
		s.Hear(node, s.statement(node, ids[0]), s.now)
	}
	outcomes()
	s.start(s.calls(1, 1)...)
}

func TestACallThatExpiresUnansweredGetsItsProof(t *testing.T) {
	for _, written := range []bool{false, true} {
		s := newStage(t, 5, Config{})
		var got []Outcome
		call := s.calls(1, 1)[0]
		call.Done = func(own []Outcome) { got = append(got, own...) }
		if s.start(call); written {
			s.pass(SweepEvery)
		}
		s.cutOff()
		s.now = s.now.Add(stageLifetime + 3*time.Second)
		s.connect()
		s.pass(3 * time.Second)
		for node := range 2 {
			s.Hear(node, s.statement(node, call.IDs[0]), s.now)
		}
		ended := s.Ended()
		if ended.Deliver(); len(got) != 1 || !errors.Is(got[0].Err, ErrNever) {
			t.Errorf("written %v: it ended as %+v", written, got)
		}
	}
}

func TestARefusedCallEndsAsUnknownIfAnOutageKeepsItsProofAway(t *testing.T) {
	s := newStage(t, 5, Config{})
	_, outcomes := s.refuseFirst(1)
	s.cutOff()
	s.Sweep(s.now.Add(stageLifetime + defaultPatience + time.Second))
	var seen error
	if got := outcomes(); len(got) > 0 {
		seen = got[0].Err
	}
	if _, unknown := errors.AsType[*UnknownError](seen); !unknown {
		t.Errorf("it ended as %v", seen)
	}
}

func TestAForwardedCallSeeksItsProofOnceItsCarrierSaysThatItHasExpired(t *testing.T) {
	s := newStage(t, 5, Config{Forward: true})
	call := s.calls(1, 1)[0]
	s.start(call)
	s.pass(stageLifetime + SweepEvery)
	carrier := s.pending[call.IDs[0]].flight.carrier.number
	s.Hear(carrier, s.statement(carrier, call.IDs[0]), s.now)
	if s.pass(time.Second); s.awaited[call.IDs[0]] == nil {
		t.Error("a second after the expiry, nobody is asked for the proof")
	}
}
