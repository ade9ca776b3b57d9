package consensus

import "tidewater/protocol"

// This file holds every prepare, commit and timeout signature, and the rules that
// keep a final block final:
//
//  1. Within a view, prepares rise along one chain. So do its certificates.
//  2. A commit is for a block at or below the highest certificate, in its view.
//  3. A timeout names the highest certificate, and no vote in a lower view than
//     its Next ever follows it.
//
// If a quorum commits a block, then every quorum of timeouts that leaves its view
// has an honest committer, who names a certificate of that rank or higher. Every
// later view starts from such a certificate, and so descends from the block.
//
// Three more rules keep an honest operator from voting twice at one rank, even on an
// old disk that nobody exposes, or among enough liars to certify two chains:
//
//  4. A process votes in no view that an earlier one can have entered.
//  5. It signs one commit at each rank.
//  6. It votes only where enough peers vouch for it. From 13 operators up, that keeps it
//     out of a stand-in's views whatever liars do: see lease.go.
//
// Each promise is stored before its message is handed over, and the host sends
// nothing until the store is durable.

// promises is what this operator must never forget.
type promises struct {
	prepared Name
	// timedOut is the Next of the latest timeout.
	timedOut uint64
	// amnesia is the first view that no forgotten signature can concern.
	amnesia uint64
	// stale is set from the discovery of a stale disk until amnesia is known.
	stale bool
}

// trusted reports whether this node knows all that it has signed that matters.
func (m *Machine) trusted() bool {
	return m.startup == nil && m.err == nil && m.view.number >= m.promises.amnesia && m.seated()
}

func (m *Machine) mayVote() bool { return m.unbound() && m.leased() }

// unbound reports whether nothing that this operator signed, or may have signed before this start, keeps it from voting in this view.
func (m *Machine) unbound() bool {
	return m.trusted() && m.view.number >= max(m.promises.timedOut, m.votesFrom)
}

// root returns the block that the next prepare must descend from.
//
// A certificate at or above the last prepare replaces it even if they conflict:
// the last prepare then cannot be certified, and nor can its descendants.
func (m *Machine) root() (Name, bool) {
	root := m.high.Name
	if m.promises.prepared.Above(root.Rank) {
		root = m.promises.prepared
	}
	switch {
	case root.View == m.view.number:
		return root, true
	case m.leader() == m.self:
		return m.opening.High.Name, true
	case m.view.anchor != nil:
		return *m.view.anchor, true
	}
	return Name{}, false
}

// extendsRoot reports whether a block is a proper descendant of the root.
func (m *Machine) extendsRoot(e *entry) bool {
	root, ok := m.root()
	if !ok {
		return false
	}
	path, _ := m.descent(root, e)
	return len(path) > 0
}

// signPrepare votes for a valid block if the rules allow.
func (m *Machine) signPrepare(e *entry) bool {
	name := e.name()
	if !m.mayVote() || e.View != m.view.number || !m.extendsRoot(e) {
		return false
	}
	m.store(e)
	m.promises.prepared = name
	m.storePromises()
	vote := &Prepare{name, m.committee.Sign(m.key, protocol.PurposePrepare, name.Message())}
	m.host.Broadcast(m.prepareMessage(vote))
	m.onPrepare(m.self, vote)
	return true
}

// prepareMessage returns this operator's vote as it is sent: a leader's carries its block.
func (m *Machine) prepareMessage(vote *Prepare) Message {
	if e := m.chain.find(vote.Block); e != nil && Leader(m.genesis, vote.View) == m.self {
		return &Proposal{e.Block, vote.Signature}
	}
	return vote
}

// signCommit votes for an executed block's result if the rules allow.
func (m *Machine) signCommit(e *entry) {
	rank := Rank{max(e.View, e.echoedIn), e.Height}
	if !m.mayVote() || rank.View != m.view.number || rank.Above(m.high.Rank) || !e.ordered {
		return
	}
	e.committed, e.committedAt = true, m.now
	vote := &Commit{Commit: protocol.Commit{View: rank.View, Block: e.hash, Result: *e.result}}
	if earlier, signed := m.view.commits[e.Height]; signed && earlier != vote.Commit {
		return
	}
	m.view.commits[e.Height] = vote.Commit
	vote.Signature = m.committee.Sign(m.key, protocol.PurposeCommit, vote.Message())
	m.host.Broadcast(vote)
	m.onCommit(m.self, vote)
}

// signTimeout leaves every view below next. It never reaches more than one round
// of leaders ahead, which is what lets a stale node bound what it forgot.
func (m *Machine) signTimeout(next uint64) {
	if !m.trusted() {
		return
	}
	if next = min(next, m.renewal()); next > m.promises.timedOut {
		m.promises.timedOut = next
		m.view.quietSince, m.view.rejoinDue = m.now, m.now+m.resendInterval()
	}
	m.storePromises()
	timeout := &Timeout{Pledge{Next: m.promises.timedOut, High: m.high.Rank}, m.high}
	timeout.Signature = m.committee.Sign(m.key, protocol.PurposeTimeout, timeout.Message())
	m.view.timeout = timeout
	m.host.Broadcast(timeout)
	m.onTimeout(m.self, timeout)
}
