package consensus

import (
	"slices"
	"time"
)

// viewState is what is forgotten when the view changes.
type viewState struct {
	number    uint64
	enteredAt time.Duration
	// anchor is the certified block that the leader opened the view on.
	anchor *Name
	// proposed has the blocks admitted without a certificate, up to height top.
	proposed map[uint64]*entry
	top      uint64
	// dissenters prepared another block than the one that the leader proposed here.
	dissenters map[int]bool
	// missing is an ancestor that the next proposal lacks.
	missing    gap
	mayPropose bool
	// voting rations prepares, and proposing the leader's blocks.
	voting, proposing budget
	// timeout is the last that this operator signed in this view.
	timeout *Timeout
	// quietSince is when this operator last timed out further, or else when the view began.
	quietSince time.Duration
	// rejoinDue is the earliest time at which it may next ask for a renewal.
	rejoinDue time.Duration
	// A renewal of the view is wished for until renewUntil.
	renewUntil time.Duration
}

// begin forgets the last view.
func (m *Machine) begin(number uint64) {
	next := viewState{number: number, enteredAt: m.now, quietSince: m.now, rejoinDue: m.now + entrySpread,
		proposed: map[uint64]*entry{}, dissenters: map[int]bool{}, mayPropose: true}
	switch {
	case m.startup != nil:
		next.rejoinDue = m.now + m.resendInterval() // it has yet to find out how far behind it is
	case m.promises.timedOut > number:
		next.quietSince = m.view.quietSince
	}
	m.view = next
}

// renewal returns the next view that has the same leader as this one.
func (m *Machine) renewal() uint64 { return m.view.number + uint64(m.genesis.N()) }

func (m *Machine) enter(number uint64) {
	// The last view's blocks stay for the new leader to inherit.
	for hash, e := range m.chain.open {
		if e.View < m.view.number && !e.stored && !e.certified {
			delete(m.chain.open, hash)
		}
	}
	if Leader(m.genesis, number) != m.leader() {
		m.depose()
	}
	for operator := range m.peers {
		m.peers[operator].askingUntil = 0
	}
	m.begin(number)
	m.viewChanges++
	m.changed = true
}

func (m *Machine) onWish(from int, next uint64) {
	m.peers[from].wish, m.peers[from].wishedAt = next, m.now
	m.timeOutIfWanted()
}

// wants returns the view that an operator wishes for or has timed out to.
func (m *Machine) wants(operator int) uint64 {
	peer, next := &m.peers[operator], uint64(0)
	if m.now-peer.wishedAt <= m.silenceLimit() {
		next = peer.wish
	}
	if peer.pledge != nil {
		next = max(next, peer.pledge.Next)
	}
	return next
}

// wanted returns, in rising order, the later view of each operator that wants one.
func (m *Machine) wanted() []uint64 {
	var views []uint64
	for operator := range m.peers {
		if next := m.wants(operator); next > m.view.number {
			views = append(views, next)
		}
	}
	slices.Sort(views)
	return views
}

func (m *Machine) othersWantOut() bool {
	for operator := range m.peers {
		if operator != m.self && m.wants(operator) > m.view.number {
			return true
		}
	}
	return false
}

// timeOutIfWanted joins f+1 operators. Nobody times out alone, so a node that was
// paused or cut off comes back to a view that it may still vote in.
func (m *Machine) timeOutIfWanted() {
	views := m.wanted()
	if len(views) <= m.genesis.F() {
		return
	}
	if next := min(views[len(views)-1-m.genesis.F()], m.renewal()); next > m.promises.timedOut {
		m.signTimeout(next)
	}
}

func (m *Machine) onTimeout(from int, t *Timeout) {
	m.adoptHigh(t.Certificate)
	if peer := &m.peers[from]; peer.pledge == nil || t.Next > peer.pledge.Next {
		pledge := t.Pledge
		peer.pledge = &pledge
	}
	m.timeOutIfWanted()

	var pledges []OperatorPledge
	var views []uint64
	for i := range m.peers {
		if pledge := m.peers[i].pledge; pledge != nil && pledge.Next > m.view.number {
			pledges, views = append(pledges, OperatorPledge{i, *pledge}), append(views, pledge.Next)
		}
	}
	if len(pledges) < m.genesis.Quorum() {
		return
	}
	slices.Sort(views)
	view := views[len(views)-m.genesis.Quorum()]
	pledges = slices.DeleteFunc(pledges, func(p OperatorPledge) bool { return p.Next < view })
	m.onOpening(m.self, &Opening{View: view, High: m.high, Pledges: pledges})
}

func (m *Machine) onOpening(from int, o *Opening) {
	m.adoptHigh(o.High)
	leader := Leader(m.genesis, o.View)
	if o.View > m.view.number {
		m.opening = &Opening{View: o.View, High: m.high, Pledges: o.Pledges}
		m.host.Store(Encode(nil, m.opening))
		m.enter(o.View)
		if leader == m.self {
			m.host.Broadcast(m.opening)
		} else if from != leader {
			m.host.Send(leader, m.opening)
		}
	}
	if o.View == m.view.number && from == leader {
		m.view.anchor, m.changed = &o.High.Name, true
	}
}
