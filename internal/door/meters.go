package door

import (
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"slices"
	"sync"
	"time"

	"tidewater/internal/net/budget"
)

// meters charges for the work that no account pays for. A frame of new transactions never comes here.
//
// A stream always has a budget. An address has one only while all clients together are
// over the door's, so that an idle door holds nobody back.
type meters struct {
	secret         uint64
	rate, turnRate budget.Rate

	mu          sync.Mutex
	now         time.Duration // the latest given, since a meter would count a span twice
	door        budget.Meter
	excess      budget.Meter // apart, so that an overload does not set off the limits on addresses
	turns       budget.Meter // of the turnstile
	clockChecks budget.Meter
	addresses   []budget.Meter
	debtors     []*Stream
}

func newMeters(secret uint64) *meters {
	return &meters{secret: secret, rate: doorRate(), turnRate: turnRate(), addresses: make([]budget.Meter, addressSlots)}
}

// key stands for an address's source. It does without maphash, which a simulation cannot seed.
func (m *meters) key(address netip.Addr) uint32 {
	source := budget.Source(address).As16()
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(source[:], m.secret))
	return binary.BigEndian.Uint32(sum[:])
}

func (m *meters) inDebt(address uint32, now time.Duration) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.addressOwes(address, m.advance(now))
}

// takeTurn reports whether the turnstile can afford one more.
func (m *meters) takeTurn(now time.Duration, cost int) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.turns.Take(m.turnRate, m.advance(now), cost)
}

// distrust is for a new stream from an address in debt. It gets only a little of its trickle, or to
// connect again would clear the debt, and what it first wastes beyond that holds up the turnstile.
func (m *meters) distrust(s *Stream, now time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	s.trickle, s.surety = budget.Meter{}, surety
	s.trickle.Fine(trickleRate, m.advance(now), trickleRate.Burst-trickleRate.PerSecond)
}

// charge spends own of a stream's budget, and shared of its address's. A stream in debt is not read.
func (m *meters) charge(s *Stream, now time.Duration, own, shared int) {
	m.mu.Lock()
	now = m.advance(now)
	s.own.Fine(streamRate, now, own)
	s.trickle.Fine(trickleRate, now, shared)
	m.fine(s.address, now, shared)
	if lost := min(shared, s.surety); lost > 0 && !s.trickle.Left(now) {
		s.surety -= lost
		m.turns.Fine(m.turnRate, now, lost)
	}
	m.finishCharge(s, now)
}

// chargeExcess is for a frame that is refused past its stream's allowance, and would have used so many seconds of that.
//
// A cancel can come only after all that was sent before it. So the door reads and refuses for as long
// as it can afford to, and then stops reading only those that send over excessTimes more than they may.
// It never affords those that no pass covers, since they may go on for ever.
func (m *meters) chargeExcess(s *Stream, now time.Duration, cost int, seconds float64) {
	m.mu.Lock()
	now = m.advance(now)
	m.excess.Fine(m.rate, now, cost)
	s.excessPaid = now + time.Duration(min(float64(max(s.excessPaid-now, 0))+seconds/excessTimes*float64(time.Second), float64(2*excessBurst)))
	m.finishCharge(s, now)
}

// finishCharge unlocks mu, and stops reading a stream that has fallen into debt.
func (m *meters) finishCharge(s *Stream, now time.Duration) {
	fell := m.owes(s, now) && !s.overdrawn.Swap(true)
	if fell {
		m.debtors = append(m.debtors, s)
	}
	m.mu.Unlock()
	if fell {
		s.steer()
	}
}

func (m *meters) advance(now time.Duration) time.Duration {
	m.now = max(m.now, now)
	return m.now
}

func (m *meters) fine(address uint32, now time.Duration, cost int) {
	m.door.Fine(m.rate, now, cost)
	m.addresses[address%addressSlots].Fine(addressRate, now, cost)
}

func (m *meters) addressOwes(address uint32, now time.Duration) bool {
	return !m.door.Left(now) && !m.addresses[address%addressSlots].Left(now)
}

func (m *meters) owes(s *Stream, now time.Duration) bool {
	return !s.own.Left(now) || !s.trickle.Left(now) && m.addressOwes(s.address, now) || s.excessPaid > now+excessBurst && (s.allowance.limit.Load() != 0 || !m.excess.Left(now))
}

// call charges an address for an HTTP call, and reports whether it may be made.
func (m *meters) call(address uint32, now time.Duration, cost int) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if now = m.advance(now); m.addressOwes(address, now) {
		return false
	}
	m.fine(address, now, cost)
	return true
}

// clockCheck charges for one at a reserved door, and reports whether it may be made.
func (m *meters) clockCheck(s *Stream, now time.Duration) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	now = m.advance(now)
	return s.clockChecks.Take(streamClockChecks, now, 1) && m.clockChecks.Take(doorClockChecks, now, 1)
}

// forgive reads again from the streams whose debts time has paid.
func (m *meters) forgive(now time.Duration) {
	var cleared []*Stream
	m.mu.Lock()
	m.debtors = slices.DeleteFunc(m.debtors, func(s *Stream) bool {
		if m.owes(s, now) {
			return false
		}
		s.overdrawn.Store(false)
		cleared = append(cleared, s)
		return true
	})
	m.mu.Unlock()
	for _, s := range cleared {
		s.steer()
	}
}
