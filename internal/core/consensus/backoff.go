package consensus

import (
	"slices"
	"time"

	"tidewater/internal/set"
	"tidewater/protocol"
)

// Patience doubles each time f+1 different leaders have failed, since one of them is honest. It
// lasts only as long as its cause may: else whoever leads next could be that slow on purpose.
// The sign of a cause is the delay of the lanes, which neither a leader nor f liars can raise.
const (
	maxDoublings = 5
	// An honest leader's lag is less than lagPerDelay times the delay.
	lagPerDelay = 3
	// The delay is the worst of late, and fades over delayMemory.
	delayMemory = 2 * time.Second
	// All failures are forgiven after calmTime within the base limits, and otherwise one every forgiveTime.
	calmTime    = 10 * time.Second
	forgiveTime = time.Minute
	// Only so many of an operator's returns count in one halt, so liars that come and go cannot keep patience down for good.
	maxReturns = 3
)

// backoff is what makes patience double.
type backoff struct {
	// failures come in rounds of f+1, oldest first.
	failures               []failure
	delay                  time.Duration
	troubledAt, forgivenAt time.Duration
	halt                   halt
}

// halt is what is known of the leaders' failures since one last made a block final in its own view.
type halt struct {
	// missed has the operators that were away at one of them, and are not back.
	missed  set.Set
	returns [protocol.MaxOperators]uint8
}

// failure is a leader that was too slow, and the delay of the lanes then.
type failure struct {
	leader int
	delay  time.Duration
}

func (m *Machine) doublings() int { return min(len(m.pace.failures)/(m.genesis.F()+1), maxDoublings) }

func (m *Machine) leastAllowance() time.Duration { return baseAllowance + patienceTicks*m.tick }

// justified returns the doublings that the delay accounts for, and one for the load that it does not show.
func (m *Machine) justified() int {
	doublings := 0
	for m.leastAllowance()<<doublings < lagPerDelay*m.pace.delay {
		doublings++
	}
	return doublings + 1
}

func (m *Machine) noteFailure() {
	b, round := &m.pace.backoff, m.genesis.F()+1
	b.troubledAt, b.forgivenAt = m.now, m.now
	if m.halted() {
		b.halt.missed = b.halt.missed.Or(m.away())
	}
	again := slices.ContainsFunc(b.failures[len(b.failures)/round*round:], func(f failure) bool { return f.leader == m.leader() })
	if !again && len(b.failures) < (maxDoublings+1)*round {
		b.failures = append(b.failures, failure{m.leader(), b.delay})
	}
}

func (m *Machine) halted() bool { return m.chain.final().View != m.view.number }

// away returns the operators that cannot be voting. It is for a halt, in which all keep saying how far they have come.
func (m *Machine) away() (away set.Set) {
	for operator := range m.peers {
		if operator != m.self && (m.silence(operator) > m.silenceLimit() || m.now-m.peers[operator].abreastAt > 2*(m.resendInterval()+m.pace.rest)) {
			away.Add(operator)
		}
	}
	return away
}

// noteReturns reports whether an operator that was missed in this halt has just come back.
func (m *Machine) noteReturns() (returned bool) {
	h := &m.pace.halt
	if !m.halted() {
		*h = halt{}
		return false
	}
	for operator := range h.missed.Without(m.away()).All() {
		if h.returns[operator] < maxReturns {
			h.missed = h.missed.Without(set.Of(operator))
			h.returns[operator]++
			returned = true
		}
	}
	return returned
}

// relax undoes the backoff.
func (m *Machine) relax(elapsed time.Duration) {
	b, least := &m.pace.backoff, m.leastAllowance()
	b.delay -= b.delay / 1024 * (1024 * min(elapsed, delayMemory) / delayMemory)
	b.delay = max(b.delay, min(m.host.Delay()-m.host.Rested()-m.pace.rest, least<<maxDoublings/lagPerDelay))
	b.failures = slices.DeleteFunc(b.failures, func(f failure) bool { return lagPerDelay*f.delay > least && b.delay < f.delay/2 })
	// If liars withhold their votes, no leader succeeds while one more operator is away. Patience was not what they lacked.
	if m.noteReturns() {
		b.failures = b.failures[:min(m.doublings(), m.justified()-1)*(m.genesis.F()+1)]
	}
	// While nothing becomes final there may be a cause that no lane shows, and only more patience can outlast it.
	if most := m.justified(); m.doublings() > most && !m.halted() {
		b.failures = b.failures[:most*(m.genesis.F()+1)]
	}

	if m.pace.lag > least {
		b.troubledAt = m.now
	}
	switch {
	case m.now-b.troubledAt > calmTime:
		b.failures = nil
	case m.now-b.forgivenAt > forgiveTime:
		b.failures, b.forgivenAt = b.failures[:max(len(b.failures)-1, 0)], m.now
	}
}
