package sender

import (
	"slices"
	"testing"
	"time"

	"tidewater/protocol"
)

func TestNoChainSignsBehindAHoleOrSendsFasterForIt(t *testing.T) {
	for _, ignoreAdvice := range []bool{false, true} {
		v := newVenue(t, 5, 10*step)
		v.config.IgnoreAdvice, v.advising, v.judge = ignoreAdvice, true, shedAll
		v.run(1500*time.Millisecond, 1)
		signed, most := int(v.nonce)-v.notSent, int(v.trip/step)+2
		if signed > most || len(v.copies[0]) > int(v.nonce) {
			t.Errorf("of %d calls it signed %d, and wrote %d copies", v.nonce, signed, len(v.copies[0]))
		}
		v.judge = nil
		v.run(quickRetry<<wantedDoublings+2*v.trip+2*SweepEvery, 1)
		held := v.notSent
		v.run(time.Second, 1)
		v.run(time.Second, 0)
		if ordered, never := v.tally(); never > 0 || ordered+held != int(v.nonce) {
			t.Errorf("of %d calls, %d are ordered, %d never and %d not sent", v.nonce, ordered, never, v.notSent)
		}
	}
}

func TestLiarsNeitherMakeNorFillAHole(t *testing.T) {
	for liarsRefuse, held := range map[bool]bool{true: false, false: true} {
		v := newVenue(t, 21, near)
		v.judge = func(node int, _ protocol.Bundle) (protocol.Code, bool) {
			if liar := node < 5; liar == liarsRefuse {
				return protocol.CodeBusy, false
			}
			return 0, liarsRefuse
		}
		v.run(4*near, 1)
		before := v.notSent
		if v.run(time.Second, 1); (v.notSent-before == int(time.Second/step)) != held || !held && v.notSent > 0 {
			t.Errorf("with the liars' refusing %v, it held back %d calls of %d", liarsRefuse, v.notSent, v.nonce)
		}
	}
}

// Its Heads are stale, and still say that it is ready. It may be the node that all the others wait for.
func TestANodeThatIsLateIsNotSentEveryOpenBundleAgain(t *testing.T) {
	v := newVenue(t, 5, near)
	v.delay = 1800 * time.Millisecond
	v.judge = func(node int, _ protocol.Bundle) (protocol.Code, bool) {
		if node == 4 {
			return protocol.CodeBehind, false
		}
		return 0, true
	}
	v.run(3*time.Second, 1)
	if late, prompt := len(v.copies[4]), len(v.copies[0]); late > prompt {
		t.Errorf("it was sent %d copies, and the others %d each", late, prompt)
	}
}

// Another late node refuses every tenth bundle too, which makes f+1.
func TestANodeThatWasBehindGetsAgainOnlyWhatOthersRefusedToo(t *testing.T) {
	v := newVenue(t, 5, near)
	v.delay = 1800 * time.Millisecond
	refused, read := map[protocol.ID]bool{}, map[protocol.ID]bool{}
	v.judge = func(node int, bundle protocol.Bundle) (protocol.Code, bool) {
		id := bundle.Header().ID()
		if node == 3 && slices.Index(v.copies[node], id)%10 == 0 {
			refused[id] = true
			return protocol.CodeBusy, false
		}
		if node == 4 && !read[id] {
			read[id] = true
			return protocol.CodeBehind, false
		}
		return 0, true
	}
	v.run(3*time.Second, 1)
	again := 0
	for id := range refused {
		if first := slices.Index(v.copies[4], id); slices.Contains(v.copies[4][first+1:], id) {
			again++
		}
	}
	if late, prompt := len(v.copies[4]), len(v.copies[0]); late > prompt+len(refused) || again < len(refused)*3/4 {
		t.Errorf("it was sent %d copies and the others %d, with %d of the %d that two refused", late, prompt, again, len(refused))
	}
}

func TestAHoleIsOfferedAgainOnlyWhereItWasRefused(t *testing.T) {
	v := newVenue(t, 5, near)
	v.judge = func(node int, _ protocol.Bundle) (protocol.Code, bool) {
		if node < 4 && len(v.copies[node]) <= 2 {
			return protocol.CodeBusy, false
		}
		return 0, node < 4
	}
	first, second := idOf(v.place(1)), idOf(v.place(1))
	v.run(time.Second, 0)
	v.place(1)
	v.run(time.Second, 0)
	if ordered, _ := v.tally(); ordered != 2 || len(v.copies[4]) != 2 || !slices.Equal(v.copies[1], []protocol.ID{first, second, first, second}) {
		t.Errorf("%d calls are ordered, after %d and %d copies", ordered, len(v.copies[1]), len(v.copies[4]))
	}
}

func TestAChainGoesOnOnceTheFeedHasPassedItThoughProofsAreLate(t *testing.T) {
	v := newVenue(t, 5, near)
	v.advising, v.judge = true, shedAll
	v.run(step, 1)
	v.run(DefaultLifetime, 0)
	hole := v.chain.after
	v.judge, v.silent = nil, v.up
	if v.place(1) != nil {
		t.Fatal("it signed behind a hole that may yet be filled")
	}
	v.run(v.delay+protocol.Heartbeat+2*near, 0)
	if next := v.place(1); next == nil || afterOf(next) != hole || len(v.outcomes) > 0 {
		t.Errorf("it signed %x, after %d outcomes", next, len(v.outcomes))
	}
}

func TestANodeThatIsLateIsNotSentEveryOpenTransactionAgain(t *testing.T) {
	const open = 100
	copiesAfter := func(refusers ...int) int {
		s := newStage(t, 5, Config{})
		calls := s.calls(open+1, 1)
		s.start(calls[0])
		s.pass(slowRetry + protocol.Heartbeat) // so it is sent a second time
		s.start(calls[1:]...)
		s.pass(SweepEvery)
		s.copied = 0
		s.refuse(calls[0], protocol.CodeBehind, refusers...)
		s.pass(time.Second / 2)
		return s.copied
	}
	if copies := copiesAfter(); copies >= open/10 {
		t.Fatalf("%d are sent again with no refusal", copies)
	}
	if copies := copiesAfter(4); copies >= open/10 {
		t.Errorf("one refusal brought %d more copies", copies)
	}
}
