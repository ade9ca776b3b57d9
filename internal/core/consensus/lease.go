package consensus

import "time"

// A process cannot tell that it was paused while another used its key, but its peers can. Each vouches
// for the last process that claimed a seat, in views that it had yet to reach at that claim. So it
// vouches for one process in each view. A process votes in a view only once enough peers have vouched for it there.

// views is a range, which is empty if from is above to.
type views struct{ from, to uint64 }

// tenancy is what this node knows of the process that last claimed a peer's seat.
type tenancy struct {
	process uint64 // or zero
	// from is the first view in which this node has vouched for no other.
	from uint64
}

// leases is this process's part in them.
type leases struct {
	process uint64
	// from is past every view that an earlier process can have timed out to, and so vouched in.
	from uint64
	// vouched is what peers were last told of vouchable.
	vouched   views
	claimedAt time.Duration
}

// vouchable returns the views that this node has entered or timed out to, without those
// in which its own earlier process can have vouched.
func (m *Machine) vouchable() views {
	return views{max(m.votesFrom, m.leases.from), max(m.view.number, m.promises.timedOut)}
}

func (m *Machine) onClaim(from int, c *Claim) {
	switch tenant := &m.peers[from].tenant; {
	case tenant.process == 0:
		tenant.process = c.Process
	case tenant.process != c.Process:
		*tenant = tenancy{c.Process, m.vouchable().to + 1}
	}
	if m.serves(from) {
		m.vouchFor(from)
	}
}

// vouch tells every peer of the views that this node has reached since the last call.
func (m *Machine) vouch() {
	if span := m.vouchable(); m.startup == nil && span != m.leases.vouched {
		m.leases.vouched = span
		for peer := range m.peers {
			m.vouchFor(peer)
		}
	}
}

func (m *Machine) vouchFor(peer int) {
	if lease := m.leaseOf(peer); lease != nil {
		m.host.Send(peer, lease)
	}
}

// leaseOf returns what this node says of a peer's seat, or nil.
func (m *Machine) leaseOf(peer int) *Lease {
	tenant, span := m.peers[peer].tenant, m.leases.vouched
	if tenant.process == 0 || span.to == 0 {
		return nil
	}
	return &Lease{tenant.process, max(tenant.from, span.from), span.to}
}

func (m *Machine) onLease(from int, l *Lease) {
	if l.Process == m.leases.process {
		m.peers[from].lease = views{l.From, l.To}
		m.countLeases()
	}
}

// countLeases notes what peers have said of this view. None can take back its word.
func (m *Machine) countLeases() {
	for peer := range m.peers {
		if lease := m.peers[peer].lease; lease.from <= m.view.number && m.view.number <= lease.to {
			m.view.vouchers.Add(peer)
			m.changed = true
		}
	}
}

// vouchersNeeded is how many of its 4f peers must vouch for a process. Two sets of floor(5f/2)+1 share an honest
// peer. Below 13 operators that takes every live peer once f are dead, so those networks leave room for one cut link
// with no relay, as 0.7.0 has none.
func vouchersNeeded(f int) int { return min(5*f/2+1, 3*f-1) }

// leased reports whether this view is this process's to vote in. Only a network's founders vote in view 0.
func (m *Machine) leased() bool {
	return m.view.number == 0 || m.view.vouchers.Len() >= vouchersNeeded(m.genesis.F())
}

// awaitsLeases reports whether this node lacks only leases for its vote, and too few peers have spoken to tell whether they will come.
func (m *Machine) awaitsLeases() bool {
	spoken := 0
	for peer := range m.peers {
		if m.peers[peer].lease.to >= m.view.number {
			spoken++
		}
	}
	return m.unbound() && !m.leased() && spoken < vouchersNeeded(m.genesis.F())
}

// claimAgain repeats the claim while leases are missing, since either may have been lost.
func (m *Machine) claimAgain() {
	if m.unbound() && !m.leased() && m.now-max(m.leases.claimedAt, m.view.enteredAt) >= askInterval {
		m.leases.claimedAt = m.now
		m.host.Broadcast(&Claim{m.leases.process})
	}
}
