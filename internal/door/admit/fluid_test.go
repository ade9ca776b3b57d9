package admit

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"reflect"
	"sort"
	"sync"
	"strconv"
	"strings"
	"testing"
	"time"

	"tidewater/internal/core/backlog"
	"tidewater/protocol"
)

type stepper interface {
	step(time.Duration, backlog.State, traffic) float64
}
type old struct {
	g governor
	b bound
}

func (o *old) step(e time.Duration, w backlog.State, in traffic) float64 {
	return min(o.g.step(e, w, in), o.b.step(e, Load{Lag: w.Wait, Strain: Strain{Window: w}}, in.limited))
}

const fdt = 0.025

type fluid struct {
	c                                  stepper
	w                                  backlog.Window
	r                                  *rand.Rand
	tick                               int
	cap, delay, doorsUse, owed, farther float64
	heeds, lumpy, fitful, sheds                bool
	amounts                            []float64
	head                               int
	left                               float64
	shown                              []int
	lumpEnd, stalledAt                 int
	offered, usual, budget, level      float64
	grants                             []float64
	grant, debt, lag                   float64
	flood, busy, lead, rough, jitter                             float64
	cost                               float64
	notes                              []string
	trace                              bool
}
type fo struct{ wanted, lost, used, lag, wait, meanLag, late, usualLost, usualWanted float64 }

func (o *fo) add(p fo) {
	o.wanted, o.lost, o.used, o.lag, o.wait, o.late = o.wanted+p.wanted, o.lost+p.lost, o.used+p.used, max(o.lag, p.lag), max(o.wait, p.wait), o.late+p.late
	o.meanLag, o.usualLost, o.usualWanted = o.meanLag+p.meanLag, o.usualLost+p.usualLost, o.usualWanted+p.usualWanted
}

