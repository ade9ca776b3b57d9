package node

import (
	"time"

	"tidewater/internal/net/peer"
	"tidewater/internal/store/catchup"
)

// maxQueueing is how far a link's round trip may exceed its least, if it is to count as free.
const maxQueueing = 5 * time.Millisecond

func (n *node) room() catchup.Room {
	switch {
	case n.desk.Crowded():
		return catchup.NoRoom
	case n.desk.HalfIdle() && linksFree(n.Genesis.N(), n.queueing):
		return catchup.AmpleRoom
	}
	return catchup.SomeRoom
}

func (n *node) queueing(operator int) (delay time.Duration, known bool) {
	link := n.mesh.Stats(operator, peer.Urgent)
	return link.RTT - n.clock.RoundTrip(operator), link.Connected && link.RTT > 0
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
