package order

import (
	"slices"
	"testing"

	"tidewater/protocol"
)

func defaults(lanes int) Params { return Params{Lanes: lanes, Hold: 200 * ms, Deadline: 300 * ms} }

// run plays a world, after holding it to the reference and to the promises.
func run(t *testing.T, w *world) (position, batch []int) {
	t.Helper()
	if err := matchReference(w); err != nil {
		t.Fatal(err)
	}
	out := w.play(newIndexed(w.Params), nil)
	if err := checkPromises(w, out); err != nil {
		t.Fatal(err)
	}
	return w.positions(out)
}

// outputsByBlock lists the transactions that each block outputs.
func outputsByBlock(w *world) (blocks [][]int) {
	w.play(newIndexed(w.Params), func(out []placed) {
		var txs []int
		for _, p := range out {
			txs = append(txs, txOf(p.ref))
		}
		blocks = append(blocks, txs)
	})
	return blocks
}

func row(lanes int, stamp func(lane int) Stamp) (stamps []Stamp) {
	for lane := range lanes {
		stamps = append(stamps, stamp(lane))
	}
	return stamps
}

// ring is a cycle in which each transaction leads the next by stride, with so many dissenters.
func ring(lanes, dissenters int, start, stride Stamp) (stamps [][]Stamp) {
	members := (lanes + dissenters - 1) / dissenters
	for member := range members {
		stamps = append(stamps, row(lanes, func(lane int) Stamp { return start + stride*Stamp((member+lane/dissenters)%members) }))
	}
	return stamps
}

// Phalanx outputs {c3, c4}, {c1}, {c0}, {c2}, although all four honest nodes have c1 before c4.
func TestPhalanxCounterexample(t *testing.T) {
	w := newWorld(defaults(5), [][]Stamp{
		{1742, 1708, 1639, 1843, 1234},
		{1721, 1455, 1384, 1521, 1445},
		{2156, 2143, 2108, 1282, 1490},
		{1357, 1794, 1354, 1805, 1745},
		{1282, 1473, 1428, 1527, 1549},
	})
	w.liar[0] = true
	for at := Stamp(1200); at < 2200; at += 10 {
		w.cutAt(at)
	}
	if position, batch := run(t, w.finish()); position[1] > position[4] || batch[1] >= batch[4] {
		t.Errorf("positions %v, batches %v", position, batch)
	}
}

// Five liars report [B, S], one honest lane [A, B, S], five [S] and five nothing yet. Themis puts
// B and S in one block and A in a later one, although every honest node has A before B.
func TestThemisBlockIsNotABatch(t *testing.T) {
	const a, b, s = 0, 1, 2
	byGroup := func(liars, first, five, rest Stamp) []Stamp {
		return slices.Concat(slices.Repeat([]Stamp{liars}, 5), []Stamp{first}, slices.Repeat([]Stamp{five}, 5), slices.Repeat([]Stamp{rest}, 10))
	}
	w := newWorld(defaults(21), [][]Stamp{a: byGroup(Missing, 1, 11, 11), b: byGroup(2, 2, 12, 12), s: byGroup(3, 3, 3, 13)})
	copy(w.liar, []bool{true, true, true, true, true})
	w.cuts = append(w.cuts, slices.Concat(slices.Repeat([]Stamp{10}, 16), make([]Stamp, 5)))
	if position, batch := run(t, w.finish()); position[a] > position[b] || batch[a] >= batch[b] {
		t.Errorf("positions %v, batches %v", position, batch)
	}
}

// Two reimplementations of Themis got both halves of this wrong.
func TestLaneWithOneOfTwoIsADissenterAndWithNeitherIsNot(t *testing.T) {
	const a, b = 0, 1
	for _, c := range []struct {
		stamps [][]Stamp
		blocks bool
	}{
		{[][]Stamp{a: {1, 21, Missing, Missing, Missing}, b: {2, 22, 3, Missing, Missing}}, true},
		{[][]Stamp{a: {1, 21, Missing, Missing, Missing}, b: {2, 22, 3, 4, Missing}}, false},
	} {
		w := newWorld(defaults(5), c.stamps)
		w.cutAt(100)
		run(t, w)
		if waited := len(outputsByBlock(w)[0]) == 0; waited != c.blocks {
			t.Errorf("%v: waited = %t", c.stamps, waited)
		}
	}
}

