package admit

import (
	"encoding/binary"
	"math"
	"time"

	"tidewater/protocol"
	"tidewater/protocol/advice"
)

// These times are in seconds.
const (
	// Doors' grants differ a little, and a client keeps to one of them. So each admits leeway times its own.
	leeway = 1.1
	// burst is how far a connection may run ahead. It covers the client's own burst, and what a stall on the way bunches up.
	burst = 0.75
	// What is admitted past that costs penalty times as much, so that it does not pay to ignore a grant.
	penalty = 1.2
	// A frame's chance then falls by a factor of e with each taper of debt, and is none after maxTapers.
	taper        = 1.25
	taperFrames  = 6   // or each so many frames, if they are long
	backlogTaper = 0.4 // and with so much backlog
	maxTapers    = 3
	// Urgent bundles may run urgentLoan calls further ahead.
	urgentLoan = 256
	// What follows a refused bundle is refused too, for holeLife. By then it has been sent again, or other operators have admitted it.
	holeLife = 500 * time.Millisecond
	maxHoles = 64
	// As much again as the allowance is worth holding, with a burst of heldBurst. What expires copyAge before an earlier bundle is taken for a copy.
	heldBurst = 3
	copyAge   = protocol.Second / 20
)

// Meter holds one connection to its allowance, before any check. It belongs to whoever reads the connection.
//
// Whatever one door admits, all operators must order. So it refuses by a frame's Lot, which is the same at every door.
type Meter struct {
	began, at time.Duration
	allowance float64
	// These are how many seconds of the allowance are owed for what was admitted, and would be for all that was offered.
	debt, claimed float64
	backlog       float64
	// offered fades over a second, and urgent is the weight of urgent bundles that the allowance has yet to cover.
	offered, urgent float64
	held            float64        // like debt, for Holds
	latest          protocol.Stamp // expiry
	stopped         bool           // see extend
	// holes has the last refused bundle of each chain, and when its first was refused.
	holes map[uint64]time.Duration
}

// NewMeter returns one for a connection that has just been given an allowance.
func NewMeter(now time.Duration) *Meter { return &Meter{began: now, at: now} }

// SetBacklog gives the time that the connection's frames wait in its socket and at its door. A late door has no burst to give.
func (m *Meter) SetBacklog(backlog time.Duration) { m.backlog = backlog.Seconds() }

// Lot returns the number in [0, 1) that a frame's first ID draws. A sender can search for good ones, but gains only a few tapers.
func Lot(id *protocol.ID) float64 { return float64(endOf(id)>>11) / (1 << 53) }

func endOf(id *protocol.ID) uint64 { return binary.LittleEndian.Uint64(id[24:]) }

// offer counts a frame, and returns its cost in seconds.
func (m *Meter) offer(now time.Duration, allowance, weight float32) float64 {
	rate, elapsed := leeway*float64(allowance), max(now-m.at, 0).Seconds()
	// An allowance that has risen covers a debt sooner. One that has fallen takes longer only for what is past the burst.
	times := m.allowance / rate
	settle := func(debt float64) float64 {
		if debt = max(debt-elapsed, 0); m.allowance == 0 {
			return debt
		}
		return min(debt, burst)*min(times, 1) + max(debt-burst, 0)*min(times, 2)
	}
	m.debt, m.claimed, m.urgent = settle(m.debt), min(settle(m.claimed), 2*burst), max(m.urgent-rate*elapsed, 0)
	m.held = max(m.held-elapsed, 0)
	m.offered, m.allowance, m.at = m.offered*math.Exp(-elapsed)+float64(weight), rate, max(now, m.at)
	return float64(weight) / rate
}

// Take reports whether an allowance covers a frame that follows no other, and if so charges for it.
func (m *Meter) Take(now time.Duration, allowance, weight float32, lot func() float64) bool {
	return m.take(m.offer(now, allowance, weight), lot)
}

// take goes mostly by the rate that is offered, which doors see alike even if they read in lumps.
func (m *Meter) take(cost float64, lot func() float64) bool {
	over := m.backlog > short || max(m.claimed, m.debt) > burst
	if m.claimed += cost; !over {
		m.debt += cost
		return true
	}
	share := m.allowance / penalty * stride(max(m.at-m.began, 2*Interval), time.Second) / m.offered
	tapers := (m.debt - burst) / min(max(taper, taperFrames*cost), taperFrames*taper)
	if tapers > maxTapers || lot() >= min(share, 1)*math.Exp(-max(tapers, -0.2)-max(m.backlog-short/2, 0)/backlogTaper) {
		return false
	}
	m.debt += penalty * cost
	return true
}

// extend is take for a bundle that follows another. Lots would fill a chain with holes, and doors differ a little about where
// each begins. So chains run until the burst is spent, and then stop until most of it is back.
func (m *Meter) extend(cost float64) bool {
	if m.stopped = m.debt+m.backlog > burst || m.stopped && m.debt > burst/4; !m.stopped {
		m.debt, m.claimed = m.debt+cost, m.claimed+cost
	}
	return !m.stopped
}

// hurry is take for an urgent bundle, which has the whole allowance to itself. The connection's other calls then wait for it.
func (m *Meter) hurry(cost, weight float64) bool {
	if m.urgent > 0 && m.urgent+weight > urgentLoan+m.allowance*burst {
		return false
	}
	m.urgent, m.debt = m.urgent+weight, max(m.debt, min(m.debt+cost, burst+advice.MaxDebt.Seconds()))
	return true
}

// TakeBundle is Take for any bundle. It spends nothing on one that would only wait behind a hole.
func (m *Meter) TakeBundle(now time.Duration, allowance float32, header *protocol.BundleHeader, id *protocol.ID) (taken bool) {
	weight := advice.WeighBundle(header)
	cost := m.offer(now, allowance, weight)
	m.latest = max(m.latest, header.Expiry())
	delete(m.holes, endOf(id))
	if advice.Urgent(id.UnitExpiry()) {
		return m.hurry(cost, float64(weight))
	}
	after, linked := header.After()
	since, behind := m.holes[endOf(&after)]
	if delete(m.holes, endOf(&after)); !behind || now-since > holeLife {
		if linked {
			taken = m.extend(cost)
		} else {
			taken = m.take(cost, func() float64 { return Lot(id) })
		}
	}
	if !behind {
		since = now
	}
	if !taken {
		if m.holes == nil || len(m.holes) >= maxHoles {
			m.holes = map[uint64]time.Duration{}
		}
		m.holes[endOf(id)] = since
	}
	return taken
}

// Holds reports whether a bundle that TakeBundle has just refused is worth a check. Doors stop a chain at somewhat different
// bundles, and to fetch what another has admitted would hold up that operator's whole lane.
func (m *Meter) Holds(header *protocol.BundleHeader) bool {
	if _, linked := header.After(); !linked || m.held > heldBurst || header.Expiry() < m.latest-copyAge {
		return false
	}
	m.held += float64(advice.WeighBundle(header)) / m.allowance
	return true
}
