package consensus

import (
	"slices"

	"tidewater/protocol"
)

// Outvoted returns how far this operator's prepares or commits trail those of most operators, by their
// watermarks. While f are away no quorum can go on without it, so no certificate shows that it is behind.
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
	return max(m.trails(prepared), m.trails(committed))
}

// trails returns how far this operator's last vote of a kind is behind, or zero if it has cast none.
func (m *Machine) trails(reach func(*peerState) protocol.Stamp) protocol.Stamp {
	own := reach(&m.peers[m.self])
	var room [protocol.MaxOperators]protocol.Stamp
	ahead := room[:0]
	for operator := range m.peers {
		if at := reach(&m.peers[operator]); own > 0 && at > own {
			ahead = append(ahead, at)
		}
	}
	most := m.genesis.N()/2 + 1
	if len(ahead) < most {
		return 0
	}
	slices.Sort(ahead)
	return ahead[len(ahead)-most] - own
}
