package sender

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tidewater/protocol"
)

func TestABundleThatAnotherChainSentIsNotCalledUnsent(t *testing.T) {
	for _, linkedFirst := range []bool{true, false} {
		s := newStage(t, 5, Config{})
		var outcomes []Outcome
		link := func() *Flight {
			calls := []protocol.UnsignedCall{{Key: protocol.KeyFromSeed([32]byte{}), Nonce: 1}}
			f, err := s.PrepareBundle(Bundle{Chain: new(Chain), Calls: calls, Done: func(own []Outcome) { outcomes = append(outcomes, own...) }})
			if err != nil {
				t.Fatal(err)
			}
			s.Link(f, s.now)
			return f
		}
		sent := link()
		if linkedFirst {
			link()
		}
		sent.Sign()
		s.Signed(sent, s.now)
		if s.read(0); !linkedFirst {
			link()
		}
		s.Abandon(errors.New("closed"))
		ended := s.Ended()
		if ended.Deliver(); len(outcomes) != 2 || outcomes[0].ID != outcomes[1].ID {
			t.Fatalf("the outcomes are %+v", outcomes)
		}
		for _, outcome := range outcomes {
			if !errors.Is(outcome.Err, ErrUnknown) {
				t.Errorf("got %v", outcome.Err)
			}
		}
	}
}

func TestCallsThatFitInABundleAreNotSplit(t *testing.T) {
	calls := slices.Repeat([]protocol.UnsignedCall{{Key: protocol.KeyFromSeed([32]byte{}), Payload: make([]byte, 3986)}}, 70)
	for i := range calls {
		calls[i].Nonce = uint64(i)
	}
	_, err := protocol.PackBundle(protocol.Hash{}, calls[:Fit(calls)])
	if _, over := protocol.PackBundle(protocol.Hash{}, calls[:Fit(calls)+1]); err != nil || over == nil {
		t.Errorf("%d calls fit (%v), and one more gets %v", Fit(calls), err, over)
	}
}

func TestAnIdleClientDialsBeforeItRefusesACall(t *testing.T) {
	s := newStage(t, 5, Config{})
	for range 2 {
		for node := range s.links {
			s.Down(node, Broken, s.now)
		}
		if err := s.Admit(new(Chain), nil, s.now); !errors.Is(err, ErrNotSent) {
			t.Errorf("just after every dial has failed: %v", err)
		}
		s.now = s.now.Add(3 * time.Second)
		if err := s.Admit(new(Chain), nil, s.now); err != nil {
			t.Errorf("3 s later: %v", err)
		}
	}
}
