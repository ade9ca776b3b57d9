package replica

import (
	"slices"

	"tidewater/internal/core/standing"
	"tidewater/internal/net/budget"
	"tidewater/protocol"
)

// A lane can break up frames with no more entries than any other, as by listing each backwards, and
// that triples the order's work. A client can make an honest lane do the same, by framing what it sends
// there otherwise. Only the ledger shows it, and too late to prevent it. So an operator that finds its
// own lane at it refuses clients for a while, and a lane is put out only if it goes on for longer than that takes.
//
// All times here are watermarks, or an operator that catches up would find every rate too high.

// breakQuiet is how long a lane must keep within its rate for a spell of breaks to be over.
const breakQuiet = maxLag

// breaks has two accounts for each lane. The ledger only estimates breaks, and each
// operator's differently, so an operator stops at half of the rate for which its peers charge.
type breaks [protocol.MaxOperators]struct{ half, full breakAccount }

// breakAccount has the first and last times at which a lane was over a rate, in its latest spell.
type breakAccount struct {
	meter       budget.Meter
	first, last protocol.Stamp
}

func (a *breakAccount) inSpell(now protocol.Stamp) bool {
	return a.last > 0 && now-a.last <= breakQuiet
}

func (a *breakAccount) charge(perSecond int, now protocol.Stamp, count int) {
	a.meter.Fine(budget.Rate{PerSecond: perSecond, Burst: perSecond}, now.Duration(), count)
	if a.meter.Left(now.Duration()) {
		return
	}
	if !a.inSpell(now) {
		a.first = now
	}
	a.last = now
}

// breakRate bounds the breaks a second that one lane may make beyond the others. Any f
// lanes share 50,000, which add a third to the order's work in a burst.
func (ls *listing) breakRate() int { return 50_000 / max(ls.Genesis.F(), 3) }

// breakers counts the lanes that are in a spell at half the rate.
func (ls *listing) breakers(now protocol.Stamp) (count int) {
	for lane := range ls.Genesis.N() {
		if ls.breaks[lane].half.inSpell(now) {
			count++
		}
	}
	return count
}

// chargeBreaks takes the ledger's count for a block. What more than f lanes do is a client's doing.
func (ls *listing) chargeBreaks(counts []int, watermark protocol.Stamp) {
	if counts == nil {
		return
	}
	// An operator lists nothing from clients once its ledger trails by maxLag, and
	// the order counts a break by the deadline.
	patience := maxLag + ls.seat.committee.Params.Deadline
	usual := slices.Sorted(slices.Values(counts))[len(counts)-1-ls.Genesis.F()]
	for lane, count := range counts {
		excess, b := count-2*usual, &ls.breaks[lane]
		if excess <= 0 {
			continue
		}
		b.half.charge(ls.breakRate()/2, watermark, excess)
		b.full.charge(ls.breakRate(), watermark, excess)
		switch {
		case ls.breakers(watermark) > ls.Genesis.F():
			b.full.first = watermark
		case lane != ls.Self && b.full.last == watermark && watermark-b.full.first > patience:
			ls.putOut(lane, standing.Burdened, "it goes on breaking up frames")
		}
	}
}

// breaking reports whether the own lane must list nothing from clients, and only relay. A
// client that picks on one operator after another cannot make more than 2f do that at once.
func (ls *listing) breaking() bool {
	now := ls.execution.result().Time
	return ls.breaks[ls.Self].half.inSpell(now) && ls.breakers(now) <= 2*ls.Genesis.F()
}
