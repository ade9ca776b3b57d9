package consensus

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"tidewater/protocol"
)

func (m *Machine) onProposal(from int, p *Proposal) {
	name := p.Block.Name()
	if name.View == m.view.number {
		m.admit(p.Block, name.Block)
	}
	m.onPrepare(from, &Prepare{name, p.Signature})
}

// admit stores a block that has no certificate yet. It keeps one block for each
// height within reach, which bounds what a lying leader can make this node
// hold.
func (m *Machine) admit(b *Block, hash protocol.Hash) bool {
	if b.Height <= m.chain.final().Height || !m.chain.reaches(b.Height) {
		return false
	}
	if held := m.view.proposed[b.Height]; held != nil && held.hash != hash {
		return false
	}
	e := m.chain.insert(b, hash)
	m.view.proposed[b.Height], e.heardAt = e, cmp.Or(e.heardAt, m.now)
	if b.Height > m.view.top {
		m.view.top, m.view.topAt = b.Height, m.now
	}
	m.changed = true
	return true
}

func (m *Machine) onPrepare(from int, vote *Prepare) {
	peer := &m.peers[from]
	switch last := peer.prepare; {
	case last == nil || vote.Above(last.Rank):
		peer.prepare = vote
	case vote.Rank == last.Rank && vote.Block != last.Block:
		if !slices.ContainsFunc(m.conflicts, func(c Conflict) bool { return c.Operator == from }) {
			m.conflicts = append(m.conflicts, Conflict{from, *last, *vote})
		}
	}
	if held := m.view.proposed[vote.Height]; held != nil && held.Rank() == vote.Rank && held.hash != vote.Block {
		m.view.dissenters[from] = true
	}
	if !m.Needs(vote) {
		return
	}
	if votes := m.prepares.add(vote.Name, protocol.Vote{Operator: from, Signature: vote.Signature}); votes != nil {
		m.adoptHigh(&Prepared{vote.Name, votes})
	}
}

func (c *Commit) rank() Rank { return Rank{c.View, c.Result.Height} }

func (m *Machine) onCommit(from int, vote *Commit) {
	if peer := &m.peers[from]; peer.commit == nil || vote.rank().Above(peer.commit.rank()) {
		peer.commit = vote
	}
	if !m.Needs(vote) {
		return
	}
	if votes := m.commits.add(vote.Commit, protocol.Vote{Operator: from, Signature: vote.Signature}); votes != nil {
		m.adoptFinal(&protocol.Certificate{Commit: vote.Commit, Votes: votes})
	}
}

// prepare votes for each proposal in turn, as far as the host finds them valid.
func (m *Machine) prepare() {
	m.view.missing = gap{}
	if !m.mayVote() {
		return
	}
	limits := &m.chain.limits
	// Two blocks a tick, after a burst, is all the work that a leader can cause.
	for m.view.voting.allows(m.now, time.Duration(limits.uncertified)*m.tick/2) {
		root, ok := m.root()
		if !ok {
			return
		}
		e := m.nextProposal(root.Height)
		if e == nil {
			return
		}
		var path []*entry
		if path, m.view.missing = m.descent(root, e); len(path) == 0 {
			return
		}
		// The extra room is for a leader that learns of finality before this node.
		if m.tooFarAhead(m.chain.find(e.Parent), limits.unfinal+uint64(limits.uncertified)) {
			return
		}
		if len(path) > limits.uncertified && path[limits.uncertified].View < e.View {
			return // no honest leader inherits so many
		}
		for _, step := range path {
			if !m.valid(step) {
				return
			}
		}
		if !m.signPrepare(e) {
			return
		}
		m.view.voting.spend(m.now, m.tick/2)
	}
}

// tooFarAhead reports whether a block must wait for finality before it gets a
// child. A view's first block never waits, since only it can bring finality.
func (m *Machine) tooFarAhead(parent *entry, limit uint64) bool {
	return parent.View == m.view.number && parent.Height >= m.chain.final().Height+limit
}

func (m *Machine) nextProposal(above uint64) *entry {
	for height := max(above, m.chain.final().Height) + 1; height <= m.view.top; height++ {
		if e := m.view.proposed[height]; e != nil && e.View == m.view.number {
			return e
		}
	}
	return nil
}

