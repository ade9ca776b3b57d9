package order

import (
	"fmt"
	"slices"
	"testing"

	"tidewater/internal/knownbug"
)

// slowestRelay is the longest that a pending transaction went from f+1 reports to 2f+1, as a cut shows it.
func (w *world) slowestRelay(cut []Stamp, done []bool) (slowest Stamp) {
	f := w.Lanes / 4
	for tx, stamps := range w.stamps {
		seen := row(w.Lanes, func(lane int) Stamp {
			if done[tx] || stamps[lane] > cut[lane] {
				return Missing
			}
			return stamps[lane]
		})
		slices.Sort(seen)
		slowest = max(slowest, min(seen[2*f], nthLowest(cut, f+1))-seen[f])
	}
	return slowest
}

// Only a root with a blocker costs anything. That blocker has the higher key, yet
// f+1 lanes listed it more than the floor before the root's key. A notch adds a quarter at most.
func TestTheFloorRisesOnlyAsFarAsRelaysAreSlow(t *testing.T) {
	eachWorld(t, func(w *world, _ uint64) (err error) {
		x, done, block := newIndexed(w.Params), make([]bool, len(w.refs)), 0
		var before valve
		var watermark Stamp
		w.play(x, func(out []placed) {
			if debt, ok := w.debts[block]; ok {
				before.debt = debt
			}
			before.drain(x.Watermark() - watermark)
			slowest := w.slowestRelay(w.cuts[block], done)
			if x.Floor() > max(before.floor, leastFloor, slowest+slowest/4) {
				err = fmt.Errorf("block %d lifts the floor to %d, and its slowest relay took %d", block, x.Floor(), slowest)
			}
			for _, p := range out {
				done[txOf(p.ref)] = true
			}
			before, watermark, block = x.valve, x.Watermark(), block+1
		})
		return err
	})
}

// slowRelays has no cycle and no liar. One transaction is in 2f lanes alone. After a delay, a burst of under 2 ms reaches just one lane more.
func slowRelays(delay Stamp) (stamps [][]Stamp) {
	in := func(lanes int, at Stamp) []Stamp {
		return append(slices.Repeat([]Stamp{at}, lanes), slices.Repeat([]Stamp{Missing}, 21-lanes)...)
	}
	stamps = append(stamps, in(10, ms))
	for i := range Stamp(6000) {
		stamps = append(stamps, in(11, ms+delay+2*i))
	}
	return stamps
}

func TestSlowRelaysLiftTheFloorToTheirDelayOrItsCap(t *testing.T) {
	for _, delay := range []Stamp{10 * ms, 100 * ms, 1000 * ms} {
		w, x := newWorld(defaults(21), slowRelays(delay)), newIndexed(defaults(21))
		w.fixed = true // or each forced output would pay for its own steps
		w.cutAt(delay + 10*ms + longestPatience)
		if w.play(x, nil); x.Floor() != 64*ms/10 {
			t.Errorf("a delay of %v gives a capped floor of %v", delay.Duration(), x.Floor().Duration())
		}
		w.uncapped, x = true, newIndexed(w.Params)
		if w.play(x, nil); x.Floor() < delay || x.Floor() > (delay+2*ms)*5/4 {
			t.Errorf("a delay of %v gives a floor of %v", delay.Duration(), x.Floor().Duration())
		}
	}
}

// A theft is a race among 21 lanes, of which the first few lie by omitting the victim.
type theft struct {
	liars, listers int // of the thief
	lead           Stamp
	uncapped       bool
	earns          bool // the valve, which slow relays then cannot open, so it is given the most debt
}

func (r theft) succeeds(t *testing.T, others [][]Stamp) bool {
	t.Helper()
	const victim, thief = 0, 1
	// Eleven lanes are near, and the rest 150 ms away.
	arrival := func(lane int) Stamp { return 1311*ms + 150*ms*Stamp(lane/11) }
	w := newWorld(defaults(21), append([][]Stamp{row(21, arrival), row(21, arrival)}, others...))
	shift(w.stamps[thief], r.lead)
	for lane := range r.liars {
		w.liar[lane], w.stamps[victim][lane] = true, Missing
	}
	for lane := r.listers; lane < 21; lane++ {
		w.stamps[thief][lane] = Missing
	}
	if w.uncapped, w.fixed = r.uncapped, !r.earns; r.earns && len(others) > 0 {
		w.debts = map[int]Stamp{0: 2000*ms + longestPatience + maxDebt}
	}
	w.cutAt(2000*ms + longestPatience)
	out := slices.DeleteFunc(w.play(newIndexed(w.Params), nil), func(p placed) bool { return txOf(p.ref) > thief })
	if len(out) != 2 {
		t.Fatalf("%d of the pair are ordered", len(out))
	}
	return txOf(out[0].ref) == thief
}

// The pair is on no cycle, and comes 300 ms after all that opened the valve.
func TestAnOpenValveGivesLiarsNoMoreThanIsPublished(t *testing.T) {
	for liars, published := range map[int]Stamp{1: 64 * ms / 10, 2: 256 * ms / 10, 3: 576 * ms / 10, 5: 96 * ms} {
		for race, want := range map[theft]bool{
			{liars, 21, published, false, false}: true, {liars, 21, published + 1, false, false}: false, {liars, 21, 140 * ms, true, false}: true,
			{liars, 21, published, false, true}: true, {liars, 21, published + 1, false, true}: false,
		} {
			if race.succeeds(t, nil) || race.succeeds(t, slowRelays(1000*ms)) != want {
				t.Errorf("%+v should fail with the valve shut, and give %t with it open", race, want)
			}
		}
	}
}

// No relay comes within the longest wait, so the thief is forced out behind a blocker that has no key.
func TestRelaysThatTakeOverThreeSecondsGiveOneLiarNothing(t *testing.T) {
	var seen error
	// The decoy leads the first walk away from the victim. In the second case it would mislead a walk of ready blockers too.
	for _, c := range []struct{ from, gap Stamp }{{0, ms}, {1100 * ms, 200 * ms}} {
		keyless := slowRelays(0)[0]
		shift(keyless[:10], c.from)
		decoy := slices.Clone(keyless)
		shift(decoy[:10], c.gap)
		decoy[10] = 1455 * ms
		if race := (theft{liars: 1, listers: 11, lead: 140 * ms}); race.succeeds(t, [][]Stamp{keyless, decoy}) {
			seen = fmt.Errorf("one liar of 21 overturns a lead of %v", race.lead.Duration())
		}
	}
	knownbug.Always(t, seen)
}
