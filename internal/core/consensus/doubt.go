package consensus

import "slices"

// One answer to a start can put off its vote by a round of views, and that answer may be a liar's.
// So the start goes on asking the rest, whose answers can refute it.

// doubts reports whether this node is kept from its next view's vote by peers' word alone.
func (m *Machine) doubts() bool {
	return m.exchanged != nil && m.view.number < m.votesFrom && m.votesFrom > m.exchanged.endedIn+1
}

// reviewVotesFrom lowers votesFrom as far as the answers allow. Any that complete a quorum would have done, so it takes the lowest.
func (m *Machine) reviewVotesFrom() {
	var reached []uint64
	for _, a := range m.exchanged.answers {
		if a != nil && a.Past == Known {
			reached = append(reached, a.reached())
		}
	}
	slices.Sort(reached)
	if needed := m.genesis.Quorum() - 1; len(reached) >= needed {
		m.votesFrom, m.changed = min(m.votesFrom, max(reached[needed-1], m.exchanged.endedIn)+1), true
	}
}

// reached returns the latest view that the peer has entered or timed out to.
func (a *Answer) reached() uint64 {
	if a.Opening != nil {
		return max(a.TimedOut, a.High.View, a.Opening.View)
	}
	return max(a.TimedOut, a.High.View)
}
