package node

import (
	"time"

	"tidewater/internal/net/peer"
)

// A link counts as free while its round trip exceeds its least by at most maxQueueing, and one part in jitterShare.
const maxQueueing, jitterShare = 5 * time.Millisecond, 16

func (n *node) linksFree() bool { return linksFree(n.Genesis.N(), n.queueing) }

func (n *node) queueing(operator int) (delay time.Duration, known bool) {
	link, least := n.mesh.Stats(operator, peer.Urgent), n.clock.RoundTrip(operator)
	return link.RTT - least - least/jitterShare, link.Connected && link.RTT > 0
}

// linksFree reports whether the links to most operators have no queue. A queue
// at this node's own end would delay them all.
func linksFree(operators int, queueing func(operator int) (time.Duration, bool)) bool {
	free := 0
	for operator := range operators {
		if delay, known := queueing(operator); known && delay <= maxQueueing {
			free++
		}
	}
	return 2*free > operators
}
