package sender

import (
	"errors"
	"testing"
	"time"

	"tidewater/protocol"
)

func TestANeverComesWithinThreeSecondsOfTheExpiry(t *testing.T) {
	nearest := set{1<<5 - 1}
	for name, faults := range map[string]struct{ silent, dead set }{"healthy": {}, "f liars": {silent: nearest}, "f dead": {dead: nearest}} {
		v := newVenue(t, 21, 200*time.Millisecond)
		v.silent, v.dead = faults.silent, faults.dead
		v.judge = func(int, protocol.Bundle) (protocol.Code, bool) { return 0, false }
		v.run(time.Second, 3)
		v.run(6*time.Second, 0)
		if _, never := v.tally(); never != int(v.nonce) {
			t.Fatalf("%s: %d of %d calls ended as never", name, never, v.nonce)
		}
		var longest time.Duration
		for _, outcome := range v.outcomes {
			longest = max(longest, (protocol.StampOf(outcome.at) - outcome.ID.UnitExpiry()).Duration())
		}
		proof, _ := errors.AsType[*NeverError](v.outcomes[0].Err)
		if err := proof.Proof.Verify(v.genesis); err != nil || longest > 3*time.Second {
			t.Errorf("%s: a proof took %v (%v)", name, longest, err)
		}
		t.Logf("%s: %v", name, longest)
	}
}

func TestTrapTooFewStatementsProveNothing(t *testing.T) {
	v := newVenue(t, 9, near)
	v.delay = 5 * time.Second
	id := idOf(v.place(1))
	v.run(3*time.Second, 0)
	for node := range v.links { // as relays could pass them on
		v.Hear(node, v.statement(0, id), v.now)
		v.Hear(node, v.statement(1, id, protocol.ID{1}), v.now)
		v.Hear(node, v.statement(2, id.Call(1)), v.now)
		later := v.statement(3, id)
		later.Epoch++
		v.Hear(node, later, v.now)
		v.Hear(node, &protocol.Refusals{Items: []protocol.Refusal{{ID: id, Code: protocol.CodeExpired}, {ID: id, Code: protocol.CodeBadSignature}}}, v.now)
	}
	v.run(3*time.Second, 0)
	if ordered, _ := v.tally(); ordered != 1 {
		t.Errorf("the call ended as %+v", v.outcomes)
	}
}

func TestTrapAReceiptForPartOfABundleEndsNothing(t *testing.T) {
	v := newVenue(t, 5, near)
	id := idOf(v.place(3))
	part := receipts(protocol.Placement{Bundle: id, Calls: 2})
	v.Hear(1, part, v.now)
	part.Entries = append(part.Entries, protocol.Entry{Position: 3})
	if v.Hear(1, part, v.now); v.Pending() != 3 {
		t.Fatalf("%d calls are open", v.Pending())
	}
	v.run(time.Second, 0)
	if ordered, _ := v.tally(); ordered != 3 {
		t.Errorf("the calls ended as %+v", v.outcomes)
	}
}

func TestACallStaysOpenWhileTheNetworkStandsStillAndAsksFew(t *testing.T) {
	v := newVenue(t, 21, near)
	v.frozen = v.now
	id := idOf(v.place(1))
	v.run(time.Minute, 0)
	if v.Pending() != 1 || v.asked >= len(v.links) {
		t.Fatalf("%d calls are open, after %d watches", v.Pending(), v.asked)
	}
	v.asked = 0
	v.Hear(20, v.statement(20, id), v.now)
	if v.run(time.Minute, 0); v.asked > 2*len(v.links) {
		t.Errorf("a liar's statement caused %d watches", v.asked)
	}
	v.frozen = time.Time{}
	v.run(time.Second, 0)
	if ordered, _ := v.tally(); ordered != 1 {
		t.Errorf("the call ended as %+v", v.outcomes)
	}
}

// Operators relay nothing meanwhile, so one lonely bundle keeps them from signing.
func TestACallStaysOpenWhileTheFeedTrails(t *testing.T) {
	v := newVenue(t, 5, near)
	v.silent = set{1<<5 - 1}
	v.place(1)
	for range 100 {
		v.frozen = v.now.Add(-protocol.MaxLag.Duration())
		v.run(protocol.Heartbeat, 0)
	}
	if len(v.outcomes) > 0 {
		t.Errorf("it ended with %v", v.outcomes[0].Err)
	}
}

