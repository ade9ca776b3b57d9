package consensus

import (
	"time"

	"tidewater/internal/set"
)

// A process whose link to a peer is cut asks its other peers to fetch that one's lease. Leases are not
// signed, so it believes one only from f+1 of them. One of those is honest, and heard it from the voucher itself.

// relays is this node's part in that.
type relays struct {
	// needed says that this process has had to ask since it was last leased without.
	needed  bool
	askedAt time.Duration
	// handled has when each kind of Relay last came from each peer. There are under 3n² of those.
	handled map[relayKey]time.Duration
}

type relayKey struct{ from, seat, voucher int }

// askRelays asks for the leases of the peers that have not spoken of this view.
func (m *Machine) askRelays() {
	if m.leased() {
		m.relays.needed = m.relays.needed && len(m.view.hearsay) > 0
		return
	}
	since := max(m.relays.askedAt, m.view.enteredAt)
	again := m.relays.needed && m.relays.askedAt <= m.view.enteredAt // or each change of view would wait
	if !m.unbound() || m.view.vouchers.Len() <= m.genesis.F() || m.now-since < askInterval && !again {
		return
	}
	m.relays.needed, m.relays.askedAt = true, m.now
	for voucher := range m.peers {
		if voucher == m.self || m.view.vouchers.Has(voucher) || m.peers[voucher].lease.to >= m.view.number {
			continue
		}
		for relay := range m.view.vouchers.All() {
			m.host.Send(relay, &Relay{Seat: m.self, Voucher: voucher})
		}
	}
}

func (m *Machine) onRelay(from int, r *Relay) {
	switch asks := r.Lease == nil; {
	case r.Seat == m.self:
		if !asks {
			m.onHearsay(from, r.Voucher, r.Lease)
		}
	case r.Voucher == m.self:
		if lease := m.leaseOf(r.Seat); asks && lease != nil && m.rationRelay(from, r) {
			m.host.Send(from, &Relay{r.Seat, r.Voucher, lease})
		}
	case asks && from == r.Seat && m.rationRelay(from, r):
		m.host.Send(r.Voucher, r)
	case !asks && from == r.Voucher && m.rationRelay(from, r):
		m.host.Send(r.Seat, r)
	}
}

// rationRelay counts each seat apart, so that no liar can use up what a relay may do for another.
func (m *Machine) rationRelay(from int, r *Relay) bool {
	key := relayKey{from, r.Seat, r.Voucher}
	if at, ok := m.relays.handled[key]; ok && m.now-at < askInterval/4 {
		return false
	} else if m.relays.handled == nil {
		m.relays.handled = map[relayKey]time.Duration{}
	}
	m.relays.handled[key] = m.now
	return true
}

func (m *Machine) onHearsay(relay, voucher int, l *Lease) {
	if l.Process != m.leases.process || m.view.number < l.From || l.To < m.view.number {
		return
	}
	if m.view.hearsay == nil {
		m.view.hearsay = map[int]set.Set{}
	}
	if m.view.hearsay[voucher] = m.view.hearsay[voucher].Or(set.Of(relay)); m.view.hearsay[voucher].Len() > m.genesis.F() {
		m.view.vouchers.Add(voucher)
		m.changed = true
	}
}