// lost and used are in seconds of the capacity.
func (f *fluid) run(length, load float64) (o fo) {
	for range int(math.Round(length / fdt)) {
		f.tick++
		now := float64(f.tick) * fdt
		noise := 1 + (0.3+f.rough)*(f.r.Float64()*2-1)
		if f.tick%10 == 0 {
			noise += 1.35
		} else {
			noise -= 0.15
		}
		all := load + f.flood
		want := all * fC * fdt * noise
		got, seen := want, want
		allowed := f.grant
		if f.heeds && f.flood == 0 {
			allowed = f.grants[max(len(f.grants)-1-int((0.2+f.farther)/fdt), 0)]
		}
		if allowed < unlimited {
			burst, rate := 0.25, allowed
			if !f.heeds || f.flood > 0 {
				burst = 0.6
			}
			f.debt = max(f.debt-fdt, 0)
			got = min(want, max(burst-f.debt, 0)*rate)
			f.debt += got / rate
			if f.level < 1.12*all*fC {
				got = min(got, want*0.98)
			}
			seen = got
			if f.flood > 0 && f.level < load*fC/0.9 {
				o.usualLost += fdt * (load - 0.9*f.level/fC)
			}
		} else {
			f.debt = 0
			if f.level < all*fC {
				got *= 0.95
			}
		}
		if f.lag > 2.5 {
			got = 0
			o.usualLost += fdt * load
		}
		o.usualWanted += fdt * load
		o.wanted, o.lost = o.wanted+want/fC, o.lost+(want-got)/fC
		f.offered += (seen/fdt - f.offered) * 0.08
		if !f.sheds {
			f.usual += (load*fC - f.usual) * fdt / min(now, 15)
		}
		f.amounts = append(f.amounts, got)
		if got > 0 {
			f.w.List(got, 1)
		}
		work := f.cap * fC * fdt
		ready := len(f.amounts) - 5
		if f.doorsUse > 0 {
			f.owed += f.doorsUse * got
			paid := min(f.owed, work)
			f.owed, work = f.owed-paid, (work-paid)/(1-f.doorsUse)
		}
		for f.head < ready && work > 0 {
			taken := min(work, f.amounts[f.head]-f.left)
			work, f.left, o.used = work-taken, f.left+taken, o.used+taken/fC
			if f.left >= f.amounts[f.head]-1e-9 {
				if wait := float64(f.tick-f.head)*fdt + f.delay; f.amounts[f.head] > 0 && f.head > f.stalledAt {
					if o.wait = max(o.wait, wait); wait > 5 {
						o.late += f.amounts[f.head] / fC
					}
				}
				f.head, f.left = f.head+1, 0
			}
		}
		if f.cap == 0 {
			f.stalledAt = f.tick
		}
		if f.lumpy && f.head < ready && f.head <= f.lumpEnd || f.fitful && f.cap < .15 && f.tick%12 != 0 {
			f.shown = append(f.shown, f.shown[len(f.shown)-1])
		} else {
			f.shown, f.lumpEnd = append(f.shown, f.head), ready-1
		}
		if f.tick%2 == 0 {
			shown := f.shown[min(max(0, len(f.shown)-1-int(f.delay/fdt)+7), len(f.shown)-1)]
			f.lag = now - float64(shown)*fdt - f.lead
			f.w.Mark(protocol.Stamp(now * 1e7))
			f.w.Pass(protocol.Stamp((now-f.lag+0.001)*1e7), protocol.Stamp(now*1e7))
			s := f.w.State()
			next := f.c.step(Interval, s, traffic{offered: f.offered, protected: min(f.offered, 1.25*f.usual), usual: f.usual, busy: f.busy*min(f.offered/fC, 1), limited: f.sheds || f.lag > 2.5})
			was := f.sheds
			if f.budget < f.offered {
				f.sheds = true
			}
			if f.sheds {
				if f.level = min(f.budget, f.level*1.25+500); f.level > 1.6*all*fC || f.level > 1.3*all*fC && f.budget == unlimited {
					f.sheds, f.level = false, unlimited
				}
			}
			if next < unlimited && f.budget < unlimited {
f.jitter += math.Abs(next-f.budget)/fC
}
if f.budget = next; f.sheds && !was || f.tick%10 == 0 {
				f.grant = f.level
			}
			o.lag = max(o.lag, f.lag)
			if f.trace && f.tick%10 == 0 {
				fmt.Printf("%.2f load %.2f cap %.2f lag %.2f W %.2f budget %.2f level %.2f", now, all, f.cap, f.lag, s.Waiting/fC, f.budget/fC, f.level/fC)
				if b, ok := f.c.(*window); ok {
					fmt.Print(" ", b.String())
				}
				fmt.Println()
			}
		}
		o.meanLag += f.lag * fdt
		f.grants = append(f.grants, f.grant)
	}
	return o
}

func (f *fluid) at(speed, length, load float64) fo {
	defer func(c float64) { f.cap = c }(f.cap)
	f.cap *= speed
	return f.run(length, load)
}
func (f *fluid) catchUp(load float64) {
	for i := 0; f.run(0.05, load).lag > 2.5 && i < 600; i++ {
	}
}
func (f *fluid) lengthen(by, load float64) (o fo) {
	for end := f.delay + by; f.delay < end; f.delay += 0.025 {
		o.add(f.run(0.05, load))
	}
	return o
}
func (f *fluid) below(what string, got, most, unit float64) {
	if got > most {
		f.cost += 0.5 + math.Sqrt((got-most)/unit)/2
		f.notes = append(f.notes, fmt.Sprintf("%s %.3f>%.3f", what, got, most))
	}
}
func (f *fluid) none(o fo)            { f.below("lost", o.lost, 1e-6, 0.3) }
func (f *fluid) lagOf(o fo, m float64) { f.below("lag", o.lag, m-0.03, 0.3) }
func (f *fluid) uses(o fo, length, least float64) {
	f.below("idle", 1-o.used/length, 1-least-0.005, 0.1)
}
func (f *fluid) unevenly(length, load float64) (o fo) {
	swing := 0.0
	for i := range int(length * 4) {
		if swing = -swing; i%2 == 0 {
			swing = 1.6*f.r.Float64() - 0.8
		}
		o.add(f.at(1+swing, 0.25, load))
	}
	return o
}
func (f *fluid) roughly(length, load, stall, gap float64) (o fo, took float64) {
	f.doorsUse = 0.55
	spell := func(l, speed float64) {
		for ; l > 0.025; l -= 0.05 {
			f.delay += min(max(0.45+min(load, 1)*0.25-f.delay, -0.025), 0.025)
			o.add(f.at(speed, 0.05, load))
			took += 0.05
		}
	}
	for took < length {
		spell(stall*(0.2+0.8*f.r.Float64()), 0.1)
		spell(gap*(0.5+f.r.Float64()), 1+stall*0.6/gap*0.9)
	}
	return o, took
}

