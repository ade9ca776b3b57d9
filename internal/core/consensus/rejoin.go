package consensus

import (
	"time"

	"tidewater/protocol"
)

const (
	askInterval = 200 * time.Millisecond
	// An operator is granted two renewals at once, and then one each renewalCost.
	// Past that it waits until the view is renewableAge old, which all who ask share.
	renewalCost  = time.Minute
	renewableAge = 20 * time.Second
	// An operator that enters a view in which it may not vote asks for a renewal after
	// entrySpread, by when its peers have entered too. If the quorum needs it they soon
	// blame the leader, and from then on they ignore the request.
	entrySpread = 100 * time.Millisecond
	// leavingPatience is how many resend intervals a change of view may take.
	leavingPatience = 6
	// A request for a renewal stands for askingLasts resend intervals, which outlasts that.
	askingLasts = leavingPatience + 2
)

// startup is the exchange that opens every start, because an old copy of a disk
// looks just like a restart.
type startup struct {
	answered []bool
	answers  int
	// Nobody is asked before begins.
	begins, askNext time.Duration
	// high is the rank of the highest certificate that was on the disk.
	high Rank
	// timedOut is the latest view that an answering peer claims to have timed out to.
	timedOut uint64
}

// MarkStale says that records may be missing, as when the log is damaged. Call it
// after the last Restore and before Start.
func (m *Machine) MarkStale() {
	if !m.promises.stale {
		m.promises.stale = true
		m.storePromises()
	}
}

// Displaced says that another process has signed with this operator's key since Start.
// That leaves this one as ignorant as a stale disk does. It signs nothing more, and
// at resume it goes through the start-up exchange again. A later call puts that off.
func (m *Machine) Displaced(resume time.Duration) {
	m.MarkStale()
	m.askAgain(resume)
}

func (m *Machine) askAgain(begins time.Duration) {
	m.nonce++
	m.startup = &startup{answered: make([]bool, m.genesis.N()), begins: begins, askNext: begins, high: m.high.Rank}
}

func (m *Machine) ask() {
	s := m.startup
	if s == nil || m.now < s.askNext {
		return
	}
	s.askNext = m.now + askInterval
	for peer, answered := range s.answered {
		if peer != m.self && !answered {
			m.host.Send(peer, &Ask{m.nonce})
		}
	}
}

// onAsk answers whatever state this node is in, so that all can start at once.
func (m *Machine) onAsk(from int, ask *Ask) {
	if !m.serves(from) {
		return
	}
	peer := &m.peers[from]
	peer.askingUntil = 0 // it has restarted, perhaps on its current disk
	answer := &Answer{
		Nonce: ask.Nonce, TimedOut: m.promises.timedOut, High: m.high,
		Prepare: peer.prepare, Commit: peer.commit, Pledge: peer.pledge, Lane: m.host.Latest(from),
	}
	if m.view.number > m.high.View {
		answer.Opening = m.opening
	}
	m.host.Send(from, answer)
}

func (m *Machine) onAnswer(from int, answer *Answer) {
	s := m.startup
	if s == nil || answer.Nonce != m.nonce || s.answered[from] || !m.ofTerm(answer.High.View) || !m.ofTerm(m.view.number) {
		return
	}
	s.answered[from] = true
	s.answers++
	s.timedOut = max(s.timedOut, answer.TimedOut)
	if forgotLane := len(answer.Lane) > 0 && m.host.Forgot(answer.Lane); forgotLane || m.forgotVote(answer) {
		m.MarkStale()
	}
	m.adoptHigh(answer.High)
	if answer.Opening != nil {
		m.onOpening(from, answer.Opening)
	}

	stale := m.promises.stale
	if s.answers < m.genesis.Quorum()-1 || stale && s.answers < m.genesis.Quorum() {
		return
	}
	if stale {
		// To enter a view, the forgotten self needed a quorum's timeouts. An honest
		// one of that quorum has now answered, with its timeout and with proof of a
		// view at most one round below it. From the last view that the forgotten self
		// can have entered, its own timeouts reached at most one round further.
		entered := max(m.view.number, min(s.timedOut, m.renewal()))
		m.promises.amnesia = max(m.promises.amnesia, entered+uint64(m.genesis.N()))
		m.promises.stale = false
		m.storePromises()
	}
	m.startup, m.greeted, m.changed = nil, m.high.Height, true
	m.host.Rejoined(stale)
}

