package admit

import "time"

const (
	// These are to the advice as targetWait, response and doubling are to the door.
	steadyWait     = 120 * time.Millisecond
	steadyResponse = 1500 * time.Millisecond
	steadyDoubling = 2500 * time.Millisecond
	// noticeable is the growth in the wait that ends a trial.
	noticeable = 40 * time.Millisecond
)

// steadyRate returns the rate to advise. Advice takes effect late, so it is corrected
// and tries more far more gently than the door.
func (g *governor) steadyRate(wait, elapsed time.Duration) float64 {
	switch g.tried = min(g.tried, wait); {
	case wait > g.tried+noticeable:
		g.trying, g.tried = 0, wait
	case g.taking < 0.95*min(g.capacity, g.aim):
	case wait > steadyWait*2/3: // only a trial tells whether load is the cause
		g.trying += elapsed / 4
	default:
		g.trying += elapsed
	}
	correction := max((steadyWait-wait).Seconds()/steadyResponse.Seconds(), leastShare-1)
	return max(g.capacity, minRate) * (1 + correction + growth(g.trying, steadyDoubling))
}