type story struct {
	name string
	play func(f *fluid)
}

func stories() (all []story) {
	add := func(name string, play func(f *fluid), args ...any) { all = append(all, story{name + fmt.Sprint(args), play}) }
	for _, l := range []float64{1.2, 2, 3} {
		add("field08", func(f *fluid) {
			f.none(f.run(7, .4))
			f.uses(f.run(8, l), 8, .95)
			h := f.run(10, l)
			f.uses(h, 10, .95)
			f.lagOf(h, .97)
			f.run(3, .5)
			f.none(f.run(1, .9))
		}, l)
		add("lumps", func(f *fluid) {
			f.lumpy = true
			f.run(3, .3)
			f.run(10, max(l, 1.5))
			h := f.run(10, max(l, 1.5))
			f.uses(h, 10, .9)
			f.lagOf(h, 2)
		}, l)
	}
	add("creep", func(f *fluid) { f.run(3, .5); f.run(40, 1.5); h := f.run(10, 1.5); f.uses(h, 10, .95); f.lagOf(h, .95) })
	for _, l := range []float64{0, .35} {
		add("burst", func(f *fluid) { f.run(3, l); f.none(f.run(10, .95)) }, l)
	}
	for _, l := range []float64{.5, .9} {
		add("pause", func(f *fluid) {
			f.heeds = true
			f.run(5, l)
			o := f.at(0, 1.5, l)
			f.delay += .15
			o.add(f.run(15, l))
			f.none(o)
		}, l)
	}
	add("longer", func(f *fluid) {
		f.delay = .65
		f.run(3, .9)
		for range 5 {
			f.delay += .1
			f.none(f.run(1, .9))
		}
	})
	add("outage", func(f *fluid) { f.run(3, .25); f.at(0, 22.6, .25); f.run(1.5, .25); f.none(f.run(3, .25)) })
	for _, c := range [][4]float64{{2, .45, .3, .3}, {5, .45, .4, .8}, {6, .9, .2, .6}, {3, .45, 0, .6}} {
		add("fullrate", func(f *fluid) {
			f.heeds, f.delay = true, c[1]
			f.run(3, c[2])
			f.at(0, c[0], c[2])
			f.run(3+c[1]-.2, c[3])
			f.none(f.run(5, c[3]))
		}, c)
	}
	add("lowestimate", func(f *fluid) {
		f.delay = .95
		f.run(3, .33)
		f.at(0, 6, .33)
		f.at(1.0/15, 4, .66)
		f.catchUp(.66)
		f.run(2, .66)
		f.none(f.run(3, .66))
	})
	for _, left := range []float64{.1, .3} {
		add("retries", func(f *fluid) {
			f.run(3, .27)
			f.at(0, 6, .27)
			f.cap = left
			f.catchUp(.8)
			o := f.run(8, .8)
			if f.below("wait", o.wait, 4.8, .5); left > .2 {
				f.lagOf(o, 2)
			}
		}, left)
	}
	for _, to := range []float64{1.7, 2.3} {
		add("excused", func(f *fluid) { f.run(3, .3); f.lengthen(to-.45, .3); f.run(7, .3); f.none(f.run(10, .3)) }, to)
	}
	add("farfromstart", func(f *fluid) { f.delay = 2.35; f.run(6, .3); f.none(f.run(10, .3)) })
	for _, h := range []bool{false, true} {
		add("rises", func(f *fluid) { f.cap, f.heeds = .5, h; f.run(3, .25); f.run(8, 1); f.cap = 2.5; f.run(10, 1); f.none(f.run(2, 1)) }, h)
	}
	add("reopenflood", func(f *fluid) {
		f.run(3, .4)
		f.at(0, 4, .4)
		f.catchUp(4)
		o := f.run(8, 4)
		f.below("wait", o.wait, 4.5, .5)
		f.uses(o, 8, .8)
	})
	add("forgotten", func(f *fluid) { f.at(3, 3, 2.7); f.run(15, .4); f.lagOf(f.run(8, 2), 1.8) })
	add("prompt", func(f *fluid) {
		f.none(f.run(7, .9))
		o := f.run(8, 2)
		f.uses(o, 8, .95)
		f.lagOf(o, 2)
		f.lagOf(f.run(10, 2), 1)
	})
	for _, s := range []float64{2, 3} {
		add("falls", func(f *fluid) { f.run(4, .9); f.cap /= s; f.below("wait", f.run(7, 1.5).wait, 1.9+s, .5) }, s)
	}
	add("noshut", func(f *fluid) { f.run(8, .9); f.run(3.7, 2); o := f.at(0, .3, 2); o.add(f.run(2, 2)); f.lagOf(o, 2.3) })
	for _, l := range []float64{.7, .85} {
		for seed := range 4 {
			add("uneven", func(f *fluid) { f.heeds = true; f.unevenly(8, l*3/8); f.delay += .2; f.none(f.unevenly(12, l)) }, l, seed)
		}
	}
	for _, l := range []float64{1.5, 2.5} {
		add("unevenfull", func(f *fluid) {
			f.heeds = true
			f.unevenly(8, .35)
			f.delay += .2
			f.unevenly(4, l)
			h := f.unevenly(15, l)
			f.uses(h, 15, .95)
			f.lagOf(h, 2)
			f.unevenly(3, .85)
			f.none(f.unevenly(8, .85))
		}, l)
	}
	add("leader", func(f *fluid) {
		f.heeds = true
		f.run(8, .4)
		o := f.at(0, .9, .4)
		o.add(f.at(1.0/15, .5, .4))
		o.add(f.run(5, .4))
		f.none(o)
	})
	for seed := range 3 {
		add("jerky", func(f *fluid) {
			f.heeds = true
			f.run(8, .3)
			f.delay += .2
			var o fo
			for round := range 24 {
				load := .3 + .5*float64(min(round/8, 1))
				o.add(f.at(.125, .4+.3*f.r.Float64(), load))
				o.add(f.at(2, .55, load))
			}
			f.below("lost", o.lost/o.wanted, .008, .03)
		}, seed)
	}
	add("newslow", func(f *fluid) { f.heeds = true; f.run(1, .02); o := f.at(1.0/15, .9, .4); o.add(f.run(5, .4)); f.none(o) })
	add("trickle", func(f *fluid) { f.heeds = true; f.run(8, .375); o := f.at(.05, 1.5, .375); o.add(f.run(5, .375)); f.none(o) })
	for _, age := range []float64{0, 15} {
		add("cold", func(f *fluid) {
			f.heeds = true
			f.run(age, .6)
			o := f.at(.25, 2, .6)
			o.add(f.run(3, .6))
			f.below("lost", o.lost/o.wanted, .005, .1)
		}, age)
	}
	for _, c := range [][5]float64{{.35, .35, .1, 6, .4}, {.35, .35, .2, 5, .3}, {.35, .35, .12, 3, .5}, {.3, .8, .3, 3, .3}} {
		add("outlasts", func(f *fluid) {
			f.heeds = true
			f.run(4, c[0])
			f.run(3, c[1])
			f.cap = c[2]
			f.lengthen(c[4], c[1])
			f.run(c[3], c[1])
			f.cap = 1
			f.catchUp(c[1])
			f.run(2.8, c[1])
			f.none(f.run(4, c[1]))
		}, c)
	}
	add("steplengthens", func(f *fluid) { f.heeds = true; f.run(5, .3); f.lengthen(.5, .8); f.run(3.7, .8); f.none(f.run(4, .8)) })
	add("growsasecond", func(f *fluid) {
		f.heeds = true
		f.run(5, .3)
		f.run(3, .8)
		o := f.lengthen(1, .8)
		o.add(f.run(4, .8))
		f.none(o)
	})
	for _, after := range []float64{0, .2, .5, 2} {
		add("stallatstep", func(f *fluid) {
			f.heeds = true
			f.run(8, .3)
			f.run(after, .8)
			o := f.at(0, .5, .8)
			o.add(f.run(5, .8))
			f.none(o)
		}, after)
	}
	for _, after := range []float64{0, .3, .6} {
		add("queuesatfirst", func(f *fluid) {
			f.heeds = true
			f.run(8, .27)
			f.run(after, .72)
			o := f.at(1.0/3, .45, .72)
			o.add(f.run(5, .72))
			f.none(o)
		}, after)
	}
	add("regained", func(f *fluid) { f.heeds = true; f.run(5, .9); f.at(.5, 8, .9); f.run(2.8, .9); f.none(f.run(3, .9)) })
	for seed := range 2 {
		add("syncs", func(f *fluid) {
			f.run(4, 1.0/3)
			var o fo
			for part := range 40 {
				to := 1.1 + .45*f.r.Float64()
				for range 10 {
					f.delay += min(max(to-f.delay, -.025), .025)
					if p := f.run(.05, 1.0/3); part >= 20 {
						o.add(p)
					}
				}
			}
			f.none(o)
		}, seed)
	}
	for _, m := range [][3]float64{{.2, .5, 1.5}, {.2, .5, 2.5}, {.6, 1, 1.5}} {
		add("steady", func(f *fluid) {
			f.heeds = true
			f.roughly(8, .35, m[0]/3, m[1])
			f.roughly(6, m[2], m[0], m[1])
			var o fo
			var length float64
			var low, high int
			for length < 25 {
				p, took := f.roughly(.1, m[2], m[0], m[1])
				o.add(p)
				length += took
			}
			recent := f.grants[len(f.grants)-int(length/fdt):]
			for _, g := range recent {
				if g < .5*fC {
					low++
				}
				high++
			}
			f.below("low", float64(low)/float64(high), .08, .1)
			f.below("idle", 1-(o.wanted-o.lost)/length, .045, .1)
			f.below("mean", o.meanLag/length, 1.9, .3)
		}, m)
	}
	for name, lags := range recorded {
		add("recorded "+name, func(f *fluid) {
			f.heeds, f.cap = true, 100
			var o [2]fo
			for i, lag := range lags {
				from, stepped := f.delay, min(i/13, 1)
				for part := range 10 {
					f.delay = from + (float64(lag)/100+.06-from)*float64(part+1)/10
					o[stepped].add(f.run(.05, .375+.625*float64(stepped)))
				}
			}
			f.none(o[0])
			f.below("lost", o[1].lost/o[1].wanted, map[string]float64{"five dead, stalls of over 1 s": .10, "five liars": .06}[name]+1e-9, .05)
		})
	}
	for _, c := range [][2]float64{{1.3, 0}, {2, 0}, {2, .4}, {4, 0}} {
		add("chains", func(f *fluid) {
			f.heeds, f.farther = true, c[1]
			f.run(8, .8)
			o := f.run(6, c[0])
			if f.uses(o, 6, .9); c[0] <= 2 && c[1] == 0 {
				f.lagOf(o, 2.2)
			}
			f.jitter = 0
			h := f.run(10, c[0])
			f.cost += f.jitter / 20
			f.uses(h, 10, .95)
			if f.lagOf(h, 1.5); c[0] == 2 && c[1] == 0 {
				f.lagOf(h, .95)
			}
			f.run(2, .5)
			f.none(f.run(1, .5))
		}, c)
	}
	for _, rate := range []float64{.7, 2} {
		add("flood", func(f *fluid) {
			f.heeds = true
			f.run(15, .4)
			f.flood = rate
			f.lagOf(f.run(8, .4), 2.3)
			o := f.run(10, .4)
			f.uses(o, 10, .95)
			f.below("usual", o.usualLost/o.usualWanted, .005, .05)
		}, rate)
	}
	add("pulses", func(f *fluid) {
		f.heeds = true
		f.run(10, .4)
		var o fo
		for range 3 {
			f.flood = 3
			o.add(f.run(1.5, .4))
			f.flood = 1e-9
			o.add(f.run(4.5, .4))
		}
		f.below("usual", o.usualLost/o.usualWanted, .02, .05)
	})
	add("leap", func(f *fluid) {
		f.heeds = true
		f.run(8, .8)
		f.run(4, 1.8)
		f.at(3, 1, 1.8)
		o := f.run(10, 1.8)
		f.uses(o, 10, .95)
		f.lagOf(o, 2)
	})
	add("third", func(f *fluid) {
		f.heeds = true
		f.run(8, .8)
		f.cap = .33
		f.run(11, .8)
		o := f.run(10, .8)
		f.lagOf(o, 1.7)
		f.uses(o, 3.3, .95)
	})
	for _, rate := range []float64{1.7, 2} {
		add("watermark", func(f *fluid) {
			f.lumpy, f.lead = true, .2
			f.run(10, .4)
			f.flood = rate
			f.lagOf(f.run(10, .4), 2.5)
		}, rate)
	}
	for _, l := range []float64{1.2, 2} {
		add("oneframe", func(f *fluid) { f.rough = .55; f.run(3, .8); f.run(8, l); o := f.run(10, l); f.uses(o, 10, .95); f.lagOf(o, 1.3) }, l)
	}
	add("shortoutage", func(f *fluid) { f.heeds = true; f.run(3, .27); f.at(0, 2, .27); f.run(1.05, .27); f.none(f.run(3, .27)) })
	for _, l := range []float64{.3, .5, .7} {
		add("fitatstep", func(f *fluid) {
			f.heeds, f.fitful, f.busy = true, true, .75
			f.run(8, .3)
			o := f.at(.1, l, .6)
			o.add(f.run(2*l, .6))
			o.add(f.at(.1, .7, .6))
			o.add(f.run(3, .6))
			f.none(o)
		}, l)
	}
	add("realstep", func(f *fluid) { f.heeds, f.busy = true, .75; f.run(8, .3); o := f.lengthen(.5, .8); o.add(f.run(4, .8)); f.none(o) })
	add("sharedhost", func(f *fluid) { f.heeds, f.busy = true, .25; f.run(8, .4); f.below("wait", f.run(8, 2).wait, 3.5, .5) })
	add("fallsknown", func(f *fluid) { f.busy = .75; f.run(8, .9); f.cap /= 3; f.below("wait", f.run(7, 1.5).wait, 4.9, .5) })
	add("cycles", func(f *fluid) { f.heeds, f.delay = true, 1; f.run(12, .27); f.delay = 1.15; f.none(f.run(6, .72)) })
	for _, l := range []float64{3, 13} {
		add("nocutback", func(f *fluid) { f.heeds = true; f.run(8, .5); f.at(0, l, .5); f.catchUp(.5); f.run(.9, .5); f.none(f.run(5, .5)) }, l)
	}
	for _, c := range [][4]float64{{.6, .28, .3}, {.6, .28, 1.5}, {.3, .28, .7}, {.6, .4, 3}, {.3, .75, .7}} {
		for seed := range 3 {
			add("fits", func(f *fluid) {
				f.heeds, f.fitful, f.busy = true, true, .75
				f.run(5, .3)
				f.run(3, c[0])
				f.delay += .1
				var o fo
				took := 0.0
				for took < 10 {
					slow := c[2] * (.2 + .8*f.r.Float64())
					quick := slow*.9/(1-c[1]) - slow
					o.add(f.at(.1, slow, .6))
					o.add(f.run(quick, .6))
					took += slow + quick
				}
				if c[1] > .7 {
					f.below("lost", o.lost/o.wanted, .01, .05)
					return
				}
				f.uses(o, took*c[1], .85)
				o.add(f.run(3, .3))
				f.below("wait", o.wait, 4.5, .5)
				f.cost += o.wait / 10
				f.none(f.run(3, .3))
			}, c, seed)
		}
	}
	return all
}

