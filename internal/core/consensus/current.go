package consensus

import (
	"slices"
	"time"

	"tidewater/protocol"
)

// A poll finds out how lately this operator held all that was final anywhere. A final block has a
// quorum's commits, so an honest one of any later quorum answers with a certificate at least as high.

// claim is an operator's word that it had no certificate above a height, at some time after askedAt.
type claim struct {
	askedAt time.Duration
	height  uint64
}

// word is what an operator has answered: the oldest claim that is still open, and the last that was met.
type word struct{ open, met claim }

// Poll asks every peer for its highest certificate.
func (m *Machine) Poll(now time.Duration) {
	if m.now = now; m.startup == nil {
		m.host.Broadcast(&Ask{m.nonce + uint64(now)})
		m.noteClaim(m.self, claim{now, m.high.Height})
	}
}

func (m *Machine) onPolled(from int, answer *Answer) {
	if askedAt := answer.Nonce - m.nonce; askedAt <= uint64(m.now) && answer.Past == Known {
		m.noteClaim(from, claim{time.Duration(askedAt), answer.High.Height})
	}
}

func (m *Machine) noteClaim(operator int, c claim) {
	// Were each claim to replace the last, an operator that trails a little might never meet one.
	if w := &m.peers[operator].word; w.open == w.met || c.height <= w.open.height {
		w.open = c
	}
}

// CurrentAt returns the latest time at which, by the polls, no block above a height was final.
// The height must not fall from one call to the next.
func (m *Machine) CurrentAt(height uint64) time.Duration {
	var buffer [protocol.MaxOperators]time.Duration
	times := buffer[:len(m.peers)]
	for operator := range times {
		w := &m.peers[operator].word
		if w.open.height <= height {
			w.met = w.open
		}
		times[operator] = w.met.askedAt
	}
	slices.Sort(times)
	return times[len(times)-m.genesis.Quorum()]
}
