package node

import (
	"context"
	"testing"
	"time"

	"tidewater/internal/clock"
	"tidewater/internal/gateway"
	"tidewater/internal/replica"
	"tidewater/protocol"
)

func TestFramesKeepTheOrderOfReadingHoweverSlowlyTheyAreParsed(t *testing.T) {
	var now time.Duration
	in := &intake{clock: clock.New(clock.Config{Operators: 5, Monotonic: func() time.Duration { now += time.Millisecond; return now }})}
	finish := func(frame *ticket, mark byte) {
		frame.Done(gateway.Submission{Source: new(gateway.Source), Txs: []gateway.Item{{Ref: protocol.Ref{31: mark}, Admit: true}}})
	}
	slow, quick := in.receive(), in.receive()
	finish(quick, 2)
	if arrivals, horizon := in.take(nil); len(arrivals) > 0 || horizon >= slow.Stamp() {
		t.Fatalf("%d frames and the horizon passed one that is still being parsed", len(arrivals))
	}
	finish(slow, 1)
	arrivals, horizon := in.take(nil)
	if len(arrivals) != 2 || arrivals[0].Stamp != slow.Stamp() || arrivals[1].Stamp != quick.Stamp() || horizon < quick.Stamp() || in.waiting.Load() != 0 {
		t.Errorf("took %+v up to %d", arrivals, horizon)
	}
}

// A stage's result once overtook one that the stop had dropped, and the replica panicked.
func TestNoEventIsPostedAfterAStop(t *testing.T) {
	n := &node{events: make(chan replica.Event, 100)}
	ctx, stop := context.WithCancel(t.Context())
	stop()
	for range cap(n.events) {
		n.post(ctx, func() {})
	}
	if len(n.events) > 0 {
		t.Errorf("%d events of %d got through", len(n.events), cap(n.events))
	}
}
