package consensus

import (
	"cmp"
	"slices"
	"time"
)

// Blame says why a leader should be replaced, or is empty.
type Blame string

const (
	blameNone         Blame = ""
	blameHungUp       Blame = "its connections ended"
	blameSilent       Blame = "it is silent"
	blameCaught       Blame = "it is caught offending"
	blameDisqualified Blame = "its lane was put out"
	blameChange       Blame = "it holds back a change of committee"
	blameLag          Blame = "its blocks trail the lanes"
	blameTwoBlocks    Blame = "it proposed two blocks for one height"
	blameStarving     Blame = "finality waits for operators that it starves"
	blameStuck        Blame = "nothing becomes final"
)

// Disconnected says that a peer's connections for votes and for its lane have
// both ended. That reveals a stopped process much sooner than its silence
// would.
func (m *Machine) Disconnected(now time.Duration, peer int) { m.peers[peer].hungUpAt = now }

// leaderHungUp ignores connections that were lost in an outage, which may just be slow to come back.
func (m *Machine) leaderHungUp() bool {
	at := m.peers[m.leader()].hungUpAt
	return at > m.pace.excusedUntil && m.now-at >= hangUpGrace
}

// leaderSilent heeds blocks too, since a slow disk holds up the leader's lane and not those.
func (m *Machine) leaderSilent() bool {
	return min(m.silence(m.leader()), m.now-m.view.topAt, m.now-m.pace.excusedUntil) > m.silenceLimit()
}

func (m *Machine) findBlame() Blame {
	switch p := &m.pace; {
	case m.now <= p.graceUntil:
		// Receipts wait on a restart, and a leader may take seconds longer than the rest to read its disk.
		if m.now <= p.excusedUntil || !m.hasRun() || !m.leaderSilent() {
			return blameNone
		}
	case m.now <= p.excusedUntil:
		return m.offence() // which may be the very cause of this node's trouble
	}
	return cmp.Or(m.absence(), m.offence(), m.badBlocks(), m.lateFinality())
}

func (m *Machine) absence() Blame {
	switch {
	case m.leaderHungUp():
		return blameHungUp
	case m.leaderSilent():
		return blameSilent
	}
	return blameNone
}

// offence blames a leader that is Caught or Disqualified. While finality is
// late it overlooks Disqualified: operators' opinions differ, so liars could
// otherwise join a different honest operator each time and depose every leader.
func (m *Machine) offence() Blame {
	switch leader := m.leader(); {
	case leader == m.self:
	case m.standing.Caught(leader):
		return blameCaught
	case m.standing.Disqualified(leader) && (m.host.Supported()-m.chain.final().Watermark()).Duration() < maxSlack:
		return blameDisqualified
	}
	return blameNone
}

func (m *Machine) badBlocks() Blame {
	switch {
	case m.changeOverdue():
		return blameChange
	case len(m.view.dissenters) > m.genesis.F(): // one of them is honest
		return blameTwoBlocks
	case m.pace.lag > m.allowance() && m.leader() != m.self && !m.votersLag():
		return blameLag
	}
	return blameNone
}

// votersLag reports whether the leader has done its part while a quorum's acks are late: this node has prepared timely blocks,
// and the first that is not certified waits for voters that have no complaint. A vote needs every lane, so it is later than most acks.
func (m *Machine) votersLag() bool {
	next, last := m.nextProposal(m.chain.tip().Height), m.chain.find(m.promises.prepared.Block)
	if next == nil || last == nil || next.Rank().Above(last.Rank()) {
		return false
	}
	lateAcks := m.attainable() < m.host.Supported() || m.now-m.pace.lackedAt <= m.leastAllowance()/2
	timely := (m.pace.due - last.Watermark()).Duration() <= m.allowance()/2
	stuck := (m.host.Supported()-next.Watermark()).Duration()+m.host.Rested() > stuckFinality*m.leastAllowance()
	return lateAcks && timely && !stuck && m.stillWorking(next, (*peerState).prepared)
}

// lateFinality judges the wait of the blocks that this node has committed. A leader that starves a few honest
// nodes leaves finality to the liars, and those nodes wish to leave. Otherwise commits are late
// because others are still executing, and a new leader would not help.
func (m *Machine) lateFinality() Blame {
	i := slices.IndexFunc(m.chain.ordered, func(e *entry) bool { return e.committed && e.View == m.view.number })
	if i < 0 {
		return blameNone
	}
	oldest := m.chain.ordered[i]
	switch waited := m.now - max(oldest.committedAt, m.pace.excusedUntil, m.pace.graceUntil); {
	case min(m.pace.lag, m.allowance())+waited > m.allowance()+baseSilence && m.othersWantOut() && !m.stillWorking(oldest, (*peerState).committed):
		return blameStarving
	case min(waited, m.now-m.repair.finalAt) > stuckFinality*m.allowance():
		return blameStuck
	}
	return blameNone
}

// stillWorking reports whether more than f operators have neither voted for a block nor wished
// to leave. One of them is honest, and would have wished if the leader were starving it.
func (m *Machine) stillWorking(e *entry, voted func(*peerState, Rank) bool) bool {
	count := 0
	for operator := range m.peers {
		if !voted(&m.peers[operator], e.Rank()) && !m.wantsOut(operator) {
			count++
		}
	}
	return count > m.genesis.F()
}

func (p *peerState) prepared(r Rank) bool  { return p.prepare != nil && !r.Above(p.prepare.Rank) }
func (p *peerState) committed(r Rank) bool { return p.commit != nil && !r.Above(p.commit.rank()) }
