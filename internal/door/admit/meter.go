package admit

import (
	"encoding/binary"
	"math"
	"time"

	"tidewater/protocol"
	"tidewater/protocol/advice"
)

const (
	// Doors' grants differ a little, and a client keeps to one of them. So each admits leeway times its own.
	leeway = 1.1
	// burst is how far a connection may run ahead. It covers the client's own burst, and what a stall on the way bunches up.
	burst = 750 * time.Millisecond
	// Past that, a frame's chance falls by a factor of e with each taper, or with each taperFrames like it up to longestTaper.
	// Its lot is the same at every door, so they refuse the same frames.
	taper        = 300 * time.Millisecond
	taperFrames  = 8
	longestTaper = 2 * time.Second
	// What is admitted then costs one part in penalty more, so that it does not pay to ignore a grant.
	penalty   = 4
	maxTapers = 5
	// Urgent bundles may run urgentLoan further ahead.
	urgentLoan = protocol.MaxBundleCalls
	// What follows a refused bundle is refused too, for holeLife. By then it has been sent again, or other operators have admitted it.
	holeLife = 500 * time.Millisecond
	maxHoles = 64
)

// Meter holds one connection to its allowance, before any check. It belongs to whoever reads the connection.
type Meter struct {
	// paid is when the allowance will have covered all that was admitted.
	paid      time.Duration
	allowance float32
	// urgent is the weight of urgent bundles that it had yet to cover at a time.
	urgent float64
	at     time.Duration
	// holes has the last refused bundle of each chain, and when its first was refused.
	holes map[uint64]time.Duration
}

// NewMeter returns one for a connection that has just been given an allowance. It keeps most of
// the burst, since the client has yet to hear, unless the connection has a backlog already.
func NewMeter(now time.Duration, backlogged bool) *Meter {
	if backlogged {
		return &Meter{paid: now + burst}
	}
	return &Meter{paid: now + burst/4}
}

// price returns the time in which an allowance covers a weight. One that has risen covers the debt sooner too.
// One that has fallen takes longer only for what is past the burst, since the client had yet to hear.
func (m *Meter) price(now time.Duration, allowance, weight float32) time.Duration {
	if debt := float64(m.paid - now); debt > 0 && m.allowance > 0 && allowance != m.allowance {
		times, over := float64(m.allowance/allowance), max(debt-float64(burst), 0)
		m.paid = now + time.Duration(min((debt-over)*min(times, 1)+over*min(times, 2), float64(time.Hour)))
	}
	m.allowance = allowance
	return time.Duration(min(float64(weight)/(leeway*float64(allowance)), time.Hour.Seconds()) * float64(time.Second))
}

// Take reports whether an allowance covers a frame, and if so charges for it. first is the frame's first ID.
func (m *Meter) Take(now time.Duration, allowance, weight float32, first func() protocol.ID) bool {
	cost := m.price(now, allowance, weight)
	if over := m.paid - now - burst; over > 0 {
		// A sender can search for good lots, but gains only a few tapers.
		tapers := float64(over) / float64(min(max(taper, taperFrames*cost), longestTaper))
		if id := first(); tapers > maxTapers || float64(holeOf(&id)>>11)/(1<<53) >= math.Exp(-tapers) {
			return false
		}
		cost += cost / penalty
	}
	m.paid = max(m.paid, now) + cost
	return true
}

// TakeBundle is Take for a bundle. It spends nothing on one that would only wait behind a hole.
func (m *Meter) TakeBundle(now time.Duration, allowance float32, header *protocol.BundleHeader, id *protocol.ID) bool {
	weight := advice.WeighBundle(header)
	after, _ := header.After()
	since, behind := m.holes[holeOf(&after)]
	delete(m.holes, holeOf(id))
	if advice.Urgent(id.UnitExpiry()) && m.hurries(now, allowance, weight) {
		return true
	}
	if behind {
		delete(m.holes, holeOf(&after))
	}
	if !behind || now-since > holeLife {
		if since = now; m.Take(now, allowance, weight, func() protocol.ID { return *id }) {
			return true
		}
	}
	if m.holes == nil || len(m.holes) >= maxHoles {
		m.holes = map[uint64]time.Duration{}
	}
	m.holes[holeOf(id)] = since
	return false
}

// hurries reports whether an urgent bundle may go first. The connection's other calls then wait for it.
func (m *Meter) hurries(now time.Duration, allowance, weight float32) bool {
	rate := leeway * float64(allowance)
	if m.urgent, m.at = max(m.urgent-rate*(now-m.at).Seconds(), 0), now; m.urgent+float64(weight) > urgentLoan+rate*burst.Seconds() {
		return false
	}
	m.urgent += float64(weight)
	cost := m.price(now, allowance, weight)
	m.paid = max(m.paid, min(max(m.paid, now)+cost, now+burst+advice.MaxDebt))
	return true
}

func holeOf(id *protocol.ID) uint64 { return binary.LittleEndian.Uint64(id[24:]) }
