package consensus

import (
	"slices"

	"tidewater/protocol"
)

// This file holds the one-round commit. An operator orders a block once it has
// prepared it, and signs the result in an Early vote. A fast quorum of those
// makes the block final, perhaps before anyone holds its prepare certificate, so
// the next view must be able to find it. The rules:
//
//  1. An early vote needs a certificate of its own view. So if a block is final in
//     one round, every later opening has a certificate of that view, which is on
//     one chain with the block, or of a later view, which descends from it.
//  2. A timeout lists its author's trail: the blocks above its certificate, up to
//     its last early vote.
//  3. A view starts from the end of the trail that most of its opening's pledges
//     share. The honest voters of a fast quorum are most of any quorum.
//  4. Until a view has a certificate, the trail of an operator in it is that of its
//     opening. So one that has lost its disk still speaks for what it voted for.

// trail is a chain of blocks of one view. The first is a child of the certified
// block of rank from.
type trail struct {
	from   Rank
	blocks []protocol.Hash
}

func (t trail) end() Rank { return Rank{t.from.View, t.from.Height + uint64(len(t.blocks))} }

// above returns the part that descends from a certified block.
func (t trail) above(high Name) []protocol.Hash {
	if high.View != t.from.View || high.Height < t.from.Height || high.Height >= t.end().Height {
		return nil
	}
	passed := high.Height - t.from.Height
	if passed > 0 && t.blocks[passed-1] != high.Block {
		return nil
	}
	return t.blocks[passed:]
}

// shared returns the longest chain above high that more than half of the pledges list.
func shared(high Name, pledges []OperatorPledge) (blocks []protocol.Hash) {
	trails := make([][]protocol.Hash, len(pledges))
	for i, p := range pledges {
		trails[i] = trail{p.High, p.Trail}.above(high)
	}
	for {
		next := map[protocol.Hash][][]protocol.Hash{}
		var winner protocol.Hash
		for _, t := range trails {
			if len(t) == 0 {
				continue
			}
			if next[t[0]] = append(next[t[0]], t[1:]); len(next[t[0]]) > len(next[winner]) {
				winner = t[0]
			}
		}
		if trails = next[winner]; 2*len(trails) <= len(pledges) {
			return blocks
		}
		blocks = append(blocks, winner)
	}
}

// anchor returns the block that the view's blocks must descend from.
func (o *Opening) anchor() Name {
	blocks := shared(o.High.Name, o.Pledges)
	if len(blocks) == 0 {
		return o.High.Name
	}
	return Name{trail{o.High.Rank, blocks}.end(), blocks[len(blocks)-1]}
}

// pledgedTrail returns the trail for a timeout that names the highest certificate.
func (m *Machine) pledgedTrail() []protocol.Hash {
	if m.high.View < m.view.number {
		return shared(m.high.Name, m.opening.Pledges)
	}
	return m.trail.above(m.high.Name)
}

// holdsAnchor reports whether the uncertified blocks under the view's anchor are
// held and valid. Few operators may have them, until this view's voters do.
func (m *Machine) holdsAnchor() (ok bool, missing gap) {
	o, final := m.leadersOpening(), m.chain.final()
	if o == nil || m.high.View == m.view.number || m.promises.prepared.View == m.view.number {
		return true, gap{}
	}
	anchor, base := o.anchor(), o.High.Name
	if final.Height > base.Height {
		base = final.name()
	}
	if anchor.Height <= base.Height {
		return true, gap{}
	}
	e := m.chain.find(anchor.Block)
	if e == nil {
		return false, gap{anchor.Block, anchor.Height}
	}
	path, missing := m.descent(base, e)
	return len(path) > 0 && !slices.ContainsFunc(path, func(e *entry) bool { return !m.valid(e) }), missing
}

// ahead returns the blocks above the highest certificate that may get an early
// vote: those that lead from it to the last prepare.
func (m *Machine) ahead() []*entry {
	last := m.chain.find(m.promises.prepared.Block)
	if last == nil || last.View != m.view.number || m.high.View != m.view.number || !m.mayVote() {
		return nil
	}
	path, _ := m.descent(m.high.Name, last)
	return path[:min(len(path), maxTrail)]
}

// speculate orders prepared blocks without waiting for their certificates.
func (m *Machine) speculate() {
	for _, e := range m.ahead() {
		if !e.ordered && m.chain.find(e.Parent).ordered && e.Height > m.chain.final().Height && len(m.chain.pending) == 0 {
			m.order([]*entry{e})
		}
	}
}

func (c *Early) rank() Rank { return (*Commit)(c).rank() }

func (m *Machine) onEarly(from int, vote *Early) {
	if peer := &m.peers[from]; peer.early == nil || vote.rank().Above(peer.early.rank()) {
		peer.early = vote
	}
	if !m.Needs(vote) {
		return
	}
	if votes := m.earlyVotes.add(vote.Commit, protocol.Vote{Operator: from, Signature: vote.Signature}); votes != nil {
		m.adoptFinal(&protocol.Certificate{Commit: vote.Commit, Votes: votes})
	}
}
