package main

import (
	"cmp"
	"math"
	"slices"

	"tidewater/internal/core/order/lanesim"
)

// Twins are a taker and a decoy with one nonce, so that a venue executes only the first. Liars send such pairs all the
// time, and split the honest lanes so that their own reports decide. They can report until the watermark passes the
// pair, and it trails the clock. So they choose the taker after they have seen a cancel, and its time is from before.
type twins struct{ chosen, declined pair }

type pair struct{ taker, decoy int }

// split is how long before or after its decoy a lane lists a taker, in milliseconds.
const split = 1

// obeyed reports whether both pairs, which differ only in the liars' reports, went as those said.
func (t twins) obeyed(positions []int) bool {
	return positions[t.chosen.taker] < positions[t.chosen.decoy] && positions[t.declined.decoy] < positions[t.declined.taker]
}

// choose races a victim with the oldest pair that is in no cut of a liar's lane when word of the victim reaches the leader.
func (p *plot) choose(t *lanesim.Traffic, now float64, arrived, victim times) {
	lags, known, lag := t.Lags(), math.Inf(1), math.Inf(1)
	for _, liar := range p.liars {
		known, lag = min(known, arrived[liar]+broadcast(lanesim.LeaderSite)[liar]), min(lag, lags[liar])
	}
	early := slices.SortedFunc(slices.Values(p.relayed), func(a, b int) int { return cmp.Compare(lags[a], lags[b]) })[:2*f+1-len(p.liars)]
	send := func(at float64, first []int) pair {
		return pair{t.List(at, with(later(times{}, at+split), first, at-split)), t.List(at, later(times{}, at))}
	}
	at := known - lag + split
	both := twins{send(at, slices.Concat(early, p.liars)), send(at, early)}
	p.twins, t.Races = append(p.twins, both), append(t.Races, lanesim.Race{Victim: t.List(now, victim), Thief: both.chosen.taker})
}
