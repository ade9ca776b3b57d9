package node

import (
	"bytes"
	"log/slog"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"tidewater/internal/net/mutual"
	"tidewater/internal/net/peer"
)

func TestALaterReleasesOptionalMessagesDrawNoComplaint(t *testing.T) {
	var logs bytes.Buffer
	n := &node{Config: Config{Logger: slog.New(slog.NewTextHandler(&logs, nil))},
		metrics: &metrics{badMessages: prometheus.NewCounter(prometheus.CounterOpts{Name: "bad"})}}
	for class := range peer.Class(peer.Classes) {
		if n.handle(t.Context(), 1, class, []byte{mutual.FirstOptional, 1}); logs.Len() > 0 {
			t.Fatal(&logs)
		}
	}
	if n.handle(t.Context(), 1, peer.Urgent, []byte{mutual.FirstOptional - 1}); logs.Len() == 0 {
		t.Error("an unknown message that is not optional passed in silence")
	}
}
