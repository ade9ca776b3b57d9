package order

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// snake is a weak cycle of five lanes that the walk can only follow member by member. One lane dissents
// between neighbours in its burst, and two between any others. With a tail it ends in a wait instead.
func snake(length Stamp, tail bool) *world {
	stamps := ring(5, 1, 100*ms, 6*ms)
	first := stamps[0]
	for i := range length {
		places := []Stamp{(i + 1) ^ 1, i ^ 1, length - i, length - i, length - i}
		stamps = append(stamps, row(5, func(lane int) Stamp { return first[lane] + ms + places[lane] }))
	}
	// Only the first of the burst blocks the second of the ring, and the last of the ring has the highest key.
	stamps[5][0], stamps[1][0] = first[0], first[0]+1
	shift(stamps[4], 3*ms)
	if tail {
		stamps[4][0] = Missing
	}
	return newWorld(defaults(5), stamps[1:])
}

// Under the old rule a client could so turn the order into that of median stamps.
func TestALongPathCannotLiftTheFloorAboveItsEdges(t *testing.T) {
	for _, tail := range []bool{false, true} {
		for oldBlocks, lifted := range []bool{false, true} {
			w := snake(18_000, tail)
			w.oldBlocks = oldBlocks
			w.cutAt(150 * ms)
			x := newIndexed(w.Params)
			if w.play(x, nil); x.Floor() == 0 || (x.Floor() > 2*leastFloor) != lifted {
				t.Errorf("tail %t, old blocks %d: the floor is %v", tail, oldBlocks, x.Floor().Duration())
			}

			w = snake(freeDepth+40, tail)
			w.oldBlocks, w.debts = oldBlocks, map[int]Stamp{0: 150*ms + valveBurst - 50*stepCost}
			w.cutAt(150 * ms)
			w.cutAt(150 * ms)
			run(t, w.finish())
		}
	}
}

// The victim leads by 3 ms with one dissenter. Each planted edge has 16 ms and four, as a whole site can give.
func TestOneDissenterWeighsLessThanEachOfASite(t *testing.T) {
	const victim, thief = 0, 1
	var stamps [][]Stamp
	for member, sent := range []Stamp{100, 103, 119, 135, 151, 167} {
		stamps = append(stamps, row(21, func(lane int) Stamp {
			at := sent + 10*Stamp(lane) // spread out, or promise 7 would protect the victim
			if member > (lane+3)/4 {
				at -= 83
			}
			return at * ms
		}))
	}
	for oldBlocks, stolen := range []bool{false, true} {
		w := newWorld(defaults(21), slices.Clone(stamps)).finish()
		w.liar[0], w.oldBlocks = true, oldBlocks
		if position, _ := run(t, w); (position[thief] < position[victim]) != stolen {
			t.Errorf("old blocks %d: positions %v", oldBlocks, position)
		}
	}
}

func TestOpenValveHeedsALeadOfTheFloorTimesItsRungsWeight(t *testing.T) {
	const victim, thief = 0, 1
	for oldBlocks, weights := range [][]Stamp{{1, 4, 9, 15, 15}, {1, 2, 5, 5, 5}} {
		for i, weight := range weights {
			for above := range Stamp(2) {
				arrival := func(lane int) Stamp { return 10 * ms * Stamp(lane) }
				w := newWorld(defaults(21), [][]Stamp{row(21, arrival), row(21, arrival)})
				shift(w.stamps[thief], weight*leastFloor+above)
				for liar := range i + 1 {
					w.liar[liar], w.stamps[victim][liar] = true, 900*ms
				}
				w.cutAt(1000 * ms)
				w.oldBlocks, w.debts = oldBlocks, map[int]Stamp{0: 1000*ms + valveBurst}
				if position, _ := run(t, w); (position[victim] == 0) != (above == 1) {
					t.Errorf("old blocks %d, %d liars, %d ticks above the bar: positions %v", oldBlocks, i+1, above, position)
				}
			}
		}
	}
}

