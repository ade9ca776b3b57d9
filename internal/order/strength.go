package order

import (
	"cmp"
	"math/bits"
)

// Strength is the weight of an edge: Lead divided by Dissenters, kept as an exact fraction.
type Strength struct {
	Lead       Stamp // all lanes but Dissenters have the blocker ahead by at least this
	Dissenters int   // zero for an infinite edge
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
	sHigh, sLow := bits.Mul64(uint64(s.Lead), uint64(t.Dissenters))
	tHigh, tLow := bits.Mul64(uint64(t.Lead), uint64(s.Dissenters))
	return cmp.Or(cmp.Compare(sHigh, tHigh), cmp.Compare(sLow, tLow))
}

// leadFor is the lead that gives this finite strength with so many dissenters, rounded down,
// or Missing if no real lead is that long.
func (s Strength) leadFor(dissenters int) Stamp {
	if dissenters == s.Dissenters {
		return s.Lead
	}
	high, low := bits.Mul64(uint64(s.Lead), uint64(dissenters))
	if high >= uint64(s.Dissenters) {
		return Missing
	}
	lead, _ := bits.Div64(high, low, uint64(s.Dissenters))
	return Stamp(min(lead, uint64(Missing)))
}