func TestNodesThatGiveNoAnswerLeaveTheOutcomeUnknownAndTheChainFree(t *testing.T) {
	v := newVenue(t, 5, near)
	v.silent = set{1<<5 - 1}
	id := idOf(v.place(1))
	if v.run(defaultPatience+protocol.LanePatience.Duration(), 0); len(v.outcomes) > 0 {
		t.Fatalf("it ended early, with %v", v.outcomes[0].Err)
	}
	v.run(4*time.Second, 0)
	if unknown, ok := errors.AsType[*UnknownError](v.outcomes[0].Err); !ok || unknown.ID != id || v.place(1) == nil {
		t.Errorf("it ended with %v, and %d were not sent", v.outcomes[0].Err, v.notSent)
	}
}

func TestBeforeTheSeamTheCallerIsSoonToldWhy(t *testing.T) {
	for refusers, shed := range map[int]bool{1: false, 5: true} {
		v := newVenue(t, 5, near)
		v.judge = func(node int, _ protocol.Bundle) (protocol.Code, bool) {
			if node < refusers {
				return protocol.CodeNotEnabled, false
			}
			return 0, true
		}
		v.place(1)
		v.run(2*near, 0)
		err := v.Admit(&v.chain, v.order(1), v.now)
		v.run(3*time.Second, 0)
		for _, got := range []error{err, v.outcomes[0].Err} {
			if errors.Is(got, protocol.CodeNotEnabled.Err()) != shed || !shed && got != nil {
				t.Errorf("with %d refusers, a call got %v", refusers, got)
			}
		}
		if v.tally(); errors.Is(err, ErrNotSent) != shed || v.place(1) == nil {
			t.Errorf("with %d refusers, the second call got %v, and %d later ones were shed", refusers, err, v.notSent)
		}
	}
}

func TestAnAwaitedIDGetsItsProofWhileItsSenderGetsTheRefusal(t *testing.T) {
	s := newStage(t, 5, Config{EndOnRefusal: true})
	call := s.calls(1, 1)[0]
	f, err := s.PrepareAwait(call.IDs, nil)
	if err == nil {
		_, err = s.Start(f, s.now)
	}
	s.start(call)
	s.pass(stageLifetime + time.Second)
	for range 2 { // the second time, the nodes have been asked to look for it
		for node := range s.links {
			s.Hear(node, s.statement(node, call.IDs[0]), s.now)
		}
		s.pass(SweepEvery)
	}
	ended := s.Ended().outcomes
	if err != nil || len(ended) != 2 || !errors.Is(ended[0].Err, ErrNever) || !errors.As(ended[1].Err, new(*RefusedError)) || protocol.CodeOf(ended[1].Err) != protocol.CodeExpired {
		t.Errorf("they ended as %+v (%v)", ended, err)
	}
}

func TestEachAwaitedIDEndsByItsOwnExpiry(t *testing.T) {
	for silent, want := range map[set]error{{}: ErrNever, {1<<5 - 1}: ErrUnknown} {
		v := newVenue(t, 5, near)
		v.silent = silent
		f, err := v.PrepareAwait([]protocol.ID{v.calls(1, 1)[0].IDs[0], {0: 1}, {0: 0x7f}}, v.record)
		if err == nil {
			_, err = v.Start(f, v.now)
		}
		if v.run(defaultPatience+2*time.Second, 0); err != nil || len(v.outcomes) != 2 || v.outcomes[0].Index != 2 || v.outcomes[1].Index != 1 || !errors.Is(v.outcomes[1].Err, want) {
			t.Fatalf("they ended as %+v (%v)", v.outcomes, err)
		}
		v.asked = 0
		if v.run(5*time.Second, 0); v.asked > 0 {
			t.Errorf("%d IDs were asked for again before their expiry", v.asked)
		}
		if v.run(stageLifetime+protocol.LanePatience.Duration(), 0); len(v.outcomes) != 3 || !errors.Is(v.outcomes[2].Err, want) {
			t.Errorf("they ended as %+v", v.outcomes)
		}
	}
}

// A lonely listing keeps the horizon behind the agreed time, so the proof may need blocks that come much later.
func TestAStallJustPastTheExpiryIsNoReasonToGiveUp(t *testing.T) {
	v := newVenue(t, 5, near)
	v.silent = set{1<<5 - 1}
	v.place(1)
	v.run(DefaultLifetime+time.Second, 0)
	v.frozen = v.now
	if v.run(time.Minute, 0); len(v.outcomes) > 0 {
		t.Fatalf("it ended with %v", v.outcomes[0].Err)
	}
	v.silent, v.frozen = set{}, time.Time{}
	v.run(3*time.Second, 0)
	if _, never := v.tally(); never != 1 {
		t.Errorf("it ended as %+v", v.outcomes)
	}
}