func TestMajorityCycleIsNoCycleHere(t *testing.T) {
	_, batch := run(t, newWorld(defaults(21), ring(21, 7, ms, ms)).finish())
	if slices.Max(batch) != 2 {
		t.Errorf("batches %v, want three", batch)
	}
}

func TestCycleBreaksAtTheLeastLeadPerDissenter(t *testing.T) {
	// The edges, as lead in ms and dissenters: 0 to 1 has 4 and 1, 1 to 2 has 6 and 2, 2 to 3 and
	// 3 to 4 have 10 and 2, and so has 4 to 0. The shortest lead is not the weakest edge.
	stamps := [][]Stamp{row(9, func(int) Stamp { return 100 * ms })}
	for link, lead := range []Stamp{4 * ms, 6 * ms, 10 * ms, 10 * ms} {
		stamps = append(stamps, row(9, func(lane int) Stamp {
			if (lane+1)/2 == link {
				return stamps[link][lane] + lead - 40*ms
			}
			return stamps[link][lane] + lead
		}))
	}
	w := newWorld(defaults(9), stamps).finish()
	x := newIndexed(w.Params)
	var cycles []Cycle
	x.Trace = func(c Cycle) { cycles = append(cycles, c) }
	position, batch := w.positions(w.play(x, nil))
	if !slices.Equal(position, []int{3, 4, 0, 1, 2}) || slices.Max(batch) != 0 {
		t.Errorf("positions %v, batches %v", position, batch)
	}
	if len(cycles) != 1 || len(cycles[0].Members) != 5 || cycles[0].Members[cycles[0].Forced].Strength != (Strength{6 * ms, 2, 2}) {
		t.Errorf("traced %+v", cycles)
	}
}

// Each member of a cycle has a twin that no lane disputes is later, by a tick or two. With leads
// halved and truncated the two tie, and the twin's lower reference would put it first.
func TestTrapTruncatingDivision(t *testing.T) {
	for stride := Stamp(100); stride < 104; stride++ {
		members := ring(9, 2, 1000, stride)
		var twins [][]Stamp
		for _, member := range members {
			twin := slices.Clone(member)
			shift(twin, 1)
			twin[8]++ // so that the two are not one run
			twins = append(twins, twin)
		}
		position, _ := run(t, newWorld(defaults(9), slices.Concat(twins, members)).finish())
		for twin := range twins {
			if position[twin] < position[len(twins)+twin] {
				t.Errorf("stride %d: positions %v", stride, position)
			}
		}
	}
	huge := Strength{Missing - 1, 31, 93}
	if huge.compare(Strength{Missing - 2, 31, 93}) <= 0 || huge.compare(Strength{Missing / 2, 15, 45}) >= 0 || huge.compare(infinite) >= 0 {
		t.Error("strengths overflow")
	}
}

// B jumps A under the floor, and the valve shuts before A is out. The batch must wait for A.
func TestTrapFloorTurningOff(t *testing.T) {
	const a, b, later = 0, 1, 2
	w := newWorld(defaults(5), [][]Stamp{
		a:     {Missing, 10 * ms, 20 * ms, 30 * ms, 40 * ms},
		b:     {1 * ms, 10*ms + 5, 20*ms + 5, 30*ms + 5, 40*ms + 5},
		later: {90 * ms, 90 * ms, 90 * ms, 90 * ms, 90 * ms},
	})
	w.liar[0] = true
	w.cutAt(25 * ms)
	w.cutAt(26 * ms)
	w.debts = map[int]Stamp{0: valveBurst + 30*valveNotch, 1: 0}
	position, batch := run(t, w.finish())
	if position[b] != 0 || batch[a] != batch[b] || batch[later] != 1 {
		t.Errorf("positions %v, batches %v", position, batch)
	}
}

