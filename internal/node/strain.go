package node

import (
	"time"

	"tidewater/internal/door/admit"
)

// Strain implements desk.Worker.
func (b backend) Strain() admit.Strain {
	return admit.Strain{Window: b.status.Load().Window, Room: b.replica.Room(), BytesPerSecond: b.bytesPerSecond(liveHeap()), Busy: b.processors.Share(),
		Quorum: b.poll.Quorum(time.Since(b.began))}
}
