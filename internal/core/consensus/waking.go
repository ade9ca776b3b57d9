package consensus

import "time"

// longPause is less than a stand-in needs to start and get its vote.
const longPause = time.Second

// waking is the poll that follows a pause, in which a stand-in may have used this operator's key.
// Like any start, that one voted only in views after the one in which this process paused.
type waking struct {
	pausedIn    uint64
	at, askNext time.Duration
	answered    map[int]bool
	timedOut    uint64
}

func (m *Machine) setNow(now time.Duration) {
	if now-m.now > longPause+max(m.tick, m.pace.rest) {
		pausedIn := m.view.number
		if m.waking != nil {
			pausedIn = m.waking.pausedIn
		}
		m.waking = &waking{pausedIn: pausedIn, at: now, answered: map[int]bool{}}
	}
	m.now = now
}

// unsureOfView reports whether a stand-in may have voted in this view, for all that this process knows yet.
func (m *Machine) unsureOfView() bool { return m.waking != nil && m.view.number > m.waking.pausedIn }

func (m *Machine) askAfterPause() {
	if w := m.waking; w != nil && m.now >= w.askNext {
		w.askNext = m.now + askInterval
		m.Poll(m.now)
	}
}

func (m *Machine) onAnswerAfterPause(from int, askedAt time.Duration, answer *Answer) {
	w := m.waking
	if w == nil || askedAt < w.at || !m.ofTerm(answer.High.View) || !m.ofTerm(m.view.number) {
		return
	}
	w.answered[from], w.timedOut = true, max(w.timedOut, answer.TimedOut)
	if m.adoptView(from, answer); len(w.answered) < m.genesis.Quorum()-1 {
		return
	}
	if entered := m.lastEntered(w.timedOut); entered > w.pausedIn {
		m.votesFrom = max(m.votesFrom, entered+1)
	}
	m.waking, m.changed = nil, true
}