func hashOf(s string) (h uint64) {
	for _, c := range s {
		h = h*31 + uint64(c)
	}
	return h
}

func score(all []story, make func() stepper, salt uint64, show bool) (cost float64) {
	for _, s := range all {
		f := &fluid{c: make(), r: rand.New(rand.NewPCG(hashOf(s.name), salt)), cap: 1, delay: .45, shown: []int{0}, grants: []float64{unlimited}, budget: unlimited, level: unlimited, grant: unlimited}
		f.trace = show && os.Getenv("TRACE") != "" && strings.HasPrefix(s.name, os.Getenv("TRACE"))
		s.play(f)
		if strings.Contains(s.name, "falls") || strings.Contains(s.name, "grows")|| strings.Contains(s.name, "trickle")|| strings.Contains(s.name, "cold") {
			f.cost *= 2
		}
		if cost += f.cost; show && len(f.notes) > 0 {
			fmt.Println(s.name, f.notes)
		}
	}
	return cost
}

func TestXFluid(t *testing.T) {
	mode := os.Getenv("XFLUID")
	if mode == "" {
		t.Skip()
	}
	all, fresh := stories(), func() stepper { return &window{} }
	if mode == "old" {
		fresh = func() stepper { return &old{} }
	}
	seconds, _ := strconv.Atoi(mode)
	v := reflect.ValueOf(&P).Elem()
	n := v.NumField()
	sigma := make([]float64, n)
	for i := range sigma {
		sigma[i] = .3
		if os.Getenv("XP") != "" {
			sigma[i] = .15
		}
	}
	for began, gen := time.Now(), uint64(100); time.Since(began) < time.Duration(seconds)*time.Second; gen++ {
		type child struct {
			p    params
			cost float64
		}
		kids := make([]child, 32)
		var wg sync.WaitGroup
		for k := range kids {
			kids[k].p = P
			kv := reflect.ValueOf(&kids[k].p).Elem()
			for i := range n {
				x := kv.Field(i).Float() * math.Exp(rand.NormFloat64()*sigma[i])
				if r, ok := Ranges[v.Type().Field(i).Name]; ok {
					x = min(max(x, r[0]), r[1])
				}
				kv.Field(i).SetFloat(x)
			}
			wg.Go(func() { kids[k].cost = score(all, func() stepper { return &window{p: &kids[k].p} }, gen, false) })
		}
		wg.Wait()
		sort.Slice(kids, func(i, j int) bool { return kids[i].cost < kids[j].cost })
		for i := range n {
			var mean, square float64
			for _, k := range kids[:8] {
				d := math.Log(reflect.ValueOf(k.p).Field(i).Float() / v.Field(i).Float())
				mean, square = mean+d/8, square+d*d/8
			}
			v.Field(i).SetFloat(v.Field(i).Float() * math.Exp(mean))
			sigma[i] = max(math.Sqrt(.85*sigma[i]*sigma[i]+.15*square), .04)
		}
	}
	if text, _ := json.Marshal(P); seconds > 0 {
		os.WriteFile("/tmp/admit/best.json", text, 0o644)
	}
	for i := range n {
		fmt.Printf("%s=%.3g(%.2f) ", v.Type().Field(i).Name, v.Field(i).Float(), sigma[i])
	}
	fmt.Println()
	for salt := range uint64(3) {
		fmt.Println("COST", score(all, fresh, salt, true))
	}
}
