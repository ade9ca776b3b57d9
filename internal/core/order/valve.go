package order

import "tidewater/protocol"

// The valve's constants are part of the rule: operators that differ in them compute different orders.
const (
	stepCost   = protocol.Millisecond / 10  // of watermark time, for each costly step
	valveBurst = 400 * protocol.Millisecond // of debt, before the valve opens
	valveNotch = 10 * protocol.Millisecond  // of further debt, for each notch
	leastFloor = protocol.Millisecond / 50  // at the first notch; four notches double it
	lastNotch  = 4 * 54                     // where the floor is above any real lead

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
// or is given up. Each adds to a debt, which drains as the watermark advances, and the floor grows
// exponentially with the debt. A higher floor leaves fewer edges and so fewer cycles; above every
// lead it leaves none, and no step is costly.
// So the floor settles at the least value at which the steps fit the budget.
type valve struct {
	debt  Stamp
	floor Stamp
}

func (v *valve) drain(elapsed Stamp) { v.set(v.debt - min(v.debt, elapsed)) }

func (v *valve) charge(steps int) { v.set(v.debt + Stamp(steps)*stepCost) }

const maxDebt = valveBurst + lastNotch*valveNotch

func (v *valve) set(debt Stamp) {
	v.debt, v.floor = min(debt, maxDebt), 0
	if v.debt < valveBurst {
		return
	}
	notch := (v.debt - valveBurst) / valveNotch
	v.floor = leastFloor / 4 * (4 + notch%4) << (notch / 4)
	if notch == lastNotch {
		v.floor = Missing
	}
}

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
