package admit

import "tidewater/protocol"

// bound returns the most that may be admitted, whatever the governor believes. The capacity that it remembers may
// have gone, as when refusals or other programs take the processors. So while the feed moves but falls behind,
// no more may wait than it passes in MaxLag at its present rate. A pause says nothing of that rate.
func (g *governor) bound(o offer) float64 {
	latest := g.samples.last()
	falling := latest.lag > g.samples.asOf(latest.at-response).lag+smoothing || latest.lag > protocol.MaxLag.Duration()
	if latest.lag < calmLag || !falling || !g.steady(latest) {
		return unlimited
	}
	// What waits behind a hole delays nothing, and to shut the doors for it would put a new hole in every chain.
	backlog := min(latest.backlog(), latest.taken-g.samples.asOf(latest.at-latest.lag).taken)
	spared := g.spared(o, (o.reserved+o.usual)/usualShare, latest.passed)
	return max(latest.passed+(latest.passed*MaxLag.Seconds()-backlog)/smoothing.Seconds(), spared, minRate)
}
