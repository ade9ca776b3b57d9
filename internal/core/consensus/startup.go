package consensus

import "time"

const askInterval = 200 * time.Millisecond

// Past is what an operator knows of all that it has signed.
type Past uint8

const (
	// Known is all of it, as far as the operator can tell.
	Known Past = iota
	// Blank means that the disk has never been through a start-up exchange. The
	// operator may be new, or may have lost its disk.
	Blank
	// Lost means that it has proof of a stale disk, and may not yet vote again.
	Lost
)

func (m *Machine) past() Past {
	switch {
	case m.promises.stale || m.view.number < m.promises.amnesia:
		return Lost
	case !m.promised:
		return Blank
	}
	return Known
}

// startup is the exchange that opens every start, because an old copy of a disk
// looks just like a restart.
type startup struct {
	// answers has each peer's latest.
	answers []*Answer
	// Nobody is asked before begins.
	begins, askNext time.Duration
	// high is the rank of the highest certificate that was on the disk.
	high Rank
	// timedOut is the latest view that an answering peer claims to have timed out to.
	timedOut uint64
	// endedIn is the view when enough had answered.
	endedIn uint64
}

// awaits reports whether a peer has yet to answer from a past that it knows.
func (s *startup) awaits(peer int) bool {
	return s.answers[peer] == nil || s.answers[peer].Past != Known
}

func (s *startup) count(matches func(*Answer) bool) (count int) {
	for _, answer := range s.answers {
		if answer != nil && matches(answer) {
			count++
		}
	}
	return count
}

func (s *startup) from(past Past) int { return s.count(func(a *Answer) bool { return a.Past == past }) }

// MarkStale says that records may be missing, as when the log is damaged. Call it
// after the last Restore, and before the start-up exchange is over.
func (m *Machine) MarkStale() {
	if !m.promises.stale {
		m.promises.stale = true
		m.storePromises()
	}
}

// MarkHasRun says that the network has certified a block, whatever the disks of today may hold.
func (m *Machine) MarkHasRun() { m.knownToHaveRun = true }

// MarkKeyHasRun says that this operator's key may have signed before. Call it before the first Step.
func (m *Machine) MarkKeyHasRun() { m.keyHasRun = true }

// awaitsHistory reports whether the disk is blank though the key is not new, and no peer has shown
// a certificate yet. Every operator may be in that state, so a first block could be a second one.
func (m *Machine) awaitsHistory() bool { return m.keyHasRun && m.founding() }

func (m *Machine) hasRun() bool { return m.knownToHaveRun || m.high.Height > 0 }

// Displaced says that another process has signed with this operator's key since
// Start, so this disk is now stale. The machine signs nothing more, and repeats
// the start-up exchange at the time resume. A later call replaces that time.
func (m *Machine) Displaced(resume time.Duration) {
	m.MarkStale()
	m.askAgain(resume)
}

func (m *Machine) askAgain(begins time.Duration) {
	m.nonce, m.exchanged = m.nonce+1, nil
	m.startup = &startup{answers: make([]*Answer, m.genesis.N()), begins: begins, askNext: begins, high: m.high.Rank}
}

func (m *Machine) ask() {
	s := m.startup
	if m.doubts() {
		s = m.exchanged
	}
	if s == nil || m.now < s.askNext {
		return
	}
	s.askNext = m.now + askInterval
	for peer := range s.answers {
		if peer != m.self && s.awaits(peer) {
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
	answer := &Answer{
		Nonce: ask.Nonce, Past: m.past(), HasRun: m.hasRun() || m.awaitsHistory(), TimedOut: m.promises.timedOut, High: m.high, Taken: m.chain.final().Cut[from].Height,
		Prepare: peer.prepare, Commit: peer.commit, Pledge: peer.pledge, Lane: m.host.Latest(from),
	}
	if m.view.number > m.high.View {
		answer.Opening = m.opening
	}
	m.host.Send(from, answer)
}

func (m *Machine) onAnswer(from int, answer *Answer) {
	s := m.startup
	if s == nil {
		if m.doubts() && answer.Nonce == m.nonce && m.exchanged.awaits(from) && m.ofTerm(answer.High.View) {
			m.exchanged.answers[from] = answer
			m.reviewVotesFrom()
		}
		m.onPolled(from, answer)
		return
	}
	if answer.Nonce != m.nonce || !s.awaits(from) || !m.ofTerm(answer.High.View) || !m.ofTerm(m.view.number) {
		return
	}
	s.answers[from] = answer
	s.timedOut = max(s.timedOut, answer.TimedOut)
	if forgotLane := len(answer.Lane) > 0 && m.host.Forgot(answer.Lane); forgotLane || m.forgotVote(answer) || m.forgotTaken() {
		m.MarkStale()
	}
	m.adoptHigh(answer.High)
	if answer.Opening != nil {
		m.onOpening(from, answer.Opening)
	}
	if m.awaitsHistory() {
		s.answers[from] = nil // so that it is asked again
		return
	}
	if founds := m.founding() && m.awaited() == nil; !founds && !m.vouchedFor() {
		return
	}

	// To enter a view, an earlier self needed a quorum's timeouts. An honest
	// one of that quorum has now answered, with its timeout and with proof of a
	// view at most one round below it.
	entered := max(m.view.number, min(s.timedOut, m.renewal()))
	if !m.founding() {
		// Liars may have kept back the proof of an old disk. It still signs timeouts, so that all can restart at once.
		m.votesFrom, m.exchanged, s.endedIn = entered+1, s, m.view.number
	}
	stale := m.promises.stale
	if stale {
		// The forgotten self's own timeouts reached at most one round further.
		m.promises.amnesia = max(m.promises.amnesia, entered+uint64(m.genesis.N()))
		m.promises.stale = false
	} else {
		m.view.rejoinDue = m.now
	}
	m.leases.from = max(m.promises.timedOut, m.promises.amnesia) + 1
	if stale || !m.promised {
		m.storePromises()
	}
	m.startup, m.greeted, m.changed = nil, m.high.Height, true
	m.host.Rejoined(stale)
}

// vouchedFor reports whether enough peers have answered who would remember this operator.
func (m *Machine) vouchedFor() bool {
	if m.promises.stale {
		return m.startup.from(Known) >= m.genesis.Quorum()
	}
	return m.suffice(m.startup.from(Known), m.startup.from(Blank), m.past())
}

// suffice reports whether so many peers are enough for an operator that has no proof of a stale disk.
// Blank disks pass for a committee's newcomers, of whom there are at most f.
func (m *Machine) suffice(known, blank int, past Past) bool {
	newcomers := m.genesis.F()
	if past != Known {
		newcomers--
	}
	return known+min(blank, newcomers) >= m.genesis.Quorum()-1
}

// founding reports whether, for all that this operator knows, the network is new.
func (m *Machine) founding() bool { return m.startup != nil && m.past() == Blank && !m.hasRun() }

// awaited returns, while this operator is founding, the peers that have not yet
// said that they know of no history either. It needs all of them, because any
// unheard peer may hold a history.
func (m *Machine) awaited() (operators []int) {
	if !m.founding() {
		return nil
	}
	for operator, answer := range m.startup.answers {
		if operator != m.self && (answer == nil || answer.HasRun) {
			operators = append(operators, operator)
		}
	}
	return operators
}

// forgotTaken reports whether an honest peer's final block takes more of the own lane than the
// disk holds. Peers that have had new disks themselves may have no header to prove it.
func (m *Machine) forgotTaken() bool {
	return m.startup.count(func(a *Answer) bool { return m.host.Unsigned(a.Taken) }) > m.genesis.F()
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