// Random worlds seldom weigh an entry twice with the floor passing its edge between.
func TestARisenFloorHidesAnEdgeThatWasWeighed(t *testing.T) {
	o := New(defaults(5))
	a, b := o.Add(refOf(1)), o.Add(refOf(2))
	for lane := range 5 {
		o.Report(lane, a, Stamp(10*lane)*ms)
		o.Report(lane, b, Stamp(10*lane+1)*ms)
	}
	o.AdvanceTo(0, slices.Repeat([]Stamp{100 * ms}, 5), nil)
	o.watermark = 100 * ms
	o.refreshKeys()
	o.findRoot()
	if from := o.blocker(entryID(b), true).from; from != entryID(a) {
		t.Fatalf("the edge is from %d", from)
	}
	o.SetUncapped(true)
	o.valve.set(maxDebt)
	if from := o.blocker(entryID(b), true).from; from != noEntry {
		t.Errorf("an edge from %d is above the highest floor", from)
	}
}

// ownRoutes plays the busiest site's share of 2,000,000 calls a second. Each transaction is up to 20 ms further from each of eight others.
func ownRoutes(fixed bool) Stats {
	r, stamps := rand.New(rand.NewPCG(1, 2)), make([][]Stamp, 18_000)
	for tx := range stamps {
		sent, detours := below(r, 100*ms), row(8, func(int) Stamp { return below(r, 20*ms) })
		stamps[tx] = row(21, func(lane int) Stamp { return sent + detours[lane%8] + below(r, 2*ms) })
	}
	w := newWorld(defaults(21), stamps)
	w.fixed = fixed
	w.separate()
	x := newIndexed(w.Params)
	w.finish().play(x, nil)
	return x.Stats()
}

func TestHonestCyclesAtAHighRateLeaveTheValveShut(t *testing.T) {
	if fixed, earned := ownRoutes(true), ownRoutes(false); fixed.Floored == 0 || earned.Floored > 0 || earned.Forced == 0 {
		t.Errorf("with a fixed budget %+v, and with one that is earned %+v", fixed, earned)
	}
}

func TestAQuietSpellSavesNoStepsForLater(t *testing.T) {
	var v valve
	v.earn(1<<20, true)
	if v.debt != -mostCredit {
		t.Errorf("the debt is %d", v.debt)
	}
	v.drain(creditLife)
	if v.charge(int(valveBurst / stepCost)); v.floor != leastFloor {
		t.Errorf("the floor is %d", v.floor)
	}
	if v.earn(100, true); v.debt != valveBurst {
		t.Errorf("outputs that f lanes lack have brought an open valve's debt to %d", v.debt)
	}
	v.earn(100, false)
	if v.charge(1); v.floor != leastFloor {
		t.Errorf("within a stage the floor has moved to %d", v.floor)
	}
	if v.drain(0); v.floor != 0 {
		t.Errorf("in the next the floor is %d", v.floor)
	}
}

// Each forced output asks again for the lowest of them, and that once met them all.
func TestThousandsOfInfiniteEdgesAreNotAllMet(t *testing.T) {
	o, r := New(defaults(21)), rand.New(rand.NewPCG(1, 2))
	var slots []Slot
	for tx := range 20_002 {
		slots = append(slots, o.Add(refOf(tx)))
	}
	root, target := slots[0], slots[1]
	for lane := range 21 {
		if lane < 11 {
			o.Report(lane, root, 1)
		}
		for i, s := range slots[2:] {
			o.Report(lane, s, ms+100*Stamp(i)+below(r, 90))
		}
		o.Report(lane, target, 300*ms)
	}
	o.AdvanceTo(-1, slices.Repeat([]Stamp{0}, 21), nil)
	o.watermark = 300 * ms
	o.refreshKeys()
	o.findRoot()
	before := o.Stats().Passed
	if e := o.blocker(entryID(target), true); e.from != entryID(slots[2]) || !e.strength.Infinite() || o.Stats().Passed-before > 1000 {
		t.Errorf("the edge is %+v, and the search met %d", e, o.Stats().Passed-before)
	}
	before = o.Stats().Searches
	for i, s := range slots[2:258] {
		if e := o.blocker(entryID(target), true); e.from != entryID(s) {
			t.Fatalf("after %d outputs the edge is %+v", i, e)
		}
		o.emit(entryID(s), 1)
	}
	if searches := o.Stats().Searches - before; searches > 8 {
		t.Errorf("256 edges took %d searches", searches)
	}
}
