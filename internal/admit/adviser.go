package admit

import (
	"math"
	"time"
)

const (
	// adviceDelay is about how long advice takes to reach clients and show in their offer.
	adviceDelay = 350 * time.Millisecond
	// An offer over flood times the aim is not following the advice, or not yet. The
	// advice then moves to the fair cap, and rises by at most floodRise a second.
	flood     = 1.25
	floodRise = 1.6
	// heededShare is how much of the offer should at least be within the advice.
	heededShare = 0.6
	// mostRise bounds the factor by which advice exceeds that behind the offer.
	mostRise = 4
	// leastAdvice is one in a hundred of the light accounts' transactions.
	leastAdvice = lightRate / 100.0
)

// adviser finds the rate for each account at which clients would send what the
// network can carry.
//
// What clients hold back cannot be seen, so it scales the advice that lies behind
// the offer by the factor that the offer is off. Scaling the latest advice instead
// would apply one correction many times over before it showed.
type adviser struct {
	// scores are those of single transactions, so a quantile is a cap on each account.
	scores histogram
	advice float64
	// Logarithms: of the advice that is on its way, and of the mean of what has arrived.
	sent    [adviceDelay / Interval]float64
	arrived float64
}

// step takes the rate to aim for, and whether the door is refusing too.
func (a *adviser) step(now time.Duration, aim float64, refusing bool) {
	elapsed := max(now-a.scores.last, 0)
	share := aim / max(a.scores.roll(now), 1)
	fair := float64(a.scores.quantile(share))
	risen := a.advice * math.Pow(floodRise, elapsed.Seconds())
	// If much of the offer is over the advice, lower advice would only give way to those who ignore it.
	floor := min(risen, float64(a.scores.quantile(min(share, heededShare))))
	switch {
	case aim == unlimited:
		a.settle(AccountLimit)
	case aim == 0: // a shut door tells nothing
	case share < 1/flood:
		a.settle(min(risen, fair))
	case share < 1 && refusing:
		a.settle(max(min(a.advice, fair), floor))
	default:
		a.arrived += (a.sent[0] - a.arrived) * (1 - decay(elapsed, scorePeriod))
		if advice := math.Exp(a.arrived) * min(math.Pow(share, a.gain()), mostRise); fair < advice {
			a.settle(fair)
		} else if advice < floor {
			a.settle(floor)
		} else {
			a.advice = max(advice, leastAdvice)
			a.sent[copy(a.sent[:], a.sent[1:])] = math.Log(a.advice)
		}
	}
}

// gain returns by how many percent the advice must move for the offer to move by
// one. That is more when fewer accounts are held back, and it errs on the low side.
func (a *adviser) gain() float64 {
	const low, high = 0.88, 0.96
	spread := math.Log(float64(a.scores.quantile(high) / a.scores.quantile(low)))
	return min(max(0.7*spread/math.Log(high/low), 1), 3)
}

// settle sets the advice as if it had long been so.
func (a *adviser) settle(advice float64) {
	a.advice = max(min(advice, AccountLimit), leastAdvice)
	a.arrived = math.Log(a.advice)
	for i := range a.sent {
		a.sent[i] = a.arrived
	}
}