// The walk goes from the root, by way of a helper, to the thief. The thief trails the victim by only
// a few ticks, but it does so at every honest lane, which no floor may ignore.
func TestOpenValveKeepsPromise7(t *testing.T) {
	const root, helper, thief, victim = 0, 1, 2, 3
	w := newWorld(defaults(5), [][]Stamp{
		root:   {20 * ms, 20 * ms, 20 * ms, 300 * ms, 300 * ms},
		helper: {10 * ms, 10 * ms, 200 * ms, 200 * ms, 200 * ms},
		thief:  {1 * ms, 100 * ms, 100 * ms, 100 * ms, 100 * ms},
		victim: {Missing, 100*ms - 9, 100*ms - 9, 100*ms - 9, 100*ms - 9},
	})
	w.liar[0] = true
	w.cutAt(300 * ms)
	w.debts = map[int]Stamp{0: valveBurst + 300*ms}
	if position, _ := run(t, w); !slices.Equal(position, []int{root: 3, helper: 2, thief: 1, victim: 0}) {
		t.Errorf("positions %v", position)
	}
}

// The blocker's lead is under the floor for the first members of a frame, and over it for the rest.
func TestFloorCanFallInsideAFrame(t *testing.T) {
	stamps := [][]Stamp{{5000, 1005 - leastFloor, 2005 - leastFloor, 3005 - leastFloor, 4005 - leastFloor}}
	for member := range Stamp(10) {
		stamps = append(stamps, []Stamp{member, 1000 + member, 2000 + member, 3000 + member, 4000 + member})
	}
	w := newWorld(defaults(5), stamps)
	w.cutAt(5000)
	w.debts = map[int]Stamp{0: valveBurst + 5000}
	if position, _ := run(t, w); position[0] != 6 {
		t.Errorf("positions %v", position)
	}
}

// The first members of a frame lead the root by more than the floor, and the rest do not.
func TestFloorCanFallInsideAFrameThatBlocks(t *testing.T) {
	stamps := [][]Stamp{{0, 1000, 2000, 3000, 4000}}
	for member := range Stamp(10) {
		early := member - leastFloor - 5
		stamps = append(stamps, []Stamp{5000 + member, 1000 + early, 2000 + early, 3000 + early, 4000 + early})
	}
	w := newWorld(defaults(5), stamps)
	w.cutAt(6000)
	w.debts = map[int]Stamp{0: valveBurst + 6000}
	if position, _ := run(t, w); position[0] != 5 {
		t.Errorf("positions %v", position)
	}
}

func TestStalledWatermarkDoesNotOpenTheValve(t *testing.T) {
	w := newWorld(defaults(5), [][]Stamp{{1, 21, Missing, Missing, Missing}, {2, 22, 3, Missing, Missing}})
	for range 20_000 {
		w.cutAt(100)
	}
	x := newIndexed(w.Params)
	if out := w.play(x, nil); len(out) > 0 || x.Floor() > 0 {
		t.Errorf("%d outputs, floor %d", len(out), x.Floor())
	}
}

func TestDeadlineEndsTheWaitAndKeepsTheBatchOpen(t *testing.T) {
	const a, b = 0, 1
	w := newWorld(defaults(5), [][]Stamp{a: {1, 21, 900 * ms, Missing, Missing}, b: {2, 22, 3, Missing, Missing}})
	w.cutAt(300*ms + 21)
	w.cutAt(300*ms + 22)
	_, batch := run(t, w.finish())
	if blocks := outputsByBlock(w); len(blocks[0]) > 0 || !slices.Equal(blocks[1], []int{b}) || batch[a] != batch[b] {
		t.Errorf("blocks %v, batches %v", blocks, batch)
	}
}

func TestField09ReferencesThatOnlyLiarsListBlockNothing(t *testing.T) {
	w := newWorld(defaults(21), [][]Stamp{
		slices.Concat(slices.Repeat([]Stamp{1}, 5), slices.Repeat([]Stamp{Missing}, 16)),
		slices.Repeat([]Stamp{ms}, 21),
	})
	w.cutAt(ms)
	if position, _ := run(t, w); !slices.Equal(position, []int{-1, 0}) {
		t.Errorf("positions %v", position)
	}
}

