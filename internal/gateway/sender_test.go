package gateway_test

import (
	"sync"
	"testing"
	"time"

	"tidewater/internal/gateway"
	"tidewater/internal/gateway/gatewaytest"
	"tidewater/protocol"
)

func TestACrowdSlowsTheHeartbeatsOfQuietStreamsOnly(t *testing.T) {
	network, listener := gatewaytest.Start(t, nil), gatewaytest.Listen(t)
	server := gateway.New(gateway.Config{Genesis: network.Genesis, Backend: network, Archive: network.Archive})
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() { _ = server.Serve(t.Context(), listener) })
	network.Genesis.Operators[0].ClientURL = "http://" + listener.Addr().String()
	// slow waits for a Head that was made after what s has sent was read.
	slow := func(s *session) bool {
		s.settle()
		return expect[*protocol.Head](s).Slow
	}
	quiet := connect(t, network)
	if expect[*protocol.Head](quiet); expect[*protocol.Head](quiet).Slow {
		t.Fatal("slow without a crowd")
	}

	gateway.Crowd(server)
	var first *protocol.Head
	gatewaytest.Eventually(t, "a quiet stream slows", func() bool {
		first = expect[*protocol.Head](quiet)
		return first.Slow
	})
	if gap := (expect[*protocol.Head](quiet).Clock - first.Clock).Duration(); gap < 900*time.Millisecond {
		t.Fatalf("slow heartbeats came %v apart", gap)
	}
	gatewaytest.Eventually(t, "a busy stream speeds up", func() bool {
		for range 4 {
			quiet.settle()
		}
		return !slow(quiet)
	})

	reader := connect(t, network)
	reader.send(&protocol.Follow{})
	if slow(reader) || expect[*protocol.Head](reader).Slow {
		t.Fatal("a reader of the feed is slow")
	}
}