// forgotVote reports whether an answer holds a signature of this operator that the
// disk does not account for. What an earlier committee signed ended with its seam.
func (m *Machine) forgotVote(answer *Answer) bool {
	known := &m.promises
	since := max(known.amnesia, m.committee.FirstView())
	if p := answer.Prepare; p != nil && p.View >= since && p.Name != known.prepared &&
		!known.prepared.Above(p.Rank) && p.verify(m.genesis, m.self) == nil {
		return true
	}
	if c := answer.Commit; c != nil && c.View >= since && c.rank().Above(m.startup.high) &&
		c.verify(m.genesis, m.self) == nil {
		return true
	}
	p := answer.Pledge
	return p != nil && p.Next > max(known.timedOut, since) && p.verify(m.genesis, m.self) == nil
}

// requestRenewal asks for a later view when this node may not vote in a view that
// nobody else means to leave.
func (m *Machine) requestRenewal() {
	if m.startup != nil || !m.seated() || m.mayVote() || m.catchingUp() || m.now < m.view.rejoinDue {
		return
	}
	// Liars may have told only this node that they leave. With f+1 honest ones leaving, all will follow.
	if m.heardLeaving() > 2*m.genesis.F() && m.now-m.view.quietSince < leavingPatience*m.resendInterval() {
		return
	}
	m.view.rejoinDue = m.now + m.resendInterval()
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

// onRejoin makes this node wish for a renewal while the requests keep coming. The
// leader stays, so a liar gains no seat by asking.
func (m *Machine) onRejoin(from int, request *Rejoin) {
	peer := &m.peers[from]
	if request.View != m.view.number {
		return
	}
	until := m.now + askingLasts*m.resendInterval()
	if peer.askedFor += until - peer.askingUntil; m.now >= peer.askingUntil {
		peer.askedFor = 0
	}
	if peer.askingUntil = until; m.pace.blaming {
		return
	}
	if peer.renewing != m.view.number+1 && m.canOrder() {
		// Liars need only one operator to grant a renewal, and each has its own ration.
		// So whatever the last renewal held up must be final first.
		if m.chain.final().Watermark() < m.pace.renewedAt {
			return
		}
		if peer.renewals.allows(m.now, renewalCost) {
			peer.renewals.spend(m.now, renewalCost)
		} else if m.now-m.view.enteredAt < renewableAge {
			return
		}
		peer.renewing = m.view.number + 1
	}
	m.view.renewUntil = m.now + 2*m.resendInterval()
}

// canOrder reports whether enough lanes are heard for the watermark, and a quorum
// of their authors has not left this view. If not, a renewal interrupts nothing and
// is not rationed.
func (m *Machine) canOrder() bool {
	heard, able := 0, 0
	for operator := range m.peers {
		if m.silence(operator) > m.resendInterval() {
			continue
		}
		heard++
		if pledge := m.peers[operator].pledge; pledge == nil || pledge.Next <= m.view.number {
			able++
		}
	}
	return able >= m.genesis.Quorum() && heard >= m.genesis.N()-m.genesis.F()
}

// deadlocked returns the stale operators if no quorum is left to renew the view for them.
// One that asks for a renewal is stale unless it has timed out, in which case it repeats
// its timeout as often as its request.
func (m *Machine) deadlocked() (stale []int) {
	if m.now-max(m.repair.finalAt, m.view.enteredAt) < leavingPatience*m.resendInterval() {
		return nil
	}
	for operator := range m.peers {
		peer := &m.peers[operator]
		asking := m.now < peer.askingUntil && peer.askedFor >= 2*m.resendInterval() || operator == m.self && m.view.number < m.promises.amnesia
		if asking && (peer.pledge == nil || peer.pledge.Next <= m.view.number) {
			stale = append(stale, operator)
		}
	}
	if len(stale) <= m.genesis.N()-m.genesis.Quorum() {
		return nil
	}
	return stale
}
