package main

import (
	"context"
	"errors"
	"testing"

	"tidewater/client"
	"tidewater/protocol"
)

func TestAnUnknownThatNobodyWaitedForIsNotGivenLater(t *testing.T) {
	s, id, answers := newSession(nil), protocol.ID{1}, make(chan error)
	s.await = func(context.Context, protocol.ID) (*protocol.Receipt, error) { return new(protocol.Receipt), <-answers }
	end := func(err error) {
		running := s.search(id)
		answers <- err
		<-running.ended
	}
	outage := errors.New("an outage")
	end(&client.UnknownError{ID: id, Cause: outage})
	if _, err := s.outcome(id, 0); !errors.Is(err, context.DeadlineExceeded) || !errors.Is(err, outage) {
		t.Errorf("a poll gives %v, and not that it looks again after the outage", err)
	}
	end(&client.UnknownError{ID: id, Cause: outage})
	go func() { answers <- nil }()
	if receipt, err := s.outcome(id, 60_000); receipt == nil || err != nil {
		t.Errorf("once the outage is over, it gives %v", err)
	}
}
