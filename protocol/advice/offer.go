package advice

import (
	"math"
	"time"
)

// leastHistory is the shortest time over which a client's usual rate is
// averaged. A new client that starts with a flood therefore counts as surging.
const leastHistory = Memory / 4

// offer measures the rate of a client's calls, sent or not.
type offer struct {
	at     time.Duration
	lately float64 // calls a second, over about a second
	// calm counts the calls made outside overloads, and covered counts the
	// seconds spent outside overloads. Both fade over Memory.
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
