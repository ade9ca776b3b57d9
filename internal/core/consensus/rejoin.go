package consensus

import (
	"slices"
	"time"

	"tidewater/protocol"
)

const (
	// An operator gets two renewals at once, and then one each renewalCost. Past
	// that ration it must wait until the view is renewableAge old, when one
	// renewal serves all who ask.
	renewalCost  = time.Minute
	renewableAge = 20 * time.Second
	// An operator that enters a view in which it may not vote asks for a renewal after
	// entrySpread, by when its peers have entered too. If the quorum needs it they soon
	// blame the leader, and from then on they ignore the request.
	entrySpread = 100 * time.Millisecond
	// leavingPatience is how many resend intervals a change of view may take.
	leavingPatience = 6
)

// requestRenewal asks for a later view when this node may not vote in a view that
// nobody else means to leave.
func (m *Machine) requestRenewal() {
	if m.startup != nil || !m.seated() || m.mayVote() || m.awaitsLeases() || m.catchingUp() {
		return
	}
	if m.now < m.view.rejoinDue {
		return
	}
	// Liars may have told only this node that they leave. With f+1 honest ones leaving, all will follow.
	if m.heardLeaving() > 2*m.genesis.F() && m.now-m.view.quietSince < leavingPatience*m.resendInterval() {
		return
	}
	m.view.rejoinDue = m.now + m.resendInterval()
	m.peers[m.self].asked = m.view.number + 1
	request := &Rejoin{View: m.view.number}
	request.Signature = m.committee.Sign(m.key, protocol.PurposeRejoin, request.Message())
	m.host.Broadcast(request)
}

// heardLeaving counts the operators that want a later view and can still tell the others so.
func (m *Machine) heardLeaving() (count int) {
	for operator := range m.peers {
		if m.wants(operator) > m.view.number && m.silence(operator) <= m.resendInterval() {
			count++
		}
	}
	return count
}

func (m *Machine) onRejoin(from int, request *Rejoin) {
	if request.View == m.view.number {
		m.peers[from].asked, m.peers[from].askedAt = m.view.number+1, m.now
		m.grantRenewals()
	}
}

// asks reports whether a peer keeps saying that it may not vote in this view.
func (m *Machine) asks(operator int) bool {
	peer := &m.peers[operator]
	return operator != m.self && peer.asked > m.view.number && m.now-peer.askedAt < 2*m.resendInterval()
}

// grantRenewals makes this node wish for a renewal while the requests keep coming. The
// leader stays, so a liar gains no seat by asking.
func (m *Machine) grantRenewals() {
	for operator := range m.peers {
		if peer := &m.peers[operator]; m.asks(operator) && m.pace.blame == blameNone && m.grants(peer) {
			m.view.renewUntil = max(m.view.renewUntil, peer.askedAt+2*m.resendInterval())
		}
	}
}

// grants reports whether a peer may have this view renewed, and charges it for that.
func (m *Machine) grants(peer *peerState) bool {
	switch {
	case peer.renewing == m.view.number+1 || !m.canOrder():
		return true
	case m.chain.final().Watermark() < m.pace.renewedAt:
		// Liars need only one operator to grant a renewal, and each has its own ration.
		// So whatever the last renewal held up must be final first.
		return false
	case m.lacksVotes():
		return true
	case peer.renewals.allows(m.now, renewalCost):
		peer.renewals.spend(m.now, renewalCost)
	case m.now-m.view.enteredAt < renewableAge:
		return false
	}
	peer.renewing = m.view.number + 1
	return true
}

// lacksVotes reports whether finality has stopped short of what this node voted for.
// Operators that are heard, and seem able to vote, may be liars that do not.
func (m *Machine) lacksVotes() bool {
	return m.promises.prepared.Above(m.chain.final().Rank()) && m.now-m.repair.finalAt > m.patience(m.leastAllowance()/2, 0)
}

// canOrder reports whether enough lanes are heard for the watermark, and a quorum
// of their authors may vote in this view. If not, a renewal interrupts nothing and
// is not rationed.
func (m *Machine) canOrder() bool {
	if m.pace.barren-m.pace.renewedAfter > m.genesis.F() {
		return false // one of them was honest, so liars may be withholding their votes
	}
	heard, able := 0, 0
	for operator := range m.peers {
		if m.silence(operator) > m.resendInterval() {
			continue
		}
		heard++
		if peer := &m.peers[operator]; peer.asked <= m.view.number && (peer.pledge == nil || peer.pledge.Next <= m.view.number) {
			able++
		}
	}
	return able >= m.genesis.Quorum() && heard >= m.genesis.N()-m.genesis.F()
}

// deadlocked returns the stale operators once there have been too many for a while, with nothing final.
func (m *Machine) deadlocked() []int {
	if m.now-max(m.repair.finalAt, m.view.enteredAt, m.renewableAt) < leavingPatience*m.resendInterval() {
		return nil
	}
	return m.tooManyStale()
}

// tooManyStale returns the stale operators if no quorum is left to renew the view for them.
// A blank disk is stale too, once there is a sign that the network has run, unless the rest can vouch for it.
func (m *Machine) tooManyStale() (stale []int) {
	var blank []int
	hasRun := false
	for operator := range m.peers {
		said := m.peers[operator].progress
		if operator == m.self {
			said = Progress{Past: m.past(), HasRun: m.hasRun()}
		} else if m.now-m.peers[operator].progressAt > leavingPatience*m.resendInterval() {
			continue
		}
		switch hasRun = hasRun || said.HasRun; said.Past {
		case Lost:
			stale = append(stale, operator)
		case Blank:
			blank = append(blank, operator)
		}
	}
	if known := m.genesis.N() - len(stale) - len(blank); hasRun && !m.suffice(known, len(blank)-1, Blank) {
		stale = append(stale, blank...)
		slices.Sort(stale)
	}
	if len(stale) <= m.genesis.N()-m.genesis.Quorum() {
		return nil
	}
	return stale
}