func TestField14PausedLaneNeitherStallsNorTilts(t *testing.T) {
	// Lane 4 wakes after half a second and stamps its backlog in reverse.
	var stamps [][]Stamp
	for tx := range Stamp(50) {
		stamps = append(stamps, []Stamp{10 * ms * tx, 10*ms*tx + 1, 10*ms*tx + 2*ms, 10*ms*tx + 40*ms, 500*ms - tx})
	}
	w := newWorld(defaults(5), stamps)
	for at := 10 * ms; at < 500*ms; at += 10 * ms {
		w.cuts = append(w.cuts, []Stamp{at, at, at, at, 0})
	}
	position, batch := run(t, w.finish())
	if !slices.IsSorted(position) || !slices.Equal(batch, position) {
		t.Errorf("positions %v, batches %v", position, batch)
	}
	if slices.ContainsFunc(outputsByBlock(w), func(txs []int) bool { return len(txs) != 1 }) {
		t.Errorf("blocks %v, want one output in each", outputsByBlock(w))
	}
}

// chainOfCycles has lane i receive transaction x at x plus a sawtooth, so each is on a cycle with the next few.
func chainOfCycles(count Stamp) *world {
	const lanes = 5
	w := newWorld(defaults(lanes), make([][]Stamp, count))
	for tx := range w.stamps {
		w.stamps[tx] = row(lanes, func(lane int) Stamp { return ms*Stamp(tx) + 25*ms*Stamp((tx+lane)%lanes) })
	}
	w.separate()
	for at := 10 * ms; at < count*ms; at += 10 * ms {
		w.cutAt(at)
	}
	return w
}

// Any lane may be the liar. So where only one disputes that A came before B, promise 3 puts A in no later
// batch, and a cycle of such pairs is in one batch under any rule, however long it is.
func TestABatchLastsOnlyAsLongAsPromise3Demands(t *testing.T) {
	for _, count := range []Stamp{500, 2000} {
		w := chainOfCycles(count)
		w.finish()
		_, batch := w.positions(w.play(newIndexed(w.Params), nil))
		rule, middle := reference{Params: w.Params, f: 1}, int(count/2)
		blocks := func(a, b int) bool {
			return rule.blocks(&referenceTx{stamps: w.stamps[a]}, &referenceTx{stamps: w.stamps[b]})
		}
		noEarlier, noLater := reach(len(batch), middle, blocks), reach(len(batch), middle, func(a, b int) bool { return blocks(b, a) })
		size := 0
		for tx := range batch {
			if shares := batch[tx] == batch[middle]; shares != (noEarlier[tx] && noLater[tx]) {
				t.Fatalf("transaction %d shares the batch: %t", tx, shares)
			} else if shares {
				size++
			}
		}
		if size < int(count)*9/10 {
			t.Errorf("the cycle has only %d of %d", size, count)
		}
	}
}

// reach marks the transactions to which edges lead from one.
func reach(count, from int, edge func(a, b int) bool) []bool {
	reached := make([]bool, count)
	reached[from] = true
	for queue := []int{from}; len(queue) > 0; queue = queue[1:] {
		for next := range reached {
			if !reached[next] && edge(queue[0], next) {
				reached[next], queue = true, append(queue, next)
			}
		}
	}
	return reached
}

// Something is always pending, and nothing is overtaken.
func TestAnOpenValveKeepsNoBatchOpen(t *testing.T) {
	const count = 200
	for oldBlocks, want := range map[int]int{0: count, count: 1} {
		w := newWorld(defaults(5), make([][]Stamp, count))
		for tx := range w.stamps {
			w.stamps[tx] = row(5, func(lane int) Stamp { return ms*Stamp(tx+1) + 20*ms*Stamp(lane) })
		}
		for at := 10 * ms; at < 2*count*ms; at += 10 * ms {
			w.cutAt(at)
		}
		w.oldBlocks, w.debts = oldBlocks, map[int]Stamp{0: maxDebt}
		if _, batch := run(t, w); batch[count-1]+1 != want {
			t.Errorf("old blocks %d: %d batches, want %d", oldBlocks, batch[count-1]+1, want)
		}
	}
}

