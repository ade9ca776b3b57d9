package node

import (
	"context"
	"testing"

	"tidewater/internal/replica"
)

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
