package node

import (
	"time"

	"tidewater/internal/replica"
)

// farEnough is the least round trip at which a message is sent twice. To a nearer
// peer, TCP repairs a loss about as soon as a copy would.
const farEnough = 25 * time.Millisecond

// sendAgain follows a broadcast with a copy to each far peer. A vote's copy waits
// for the next segment's, so that all of them add about one packet a tick.
func (n *node) sendAgain(message []byte) {
	// The kind comes first: clock probes are sent before there is a status.
	kind := replica.CopyingOf(message)
	if kind == replica.Never || !n.status.Load().SecondRoutes {
		return
	}
	hold := n.Genesis.Params.Tick.Duration()
	if kind == replica.Vital {
		hold /= 8 // long enough for the original to win
	}
	copied := replica.Copy(message)
	for to := range n.Genesis.N() {
		if n.mesh.Distance(to) >= farEnough {
			n.mesh.SendCopy(to, copied, hold)
		}
	}
}