func TestEndlessChainOfCyclesStreamsInFlatMemory(t *testing.T) {
	const count = 60_000
	w := chainOfCycles(count)
	x, silent, longestSilence := newIndexed(w.Params), 0, 0
	out := w.play(x, func(out []placed) {
		if silent++; len(out) > 0 {
			silent = 0
		}
		longestSilence = max(longestSilence, silent)
	})
	closed := len(slices.DeleteFunc(slices.Clone(out), func(p placed) bool { return !p.closes }))
	if len(out) < count-500 || closed > 100 || longestSilence > 40 || len(x.entries) > 1000 || cap(x.index.entries) > 20_000 {
		t.Errorf("%d out, %d batches, silent for %d blocks, %d slots, %d columns", len(out), closed, longestSilence, len(x.entries), cap(x.index.entries))
	}
}

func TestReportsInsideABlock(t *testing.T) {
	o := New(defaults(9))
	var slots []Slot
	for i := range 4 {
		slots = append(slots, o.Add(protocol.Ref{byte(i)}))
	}
	expectLonely := func(want ...int) {
		t.Helper()
		for lane, count := range want {
			if o.Lonely(lane) != count {
				t.Fatalf("lane %d has %d lonely, want %v", lane, o.Lonely(lane), want)
			}
		}
	}
	for i, s := range slots {
		o.Report(0, s, 10+Stamp(i))
		expectLonely(i+1, 0, 0)
	}
	for i, s := range slots[:3] {
		o.Report(1, s, 20+Stamp(i))
		expectLonely(4, i+1, 0)
	}
	for i, s := range slots[:2] {
		o.Report(2, s, 30+Stamp(i))
		expectLonely(3-i, 2-i, 0)
	}
	o.Report(0, slots[1], 40)      // a repeat
	o.Report(3, slots[1], Missing) // out of range
	o.Report(2, slots[3], 31)      // does not rise
	if got := o.Stamps(slots[1], nil); !slices.Equal(got[:4], []Stamp{11, 21, 31, Missing}) {
		t.Errorf("stamps %v", got)
	}
	if o.Listers(slots[2]) != 2 || o.Listers(slots[3]) != 1 || !o.Reported(1, slots[2]) || o.Reported(2, slots[2]) {
		t.Error("wrong listers")
	}
	if o.Drop(slots[2]); o.Pending() != 3 {
		t.Errorf("%d are pending", o.Pending())
	}
	expectLonely(1, 0, 0)
}

func TestDropFromTheMiddleOfARunLeavesNoTrace(t *testing.T) {
	with, without := newIndexed(defaults(9)), newIndexed(defaults(9))
	for lane := range 2 {
		for i := range byte(5) {
			if with.report(lane, protocol.Ref{i}, Stamp(i)); i != 2 {
				without.report(lane, protocol.Ref{i}, Stamp(i))
			}
		}
	}
	with.advance(slices.Repeat([]Stamp{9}, 9))
	without.advance(slices.Repeat([]Stamp{9}, 9))
	with.Drop(with.slotOf[protocol.Ref{2}])
	if !slices.Equal(with.snapshot(), without.snapshot()) || with.Lonely(1) != 4 {
		t.Error("the states differ")
	}
}

func TestFramesLongerThanARun(t *testing.T) {
	var stamps [][]Stamp
	for _, head := range ring(5, 1, ms, ms)[:2] {
		for range maxRun + 20 {
			stamps = append(stamps, slices.Clone(head))
			shift(head, 1)
		}
	}
	w := newWorld(defaults(5), stamps)
	w.cutAt(3*ms + 50)
	out := w.finish().play(newIndexed(w.Params), nil)
	if position, batch := w.positions(out); !slices.IsSorted(position) || !slices.Equal(position, batch) {
		t.Errorf("positions %v, batches %v", position, batch)
	}
}
