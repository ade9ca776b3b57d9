package consensus

import (
	"slices"

	"tidewater/protocol"
)

// Outvoted returns how far most operators have prepared, or committed, past the first block that waits for this one's vote.
// While f are away no quorum can go on without it, so no certificate shows that it is behind.
func (m *Machine) Outvoted() protocol.Stamp {
	if !m.mayVote() {
		return 0
	}
	prepared := func(p *peerState) protocol.Stamp {
		if p.prepare != nil {
			if e := m.chain.find(p.prepare.Block); e != nil {
				return e.Watermark()
			}
		}
		return 0
	}
	committed := func(p *peerState) protocol.Stamp {
		if p.commit == nil {
			return 0
		}
		return p.commit.Result.Time
	}
	return max(m.trails(prepared, m.chain.tip()), m.trails(committed, m.chain.final()))
}

// trails is Outvoted for one kind of vote, which a quorum has cast up to done. It goes by watermarks.
func (m *Machine) trails(reach func(*peerState) protocol.Stamp, done *entry) protocol.Stamp {
	var room [protocol.MaxOperators]protocol.Stamp
	reached := room[:len(m.peers)]
	for operator := range reached {
		reached[operator] = reach(&m.peers[operator])
	}
	own := max(reached[m.self], done.Watermark())
	slices.Sort(reached)
	most := reached[(len(reached)-1)/2]
	if most <= own {
		return 0
	}
	// The first block's own length does not count, or a long one would make the later half of its voters seem behind.
	first := most
	for _, e := range m.chain.open {
		if e.Watermark() > own {
			first = min(first, e.Watermark())
		}
	}
	return most - first
}
