package lane

import (
	"tidewater/internal/core/consensus"
	"tidewater/protocol"
)

// A lane belongs to a seat and outlasts its keys. Each term has a band of heights, and a segment is
// signed by the key that its seat had in that band's term. A new key restarts the lane in its own
// band, above all that the old one can ever sign.
const termHeightBits = 50

// TermOf returns the term whose keys sign a height.
func TermOf(height uint64) int { return int(height >> termHeightBits) }

// LeastHeight returns the lowest height that a seat's key in a committee signs.
func LeastHeight(committee *protocol.Genesis, seat int) uint64 {
	return uint64(committee.KeyTerm(seat)) << termHeightBits
}

// Succeed closes each lane to the keys that a committee has retired, and forgets what they
// did. Blocks up to the seam can still fetch and order their segments.
func (l *Lanes) Succeed(committee *protocol.Genesis) {
	for lane := range l.chains {
		c, least := &l.chains[lane], LeastHeight(committee, lane)
		if least == c.least {
			continue
		}
		if c.least, c.have, c.acked = least, c.final, c.final; c.fork == nil || c.fork.Low.Height < least {
			c.fork, c.forkedTo = nil, 0
			l.standing.Clear(lane)
		}
		l.advance(lane)
	}
}

// Rekey makes the next segment restart the lane at a new key's heights, unless it is there
// already. The entries of the open segments that lead to its last go first, with the stamps that they have.
func (w *Writer) Rekey(key *protocol.PrivateKey, least uint64, open []*Segment) {
	if w.key = key; w.last.Height >= least {
		return
	}
	w.entries, w.txs = w.untaken(open)
	w.unsure = true
	w.last = consensus.Tip{Height: least}
}
