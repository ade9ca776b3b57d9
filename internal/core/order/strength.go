package order

import (
	"cmp"
	"math/bits"
)

// Strength ranks edges. It is Lead divided by Weight, kept as an exact fraction.
type Strength struct {
	Lead       Stamp // all lanes but Dissenters have the blocker ahead by at least this
	Dissenters int   // zero for an infinite edge
	Weight     int   // of so many dissenters
}

// The weights are part of the rule. A planted cycle needs each honest lane to dissent on some edge, by
// having the planted transaction early. Relays keep one lane from having it much earlier than its neighbours,
// but a whole site can. So three dissenters, about a site, weigh three times as much each as one alone.
// A smaller network has too few neighbours for that, and there it would only help a cartel.
const (
	siteLanes      = 3
	lanesWithSites = 21
)

// Weight is what the lead of an edge with so many dissenters is divided by.
func (o *Order) Weight(dissenters int) int {
	if !o.weighsSites() {
		return dissenters
	}
	return dissenters * min(dissenters, siteLanes)
}

func (o *Order) weighsSites() bool { return !o.oldRule && o.n >= lanesWithSites }

// NextRung is the number of dissenters that the first walk tries next while the valve is open. It halves
// them to save searches, but skips none up to a site's, where the weights are steep.
func (o *Order) NextRung(dissenters int) int {
	if !o.weighsSites() {
		return dissenters / 2
	}
	return max(dissenters/2, min(dissenters-1, siteLanes))
}

var infinite = Strength{Lead: 1}

// Infinite reports whether the blocker had reached n-f lanes before the other had reached f+1.
func (s Strength) Infinite() bool { return s.Dissenters == 0 }

// compare cross-multiplies in 128 bits. A truncating division would make a tie of two leads that
// differ by a tick, and the tie could put a transaction ahead of its undisputed predecessor.
func (s Strength) compare(t Strength) int {
	if s.Infinite() && t.Infinite() {
		return 0
	}
	sHigh, sLow := bits.Mul64(uint64(s.Lead), uint64(t.Weight))
	tHigh, tLow := bits.Mul64(uint64(t.Lead), uint64(s.Weight))
	return cmp.Or(cmp.Compare(sHigh, tHigh), cmp.Compare(sLow, tLow))
}

// leadFor is the lead that gives this finite strength at another weight, rounded down,
// or Missing if no real lead is that long.
func (s Strength) leadFor(weight int) Stamp {
	if weight == s.Weight {
		return s.Lead
	}
	high, low := bits.Mul64(uint64(s.Lead), uint64(weight))
	if high >= uint64(s.Weight) {
		return Missing
	}
	lead, _ := bits.Div64(high, low, uint64(s.Weight))
	return Stamp(min(lead, uint64(Missing)))
}
