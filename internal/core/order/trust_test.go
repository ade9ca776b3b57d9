package order

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestOnlyLanesThatScrambleAreDoubted(t *testing.T) {
	for _, liars := range [][]int{nil, {4}, {0, 1, 7, 8, 20}, {0, 1, 2, 5, 7, 8, 13, 20}} {
		r := rand.New(rand.NewPCG(1, 2))
		var sites [4][]Stamp
		for site := range sites {
			sites[site] = row(21, func(int) Stamp { return below(r, 150*ms) })
		}
		w := newWorld(defaults(21), make([][]Stamp, 5000))
		for tx := range w.stamps {
			delays := pick(r, sites[:]...)
			w.stamps[tx] = row(21, func(lane int) Stamp {
				if slices.Contains(liars, lane) {
					return Stamp(tx)*ms/5 + below(r, 400*ms*Stamp(1+len(liars)/6))
				}
				return Stamp(tx)*ms/5 + 100*ms + delays[lane] + below(r, 2*ms)
			})
		}
		w.separate()
		for at := 20 * ms; at < 1000*ms; at += 20 * ms {
			w.cutAt(at)
		}
		x := newIndexed(w.Params)
		w.play(x, nil)
		if doubted := slices.Sorted(slices.Values(x.trust.doubted)); !slices.Equal(doubted, liars) {
			t.Errorf("doubted %v, want %v", doubted, liars)
		}
	}
}
