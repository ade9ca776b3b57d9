package order

import "tidewater/protocol"

// The valve's constants are part of the rule: operators that differ in them compute different orders.
const (
	stepCost   = protocol.Millisecond / 10  // of watermark time, for each costly step
	valveBurst = 400 * protocol.Millisecond // of debt, before the valve opens
	valveNotch = 10 * protocol.Millisecond  // of further debt, for each notch
	leastFloor = protocol.Millisecond / 50  // at the first notch; four notches double it
	lastNotch  = 4 * 54                     // where the floor is above any real lead

	// freeWait is the steps of a waiting path that cost nothing. Without it, blocks that leave the
	// watermark where it is would run up a debt by walking the same short path again and again.
	freeWait = 64
)

// valve bounds the costly steps of the rule: those that weigh edges, and those of a path that is
// given up. Each adds to a debt, which drains as the watermark advances, and the floor grows exponentially with the debt. A higher floor leaves
// fewer edges and so fewer cycles; above every lead it leaves none, and no step is costly.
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
func (v *valve) bar(dissenters int) Stamp {
	return Strength{v.floor, 1}.leadFor(dissenters)
}
