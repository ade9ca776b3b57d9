package pass

import (
	"math"
	"time"

	"tidewater/protocol"
)

const (
	// A pass may run burst ahead of its quota, and urgentBurst with a cancel.
	burst       = 2 * time.Second
	urgentBurst = 3 * time.Second
	// lumps is how much the feed may give at once of what was sent evenly. It may also give the whole of a stall, for as long
	// as calls from that can live.
	lumps, stallMemory = 5 * time.Second, time.Minute
)

// meter holds a sender to a quota twice over: in what this node takes, and in what the feed gains by any operator's word.
// So different calls to different operators add up to no more, once the feed shows them.
type meter struct {
	// These are when the quota will have paid for each.
	taken, fed time.Duration
}

// affords reports whether a cost leaves the meter at most so far ahead.
func (m *meter) affords(now, cost, ahead time.Duration) bool {
	m.taken = min(max(m.taken, now), now+urgentBurst) // the clock may have been set back
	return m.taken+cost <= now+ahead && m.fed <= now+ahead-burst
}

// fedBy returns what fed becomes if the feed gains a cost. What the quota left unused before from is forfeit.
func (m *meter) fedBy(from, cost time.Duration) time.Duration { return max(m.fed, from) + cost }

// raise is for a holder's next quota. A larger one repays sooner what the old one owes. The
// feed's calls may have come under it all along, so it has the credit of all their time.
func (h *holder) raise(now time.Duration, to protocol.Quota) {
	if to == h.quota {
		return
	}
	if part := to.Cost(float64(h.quota.Calls), float64(h.quota.Bytes)).Seconds(); part < 1 && h.taken > now {
		h.taken = now + time.Duration(part*float64(h.taken-now))
	}
	h.fed = min(h.fed, h.used.since+h.used.cost(to))
}

// load is a sum that fades over a second, and so a rate.
type load struct {
	sum float64
	at  time.Duration
}

func (l *load) add(now time.Duration, amount float64) float64 {
	if now > l.at {
		l.sum *= math.Exp((l.at - now).Seconds())
	}
	if now > l.at || l.at-now > time.Second { // callers' times differ a little
		l.at = now
	}
	l.sum += amount
	return l.sum
}
