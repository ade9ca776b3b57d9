package consensus

import (
	"slices"
	"time"

	"tidewater/internal/set"
	"tidewater/protocol"
)

// viewState is what is forgotten when the view changes.
type viewState struct {
	number    uint64
	enteredAt time.Duration
	// vouchers have given this process a lease of the view.
	vouchers set.Set
	// hearsay has, for each voucher, the peers that have relayed such a lease.
	hearsay map[int]set.Set
	// anchor is the certified block that the leader opened the view on.
	anchor *Name
	// proposed has the blocks admitted without a certificate, up to height top, which came at topAt.
	proposed map[uint64]*entry
	top      uint64
	topAt    time.Duration
	// commits has what this operator has committed, by height, until that height is final.
	commits map[uint64]protocol.Commit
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
	// wish is the view that this node wants by its own judgement, or zero.
	wish uint64
	// A renewal of the view is wished for until renewUntil.
	renewUntil time.Duration
}

// begin forgets the last view.
func (m *Machine) begin(number uint64) {
	next := viewState{number: number, enteredAt: m.now, quietSince: m.now, rejoinDue: m.now + entrySpread,
		proposed: map[uint64]*entry{}, commits: map[uint64]protocol.Commit{}, dissenters: map[int]bool{}, mayPropose: true}
	switch {
	case m.startup != nil:
		next.rejoinDue = m.now + m.resendInterval() // it has yet to find out how far behind it is
	case m.promises.timedOut > number:
		next.quietSince = m.view.quietSince
	}
	m.view = next
	m.countLeases()
}

// renewal returns the next view that has the same leader as this one.
func (m *Machine) renewal() uint64 { return m.view.number + uint64(m.genesis.N()) }

func (m *Machine) enter(number uint64) {
	// The last view's blocks stay for the new leader to inherit.
	for hash, e := range m.chain.open {
		if e.View >= m.view.number {
			continue
		}
		if e.heardAt = 0; !e.stored && !e.certified {
			delete(m.chain.open, hash)
		}
	}
	// Liars' timeouts can open a view on the way to a renewal, though too few can vote in it.
	stays := Leader(m.genesis, number) == m.leader()
	if stays || m.renewers() > m.genesis.F() {
		m.pace.renewedAt, m.pace.renewedAfter = m.host.Supported(), m.pace.barren
	}
	if !stays {
		m.depose()
	}
	m.begin(number)
	m.viewChanges++
	m.changed = true
}

func (m *Machine) onWish(from int, next uint64) {
	m.peers[from].wish, m.peers[from].wishedAt = next, m.now
	m.timeOutIfWanted()
}

func (m *Machine) onRenew(from int, view uint64) {
	m.peers[from].renewal, m.peers[from].renewalAt = view+uint64(m.genesis.N()), m.now
	m.timeOutIfWanted()
}

// renewers counts the operators that wish to renew this view, or have timed out that far.
func (m *Machine) renewers() (count int) {
	for operator := range m.peers {
		peer := &m.peers[operator]
		if peer.renewal == m.renewal() && m.now-peer.renewalAt <= m.silenceLimit() || m.wants(operator) >= m.renewal() {
			count++
		}
	}
	return count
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

// wantedBy returns the latest view below the renewal such that count operators
// want it or a later one. Wishes for the renewal do not count, or liars could
// add to them and name any leader.
func (m *Machine) wantedBy(count int) uint64 {
	var buffer [protocol.MaxOperators]uint64
	views := buffer[:len(m.peers)]
	for operator := range views {
		if next := m.wants(operator); next < m.renewal() {
			views[operator] = next
		}
	}
	slices.Sort(views)
	return views[len(views)-count]
}

// wantsOut reports whether an operator blames the leader, or may not vote in this view.
func (m *Machine) wantsOut(operator int) bool {
	return m.wants(operator) > m.view.number || m.asks(operator)
}

// othersWantOut reports whether a live peer wants a later view. It ignores
// silent peers, because their timeouts never lapse.
func (m *Machine) othersWantOut() bool {
	for operator := range m.peers {
		if operator != m.self && m.wantsOut(operator) && m.silence(operator) <= m.silenceLimit() {
			return true
		}
	}
	return false
}

// timeOutIfWanted wishes for what this node or f+1 operators want, and times out with 2f+1.
// Of those, f+1 are honest and have told everyone, so all will follow. Nobody times out alone
// then, whatever liars tell it, and a node that was cut off comes back to a view that it may vote in.
func (m *Machine) timeOutIfWanted() {
	f, own, left := m.genesis.F(), &m.peers[m.self], max(m.view.number, m.promises.timedOut)
	switch next := max(m.view.wish, m.wantedBy(f+1)); {
	case next > left && (next != own.wish || m.now-own.wishedAt >= wishInterval):
		own.wish, own.wishedAt = next, m.now
		m.host.Broadcast(&Wish{next})
	case own.wish > left && m.now-own.wishedAt > m.resendInterval():
		// Withdraw the wish. Peers with slack would otherwise keep it for seconds,
		// and add it to another operator's later wish.
		own.wish = 0
		m.host.Broadcast(&Wish{})
	}
	granted := m.now < m.view.renewUntil && m.pace.blame == blameNone && left == m.view.number
	if next := m.renewal(); (granted || m.renewers() > f) && next > left && (next != own.renewal || m.now-own.renewalAt >= wishInterval) {
		own.renewal, own.renewalAt = next, m.now
		m.host.Broadcast(&Renew{m.view.number})
	}
	next := m.wantedBy(2*f + 1)
	if m.renewers() > 2*f {
		next = m.renewal()
	}
	if next > left {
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
