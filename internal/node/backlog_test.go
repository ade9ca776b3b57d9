package node

import (
	"testing"
	"testing/synctest"

	"tidewater/internal/net/peer"
	"tidewater/internal/replica"
)

func TestALinkWaitsForTheReplicaAndHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		links, events := newLinkBacklogs(3), make(chan replica.Event, maxEvents)
		send := func(from, count, size int) {
			for range count {
				events <- links.admit(t.Context(), from, peer.Lane, size, func() replica.Event { return func() {} })
			}
		}
		go send(1, 10, 16<<20)
		go send(2, 4, 1<<20)
		if synctest.Wait(); len(events) != 1+4 {
			t.Errorf("%d messages wait", len(events))
		}
		for range 10 + 4 {
			(<-events)()
		}
	})
}