func TestAHeldHorizonIsNoReasonToGiveUp(t *testing.T) {
	for _, c := range []struct {
		answer protocol.Code
		nodes  int
		want   error
	}{{protocol.CodeTimeout, 5, ErrNever}, {protocol.CodePruned, 1, ErrNever}, {protocol.CodePruned, 2, ErrUnknown}} {
		v := newVenue(t, 5, near)
		v.silent = set{1<<5 - 1}
		v.place(1)
		v.run(DefaultLifetime+time.Second, 0)
		for node := range c.nodes {
			v.Hear(node, &protocol.Refusals{Items: []protocol.Refusal{{ID: v.queue.oldest.items[0].id, Code: c.answer}}}, v.now)
		}
		v.run(protocol.LanePatience.Duration(), 0)
		v.silent = set{}
		if v.run(3*time.Second, 0); len(v.outcomes) != 1 || !errors.Is(v.outcomes[0].Err, c.want) {
			t.Errorf("after %v from %d nodes it ended as %+v", c.answer, c.nodes, v.outcomes)
		}
	}
}

// An operator that serves as a relay gives only its own statement, and the chain waits for the proof.
func TestAChainThroughRelaysGoesOnSoonAfterABlackout(t *testing.T) {
	v := newVenue(t, 21, near)
	v.config.Relayed, v.config.Forward = true, true
	v.treat(0, always)
	v.place(1)
	v.run(near, 0)
	for node := range v.links {
		v.Down(node, Broken, v.now)
	}
	v.run(5*time.Second, 0)
	clear(v.watches)
	v.connect()
	if v.run(2*protocol.Heartbeat, 0); v.place(1) == nil {
		t.Error("it still waits for the proof")
	}
}

func TestProofsThatComeSlowlyAreAwaitedBehindARelayAndByID(t *testing.T) {
	for _, relayed := range []bool{false, true} {
		s := newStage(t, 5, Config{Relayed: relayed})
		f, err := s.PrepareBundle(Bundle{Chain: new(Chain), Calls: []protocol.UnsignedCall{{Key: protocol.KeyFromSeed([32]byte{})}}})
		if err != nil {
			t.Fatal(err)
		}
		awaiting, _ := s.PrepareAwait([]protocol.ID{s.Link(f, s.now)}, nil)
		f.Sign()
		s.Signed(f, s.now)
		if _, err := s.Start(awaiting, s.now); err != nil {
			t.Fatal(err)
		}
		s.pass(protocol.LanePatience.Duration())
		s.Hear(0, s.statement(0, f.items[0].id), s.now)
		if s.pass(time.Second); s.Pending() != 2 {
			t.Errorf("relayed %v: only %d of 2 are open", relayed, s.Pending())
		}
		if s.pass(2 * defaultPatience); s.Pending() != 0 {
			t.Errorf("relayed %v: the wait has no end", relayed)
		}
	}
}

func TestBeforeTheSeamAStreamWithAnOpenCallIsNotCalledBusy(t *testing.T) {
	v := newVenue(t, 5, near)
	v.judge = func(int, protocol.Bundle) (protocol.Code, bool) { return protocol.CodeNotEnabled, false }
	v.chain.Lifetime = 10 * time.Second
	v.place(1)
	for range 36 {
		v.run(protocol.Heartbeat, 0)
		if err := v.Admit(&v.chain, v.order(1), v.now); !errors.Is(err, protocol.CodeNotEnabled.Err()) {
			t.Fatalf("after %v it got %v", v.now.Sub(v.began), err)
		}
	}
}

// A node that has ended its watch sends no heartbeats.
func TestAnIdleClientGivesUpOnAnIDThatNoNodeCanDecide(t *testing.T) {
	s := newStage(t, 5, Config{})
	ids := s.calls(1, 1)[0].IDs
	s.pass((ids[0].Expiry() - s.Clock(s.now)).Duration())
	f, _ := s.PrepareAwait(ids, nil)
	if _, err := s.Start(f, s.now); err != nil {
		t.Fatal(err)
	}
	for end := s.now.Add(defaultPatience + 3*time.Second); s.now.Before(end); s.now = s.now.Add(SweepEvery) {
		s.Sweep(s.now)
		for node, l := range s.links {
			if len(l.watches) > 0 {
				s.read(node)
				s.Hear(node, &protocol.Refusals{Items: []protocol.Refusal{{ID: ids[0], Code: protocol.CodePruned}}}, s.now)
			}
			if !l.probed.IsZero() {
				s.Hear(node, s.head(), s.now)
				s.Spoke(node, s.now)
			}
		}
	}
	if ended := s.Ended().outcomes; len(ended) != 1 || !errors.Is(ended[0].Err, protocol.CodePruned.Err()) {
		t.Errorf("it has ended with %v", ended)
	}
}
