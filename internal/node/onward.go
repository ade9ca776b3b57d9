package node

import (
	"time"

	"golang.org/x/time/rate"

	"tidewater/internal/replica"
)

const (
	// nearby is the longest round trip to a neighbour.
	nearby = 25 * time.Millisecond
	// What is passed on in a second, of all authors together. Each has an equal
	// share, and the sum stays within what a bulk connection reads.
	onwardMessages = 4200
	onwardBytes    = 32 << 20
)

// share rations what is passed on of one author's messages.
type share struct{ messages, bytes *rate.Limiter }

func newShares(operators int) []share {
	shares := make([]share, operators)
	for i := range shares {
		messages, bytes := onwardMessages/operators, onwardBytes/operators
		shares[i] = share{rate.NewLimiter(rate.Limit(messages), messages), rate.NewLimiter(rate.Limit(bytes), bytes)}
	}
	return shares
}

// passOn gives a far author's segment or proposal, which has been verified, a second
// route to this operator's neighbour. Copies and fetched segments go no further.
func (n *node) passOn(from int, message []byte) {
	to := int(n.neighbour.Load())
	if to == n.self || !replica.VitalFrom(from, message) || n.mesh.Distance(from) <= nearby {
		return
	}
	if s := n.shares[from]; s.messages.Allow() && s.bytes.AllowN(time.Now(), len(message)) {
		n.mesh.SendCopy(to, replica.Copy(message), n.Genesis.Params.Tick.Duration()/4)
	}
}

// findNeighbour picks the next nearby operator by number, or this one if none is.
// So the operators of a region form a ring, and each gets one stream of copies.
func (n *node) findNeighbour() {
	to := n.self
	for {
		to = (to + 1) % n.Genesis.N()
		if distance := n.mesh.Distance(to); to == n.self || 0 < distance && distance <= nearby {
			n.neighbour.Store(int32(to))
			return
		}
	}
}
