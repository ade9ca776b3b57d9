package node

import (
	"context"

	"golang.org/x/sync/semaphore"

	"tidewater/internal/net/peer"
	"tidewater/internal/replica"
)

// maxLinkBacklog bounds the bytes of one link's messages that wait for the replica.
// A longer message waits alone.
const maxLinkBacklog = 4 << 20

// linkBacklogs limits each link's messages that wait for the replica. Each link
// has its own limit, so a full link blocks no other.
type linkBacklogs [][peer.Classes]*semaphore.Weighted // by operator

func newLinkBacklogs(operators int) linkBacklogs {
	b := make(linkBacklogs, operators)
	for from := range b {
		for class := range b[from] {
			b[from][class] = semaphore.NewWeighted(maxLinkBacklog)
		}
	}
	return b
}

// admit waits until the link has room, and then decodes a message. The message
// holds that room until its event has run. admit returns nil if there is no
// event, or if ctx ends.
func (b linkBacklogs) admit(ctx context.Context, from int, class peer.Class, size int, decode func() replica.Event) replica.Event {
	room, weight := b[from][class], int64(min(size, maxLinkBacklog))
	if room.Acquire(ctx, weight) != nil {
		return nil
	}
	event := decode()
	if event == nil {
		room.Release(weight)
		return nil
	}
	return func() {
		event()
		room.Release(weight)
	}
}
