package consensus

import (
	"slices"

	"tidewater/protocol"
)

// tally counts votes by what they sign. It holds each operator's last maxVotes,
// whatever they are for. So votes may come long before their block or view, a
// liar can crowd out only its own, and a second vote never erases the first.
type tally[K comparable] struct {
	quorum int
	votes  map[K][]protocol.Vote
	recent []ring[K]
}

type ring[K comparable] struct {
	keys []K
	next int
}

func newTally[K comparable](g *protocol.Genesis) tally[K] {
	return tally[K]{quorum: g.Quorum(), votes: map[K][]protocol.Vote{}, recent: make([]ring[K], g.N())}
}

// add counts a vote, and returns a quorum if this vote completes one.
func (t *tally[K]) add(key K, vote protocol.Vote) []protocol.Vote {
	sameVoter := func(other protocol.Vote) bool { return other.Operator == vote.Operator }
	votes := t.votes[key]
	if slices.ContainsFunc(votes, sameVoter) {
		return nil
	}
	votes = append(votes, vote)
	t.votes[key] = votes

	if r := &t.recent[vote.Operator]; len(r.keys) < maxVotes {
		r.keys = append(r.keys, key)
	} else {
		oldest := r.keys[r.next]
		r.keys[r.next], r.next = key, (r.next+1)%maxVotes
		if rest := slices.DeleteFunc(t.votes[oldest], sameVoter); len(rest) > 0 {
			t.votes[oldest] = rest
		} else {
			delete(t.votes, oldest)
		}
	}

	if len(votes) < t.quorum {
		return nil
	}
	delete(t.votes, key)
	slices.SortFunc(votes, func(a, b protocol.Vote) int { return a.Operator - b.Operator })
	return votes
}
