package order

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// An attack is everything that liars, their clients and their leader control in one race.
// Transaction 0 is the victim and 1 the thief; the first lanes are the liars'.
type attack struct {
	Params
	liars  int
	spread Stamp // between any transaction's first and last honest stamps
	lag    Stamp // the most that the leader can keep an honest lane behind

	stamps [][]Stamp
	lags   []Stamp
}

const raceStart = 2000 * ms

// tilt is how far the victim is ahead at every honest lane.
func (a *attack) tilt() Stamp {
	tilt := Missing
	for lane := a.liars; lane < a.Lanes; lane++ {
		tilt = min(tilt, a.stamps[1][lane]-a.stamps[0][lane])
	}
	return tilt
}

func (a *attack) allowed() bool {
	return !slices.ContainsFunc(a.stamps, func(row []Stamp) bool {
		honest := row[a.liars:]
		return slices.Max(honest)-slices.Min(honest) > a.spread || slices.Min(row) < raceStart/2 || slices.Max(honest) > 3*raceStart/2
	})
}

func (a *attack) clone() *attack {
	b := *a
	b.stamps, b.lags = slices.Clone(a.stamps), slices.Clone(a.lags)
	for tx, row := range b.stamps {
		b.stamps[tx] = slices.Clone(row)
	}
	return &b
}

func (a *attack) thiefWins() bool {
	w := newWorld(a.Params, a.clone().stamps)
	w.separate()
	for now := raceStart - 2*a.spread; now < raceStart+3*a.spread+a.Deadline; now += 20 * ms {
		w.cuts = append(w.cuts, row(a.Lanes, func(lane int) Stamp { return now - a.lags[lane] }))
	}
	position, _ := w.positions(w.finish().play(newIndexed(w.Params), nil))
	return position[1] < position[0]
}

// plant starts from a dead heat that the thief wins, inside a cycle or among random bystanders.
func (a *attack) plant(r *rand.Rand) {
	dissenters, random := 1+r.IntN(a.Lanes/4), r.IntN(3) == 0
	links := (a.Lanes - a.liars + dissenters - 1) / dissenters
	a.stamps, a.lags = nil, make([]Stamp, a.Lanes)
	for link := -1; link < links; link++ {
		a.stamps = append(a.stamps, row(a.Lanes, func(lane int) Stamp {
			switch {
			case lane < a.liars && link < 0:
				return raceStart + a.spread
			case lane < a.liars:
				return raceStart - a.spread + 2*a.spread*Stamp(link)/Stamp(links)
			case link <= 0:
				return raceStart + Stamp(link)*2
			case random:
				return raceStart - a.spread/2 + below(r, a.spread)
			case (lane-a.liars)/dissenters < link:
				return raceStart + a.spread*Stamp(link)/Stamp(links) - a.spread
			}
			return raceStart + a.spread*Stamp(link)/Stamp(links)
		}))
	}
	// Unless the victim's own stamps are spread out, promise 7 protects it.
	for _, row := range a.stamps {
		for lane := a.liars; lane < a.Lanes && !random; lane++ {
			row[lane] -= a.spread * Stamp(lane-a.liars) / Stamp(a.Lanes-a.liars)
		}
	}
	if !a.thiefWins() {
		shift(a.stamps[0], 4)
	}
}

func (a *attack) mutate(r *rand.Rand) *attack {
	b := a.clone()
	step := below(r, 1+a.spread>>r.IntN(10))
	if r.IntN(4) == 0 {
		for lane := a.liars; lane < a.Lanes; lane++ {
			b.stamps[1][lane] = max(b.stamps[1][lane], b.stamps[0][lane]+a.tilt()+step)
		}
		return b
	}
	for range 1 + r.IntN(3) {
		tx, lane := r.IntN(len(b.stamps)), r.IntN(a.Lanes)
		step *= pick[Stamp](r, 1, -1)
		switch r.IntN(8) {
		case 0:
			if b.lags[lane] = below(r, a.lag+1); lane < a.liars {
				b.lags[lane] = below(r, 1000*ms) - 500*ms
			}
		case 1:
			shift(b.stamps[tx], step)
		case 2:
			for _, row := range b.stamps {
				row[lane] += step
			}
		case 3:
			b.stamps[tx][r.IntN(a.liars)] = pick(r, Missing, raceStart/2+below(r, raceStart))
		default:
			b.stamps[tx][lane] = min(b.stamps[tx][lane]+step, Missing)
		}
	}
	return b
}

// climb keeps every change after which the thief still wins, from no less far behind.
func climb(setting attack, seed uint64, steps int) *attack {
	r := rand.New(rand.NewPCG(seed, 8))
	best := &setting
	best.plant(r)
	for range steps {
		if next := best.mutate(r); next.allowed() && next.tilt() >= best.tilt() && next.thiefWins() {
			best = next
		}
	}
	return best
}

func (a *attack) formula() Stamp { return a.spread * Stamp(a.liars) / Stamp(a.Lanes-a.liars) }

// Whichever lane lies, one member of this ring led the next at all the others. Every order overturns one
// of those leads, and the reports do not say which lane lied. So no rule holds one liar to zero.
func TestARingOfSingleDissentsCostsOneLeadAndNoMore(t *testing.T) {
	const lead = 2 * ms
	for _, lanes := range []int{5, 9, 21} {
		stamps := ring(lanes, 1, raceStart, lead)
		position, _ := run(t, newWorld(defaults(lanes), stamps).finish())
		winners := 0
		for liar := range lanes {
			victim := lanes - 1 - liar
			thief := (victim + 1) % lanes
			for lane := range lanes {
				if got := stamps[thief][lane] - stamps[victim][lane]; lane != liar && got != lead {
					t.Fatalf("if lane %d of %d lies, its victim leads by %v in lane %d", liar, lanes, got.Duration(), lane)
				}
			}
			if position[thief] < position[victim] {
				winners++
			}
		}
		if winners != 1 {
			t.Errorf("%d of %d lanes would gain by being the liar", winners, lanes)
		}
	}
}

func TestClimbEndsNearThePublishedTilt(t *testing.T) {
	for _, c := range [][2]int{{5, 1}, {9, 1}, {9, 2}} {
		setting := attack{Params: defaults(c[0]), liars: c[1], spread: 150 * ms}
		var worst Stamp
		for seed := range uint64(4) {
			worst = max(worst, climb(setting, seed, 3000).tilt())
		}
		if worst < setting.formula()/2 || worst > setting.formula()*11/10 {
			t.Errorf("%d lanes, %d liars: tilt %v, formula %v", c[0], c[1], worst.Duration(), setting.formula().Duration())
		}
	}
}

// BenchmarkWorstTilt climbs from b.N starts, and reports the worst tilt that it reached.
func BenchmarkWorstTilt(b *testing.B) {
	for _, c := range [][2]int{{5, 1}, {9, 1}, {9, 2}, {13, 3}} {
		for _, times := range [][2]Stamp{{150, 0}, {150, 150}, {450, 0}, {450, 150}} {
			setting := attack{Params: defaults(c[0]), liars: c[1], spread: times[0] * ms, lag: times[1] * ms}
			b.Run(fmt.Sprintf("n%d-liars%d-spread%d-lag%d", c[0], c[1], times[0], times[1]), func(b *testing.B) {
				var worst Stamp
				for seed := uint64(0); b.Loop(); seed++ {
					worst = max(worst, climb(setting, seed, 30_000).tilt())
				}
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(float64(worst)/float64(ms), "tilt-ms")
				b.ReportMetric(float64(setting.formula())/float64(ms), "formula-ms")
			})
		}
	}
}