// descent returns the blocks above root that lead to e, parents first. It
// returns none if one is missing or if they are not a chain from root.
func (m *Machine) descent(root Name, e *entry) (path []*entry, missing gap) {
	for e.Height > root.Height {
		parent := m.chain.find(e.Parent)
		if parent == nil {
			return nil, gap{e.Parent, e.Height - 1}
		}
		if !follows(e.Block, parent.Block, parent.hash) {
			return nil, gap{}
		}
		path, e = append(path, e), parent
	}
	if e.hash != root.Block {
		return nil, gap{}
	}
	slices.Reverse(path)
	return path, gap{}
}

// valid asks the host about a block whose parent is held. A valid block is
// stored, because the voters of a certificate are who its chain is fetched from.
func (m *Machine) valid(e *entry) bool {
	if e.ordered {
		return true
	}
	if e.verdict == Wait {
		e.verdict = m.check(m.chain.find(e.Parent).Block, e.Block)
	}
	if e.verdict == Valid {
		m.store(e)
	}
	return e.verdict == Valid
}

func (m *Machine) check(parent, b *Block) Verdict {
	switch {
	case !m.ofTerm(parent.View) && b.Parent != startOf(m.committee).Block:
		return Invalid // or a leader could begin its term on an echo
	case b.Edition != m.editionAfter(parent, b.View):
		return Invalid
	case !parent.ends(b.View):
		return m.host.Check(parent, b)
	case b.echoes(parent):
		return Valid
	}
	return Invalid
}

func (m *Machine) propose() {
	if !m.view.mayPropose || m.leader() != m.self || !m.mayVote() || !m.view.proposing.allows(m.now, m.tick/2) {
		return
	}
	root, _ := m.root()
	parent := m.chain.find(root.Block)
	switch {
	case parent == nil || parent.Height < m.chain.final().Height:
		return
	case parent.View < m.view.number:
		parent = m.inherit(parent)
	case m.tooFarAhead(parent, m.chain.limits.unfinal) || parent.Height >= m.high.Height+uint64(m.chain.limits.uncertified):
		return
	}
	m.view.mayPropose = false
	b, ok := &Block{View: m.view.number, Height: parent.Height + 1, Parent: parent.hash, Next: m.change}, false
	b.Edition = m.editionAfter(parent.Block, b.View)
	if parent.ends(b.View) {
		b.Cut, b.Next, ok = parent.Cut, parent.Next, parent.View < b.View
	} else {
		b.Cut, ok = m.host.Propose(parent.Block)
	}
	if ok {
		e := m.chain.insert(b, b.Hash())
		e.verdict = Valid
		m.signPrepare(e)
		cost := m.tick
		if tick := protocol.SpanOf(m.tick); b.Watermark()/tick > parent.Watermark()/tick {
			cost -= cost / 4 // the lanes pace such blocks, and one that is late must not make all the next ones late
		}
		m.view.proposing.spend(m.now, cost)
	}
}

// inherit returns the last valid block that the old leader chained to a certified
// one. Votes for such blocks are in flight when a view ends, so some nodes will
// have ordered them, and building on them spares those nodes a rollback.
func (m *Machine) inherit(parent *entry) *entry {
	children := map[protocol.Hash]*entry{}
	for _, e := range m.chain.open {
		rival := children[e.Parent]
		if e.View == parent.View && (rival == nil || bytes.Compare(e.hash[:], rival.hash[:]) < 0) {
			children[e.Parent] = e
		}
	}
	for range m.chain.limits.uncertified {
		child := children[parent.hash]
		if child == nil || !follows(child.Block, parent.Block, parent.hash) || m.forsaken(child) || !m.valid(child) {
			break
		}
		parent = child
	}
	return parent
}

// forsaken reports whether so many operators left a block's view without preparing
// it that it cannot be certified. Building on it would only make them fetch it.
// Once they have voted in a later view, no vote for it is still in flight.
// One that has just come was only on its way to them, and those who had it sooner have begun to order it.
func (m *Machine) forsaken(e *entry) bool {
	if e.heardAt > 0 && m.now-e.heardAt < baseSilence {
		return false
	}
	left := 0
	for operator := range m.peers {
		peer := &m.peers[operator]
		if peer.pledge != nil && peer.pledge.Next > e.View && (peer.prepare == nil || peer.prepare.View != e.View || peer.prepare.Height < e.Height) {
			left++
		}
	}
	return left > m.genesis.N()-m.genesis.Quorum()
}

func (m *Machine) commit() {
	for _, e := range m.chain.ordered {
		if e.result != nil && !e.committed && (!m.onlyCheckpoints || e.Next != nil || e.result.HasCheckpoint()) {
			m.signCommit(e)
		}
	}
}
