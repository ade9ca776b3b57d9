package advice

import (
	"math"
	"time"
)

// A new client's usual rate is a mean over no less than leastHistory, so that one that starts with a flood is surging.
const leastHistory = Memory / 4

// offer measures the rate of a client's calls, sent or not.
type offer struct {
	at     time.Duration
	lately float64 // calls a second, over about a second
	// calm is the calls made outside overloads, and covered the seconds in which they were. Both fade over Memory.
	calm, covered float64
}

func (o *offer) add(now time.Duration, calls int, calm bool) {
	elapsed := (now - o.at).Seconds()
	o.at, o.lately = now, o.lately*math.Exp(-elapsed)+float64(calls)
	if calm {
		kept := math.Exp(-elapsed / Memory.Seconds())
		o.calm, o.covered = o.calm*kept+float64(calls), o.covered*kept+Memory.Seconds()*(1-kept)
	}
}

// surging reports whether the client offers more than its usual rate.
func (o *offer) surging() bool {
	return o.lately > Headroom*o.calm/max(o.covered, leastHistory.Seconds())
}
