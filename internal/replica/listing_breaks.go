package replica

import (
	"slices"

	"tidewater/internal/core/ledger"
	"tidewater/internal/core/order"
	"tidewater/internal/core/pool"
	"tidewater/internal/core/standing"
	"tidewater/internal/net/budget"
	"tidewater/protocol"
)

// A lane can break up frames without using more entries, as by listing each
// backwards, and that triples the order's work. A client can make an honest
// lane do the same, by framing its transactions differently for that operator.
// Only the ledger detects this, after the fact. So an operator whose own lane
// breaks frames refuses the connections whose frames its peers lacked, and if
// that fails, all connections. Peers put a lane out only if it goes on for
// longer than those steps take.
//
// A bundle has no frame to break. But a lane that reverses or scatters bundles parts them from their predecessors,
// so its reports are out of turn, and cycles wait for them in vain. Those count as breaks too.
//
// All times here are watermarks, or an operator that catches up would find every rate too high.

const (
	// breakQuiet is how long a lane must keep within its rate for a spell of breaks to be over.
	breakQuiet = maxLag
	// breakTrial is how long an operator tries to end a spell by refusing only the suspects.
	breakTrial = maxLag / 2
	// turnWeight is how many breaks a report that is out of turn counts as. No client or load can cause one,
	// so few are allowed. An honest lane makes them only until it learns that a predecessor's was skipped.
	turnWeight = 64
)

// The ledger only estimates breaks, and each operator's differently. So each step
// has twice the rate of the one before, and none comes without the one before it.
const (
	noticed    = iota // by peers, who put nobody out while more than f lanes are
	restrained        // by its own operator, which refuses all only while at most f lanes are
	punished

	breakSteps = iota
)

type breaks [protocol.MaxOperators][breakSteps]breakAccount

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
func (cn *conduct) breakRate() int { return 50_000 / max(cn.Genesis.F(), 3) }

// breakers counts the lanes that are in a spell at a step's rate.
func (cn *conduct) breakers(step int, now protocol.Stamp) (count int) {
	for lane := range cn.Genesis.N() {
		if cn.breaks[lane][step].inSpell(now) {
			count++
		}
	}
	return count
}

// breaksOf returns each lane's breaks in a block.
func breaksOf(o *ledger.Ordered) []int {
	if len(o.OutOfTurn) == 0 || slices.Max(o.OutOfTurn) == 0 {
		return o.Breaks
	}
	counts := make([]int, len(o.OutOfTurn))
	copy(counts, o.Breaks)
	for lane, skipped := range o.OutOfTurn {
		counts[lane] += turnWeight * skipped
	}
	return counts
}

// chargeBreaks takes the ledger's count for a block. What more than f lanes do is a client's doing.
func (cn *conduct) chargeBreaks(counts []int, watermark protocol.Stamp) {
	if counts == nil {
		return
	}
	usual := slices.Sorted(slices.Values(counts))[len(counts)-1-cn.Genesis.F()]
	for lane, count := range counts {
		excess, b := count-2*usual, &cn.breaks[lane]
		if excess <= 0 {
			continue
		}
		for step := range b {
			b[step].charge(cn.breakRate()>>(punished-step), watermark, excess)
		}
		switch spell := &b[punished]; {
		case cn.breakers(noticed, watermark) > cn.Genesis.F():
			spell.first = watermark
		case lane != cn.Self && spell.last == watermark && watermark-spell.first > cn.longestHonestSpell(spell.first):
			cn.putOut(lane, standing.Burdened, "it goes on breaking up frames, or listing bundles out of turn")
		}
	}
}

// longestHonestSpell is how long an honest lane's breaks can go on being counted. Its operator lists nothing
// from clients once its ledger trails by maxLag, and the order counts a break by the end of its wait.
func (cn *conduct) longestHonestSpell(began protocol.Stamp) protocol.Stamp {
	wait := cn.seat.committee.Params.Deadline
	if cn.overdue >= began {
		wait = order.LongestWait(wait)
	}
	return breakTrial + maxLag + wait
}

// breaking reports whether the own lane must list nothing from clients, and only relay. A
// client that picks on one operator after another cannot make more than f do that at once.
func (cn *conduct) breaking() bool {
	own := &cn.breaks[cn.Self][restrained]
	return own.last-own.first > breakTrial && cn.restrains() && cn.breakers(restrained, cn.execution.result().Time) <= cn.Genesis.F()
}

// restrains reports whether the own lane is in a spell at that step.
func (cn *conduct) restrains() bool {
	own := &cn.breaks[cn.Self][restrained]
	return own.last > 0 && own.inSpell(cn.execution.result().Time)
}

// suspect reports whether the own lane is breaking frames, and peers have lately lacked those of a run's connection.
func (cn *conduct) suspect(run *pool.Run) bool {
	return cn.restrains() && run.Source != nil && cn.now.Since < run.Source.PartialUntil
}
