package order

import (
	"cmp"

	"tidewater/protocol"
)

// The valve's constants are part of the rule: operators that differ in them compute different orders.
const (
	stepCost   = protocol.Millisecond / 10  // of watermark time, for each costly step
	valveBurst = 400 * protocol.Millisecond // of debt, before the valve opens
	valveNotch = 10 * protocol.Millisecond  // of further debt, for each notch
	leastFloor = protocol.Millisecond / 50  // at the first notch; four notches double it
	lastNotch  = 4 * 54                     // where the floor is above any real lead
	// mostHidden is the longest lead that the floor may hide, even from f dissenters.
	mostHidden = 100 * protocol.Millisecond

	// outputCredit is what each output takes off the debt. Honest clients' cycles grow faster than the rate, and need
	// 1.2 steps a unit at 2,000,000 calls a second if their routes differ by 20 ms. See journal/a-valve-that-earns.md.
	outputCredit = 2 * stepCost
	// A debt below zero fades in creditLife, so what cycles can spend at once is in proportion to the rate.
	creditLife = 250 * protocol.Millisecond
	mostCredit = 1 << 19 * stepCost

	// freeDepth is how long a path may grow before each step costs. Without it, blocks that leave the
	// watermark where it is would run up a debt by walking the same short path again and again.
	freeDepth = 256
	// mostAtOnce bounds the steps in one charge to less than a notch. A client can plant a path of any
	// length, and a charge for all of it would lift the floor far above the edges that it is made of.
	mostAtOnce = 64
	// oldFreeWait is the steps of a waiting path that cost nothing under the old rule.
	oldFreeWait = 64
)

// valve bounds the costly steps of the rule: those that weigh edges, and those of a path that is very long
// or is given up. Each adds to a debt, which drains as the watermark advances and with each output, and the floor grows
// exponentially with the debt. A higher floor leaves fewer edges and so fewer cycles.
// So the floor settles at the least value at which the steps fit the budget, or else at its cap.
// Stronger cycles cost what they cost, and admission refuses load. See journal/bug-slow-relays-lift-the-floor.md.
type valve struct {
	debt       Stamp
	floor      Stamp
	mostDebt   Stamp // or zero, if the floor has no cap
	cappedDebt Stamp // mostDebt under the cap
	fixed      bool  // outputs earn nothing
}

// debtUnder returns the most debt whose floor is no higher than this.
func debtUnder(floor Stamp) Stamp {
	notch := Stamp(0)
	for floorAt(notch) <= floor {
		notch++
	}
	return valveBurst + notch*valveNotch - 1
}

func floorAt(notch Stamp) Stamp {
	if notch == lastNotch {
		return Missing
	}
	return leastFloor / 4 * (4 + notch%4) << (notch / 4)
}

func (v *valve) drain(elapsed Stamp) {
	if v.debt < 0 {
		v.set(v.debt - v.debt*min(elapsed, creditLife)/creditLife)
	} else {
		v.set(v.debt - min(v.debt, elapsed))
	}
}

// charge never lowers the floor, so that within a stage edges only ever leave.
func (v *valve) charge(steps int) {
	floor := v.floor
	v.set(v.debt + Stamp(steps)*stepCost)
	v.floor = max(v.floor, floor)
}

// earn takes some outputs, and whether f or more lanes lack them. Such outputs keep the valve shut, but do not
// help to shut it: steps cost most when many lanes are silent or behind, and the order can then spare least.
func (v *valve) earn(outputs int, thin bool) {
	if !v.fixed && (v.floor == 0 || !thin) {
		v.debt = max(v.debt-Stamp(outputs)*outputCredit, -mostCredit)
	}
}

const maxDebt = valveBurst + lastNotch*valveNotch

func (v *valve) set(debt Stamp) {
	v.debt, v.floor = min(debt, cmp.Or(v.mostDebt, maxDebt)), 0
	if v.debt >= valveBurst {
		v.floor = floorAt((v.debt - valveBurst) / valveNotch)
	}
}

// SetUncapped says whether, in the next blocks, the floor may rise above every lead, as it could up to edition 6.
func (o *Order) SetUncapped(uncapped bool) {
	if o.valve.mostDebt = 0; !uncapped {
		o.valve.mostDebt = o.valve.cappedDebt
	}
}

// SetFixedBudget says whether, in the next blocks, outputs take nothing off the valve's debt, as up to edition 7.
func (o *Order) SetFixedBudget(fixed bool) { o.valve.fixed = fixed }

// bar is the lead that an edge with so many dissenters must exceed.
func (o *Order) bar(dissenters int) Stamp {
	return Strength{Lead: o.valve.floor, Weight: 1}.leadFor(o.Weight(dissenters))
}

// chargeStep is called before each step of a walk.
func (o *Order) chargeStep(weighed bool) {
	if weighed || len(o.path) > freeDepth && !o.oldRule {
		o.valve.charge(1)
	}
}

// giveUp empties a path that has led to no output, and charges for it.
func (o *Order) giveUp(waits bool) {
	switch steps := len(o.path); {
	case o.oldRule && waits:
		o.valve.charge(max(0, steps-oldFreeWait))
	case o.oldRule:
		o.valve.charge(steps)
	case !waits:
		o.valve.charge(min(steps, mostAtOnce))
	}
	o.cutPath(0)
}
