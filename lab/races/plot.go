package main

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"tidewater/internal/core/order"
	"tidewater/internal/core/order/lanesim"
)

// An attack is what the liars and their clients do besides delaying victims and backdating thieves.
type attack struct {
	name     string
	rings    bool // plant a ring round each victim
	pump     bool // hold the valve open with the strongest rings there are, and tow each thief
	scramble bool // move all other transactions by up to 200 ms
	snake    bool // make the valve overshoot with a long path, which is laid out for 21 lanes
	sparse   bool // race seldom and in light traffic, so that the valve stays shut

	// These give the victim no lead, so they are played only against the delay.
	instant bool // the thief reaches every honest operator at the moment of the victim's send
	gated   bool // all but f+1 honest operators list the victim only once a relay has brought its predecessor
	option  bool // choose between twins after the victim is sent: see twins.go
}

var attacks = []attack{
	{name: "plain"},
	{name: "scramble", scramble: true},
	{name: "rings", rings: true},
	{name: "sparse", rings: true, sparse: true},
	{name: "pump", pump: true},
	{name: "snake", snake: true},
}

var attacksOnTheDelay = []attack{
	{name: "instant", instant: true},
	{name: "instant-pump", instant: true, pump: true},
	{name: "instant-sparse", instant: true, sparse: true},
	{name: "gated", instant: true, gated: true, sparse: true},
	{name: "option", option: true},
	{name: "option-sparse", option: true, sparse: true},
}

// bins divides the victims' leads, in milliseconds. Each has as many races, spread evenly.
var bins = []float64{0, 2, 5, 10, 20, 35, 50, 100}

const (
	warmUp    = 500 // milliseconds before the first race
	pumpEvery = 5   // milliseconds
)

// A plot plays one attack against one order.
type plot struct {
	attack
	hop     hop
	order   *order.Order // only for its weights and rungs
	between float64      // milliseconds from one race to the next
	random  *rand.Rand

	*planter
	relayed            []int // the lanes that relay
	relays             *relays
	pumped             []times
	pumpStrength       float64
	period             float64
	nextPump, nextRace float64
	twins              []twins // by race
}

func (p *plot) prepare(t *lanesim.Traffic) {
	var unseen []int
	for lane, faulty := range t.Faulty {
		if !faulty {
			p.relayed = append(p.relayed, lane)
		} else if t.Silent > 0 {
			unseen = append(unseen, lane)
		}
	}
	if t.Withhold > milliseconds(lanesim.Params().Hold) {
		unseen = t.Withheld()
	}
	p.planter, p.relays, p.nextRace = newPlanter(t.Cartel, unseen, p.hop, p.order.Weight), relaysAmong(p.relayed, p.hop), warmUp
	if p.pump {
		p.weight = func(dissenters int) int { return p.order.Weight(p.rung(dissenters)) }
	}
	if p.period = pumpEvery; p.snake {
		p.period, p.pumped, p.nextPump = snakeEvery, snake(snakeLength), warmUp
	}
	for site := 0; p.pump && site < lanesim.Sites; site++ {
		if lead, ring := p.longestRing(broadcast(site)); p.strength(lead) > p.pumpStrength {
			p.pumpStrength, p.pumped = p.strength(lead), ring
		}
	}
}

// rung rounds dissenters up to a number that the first walk tries while the valve is open.
func (p *plot) rung(dissenters int) int {
	rung := f
	for p.order.NextRung(rung) >= dissenters {
		rung = p.order.NextRung(rung)
	}
	return rung
}

// Meet implements lanesim.Plot.
func (p *plot) Meet(t *lanesim.Traffic, now float64, at *times) bool {
	if p.planter == nil {
		p.prepare(t)
	}
	p.relays.overtake(at, p.relayed)
	for ; p.nextPump < now; p.nextPump += p.period {
		for _, planted := range p.pumped {
			p.plant(t, now, later(planted, p.nextPump))
		}
	}
	if now < p.nextRace {
		return false
	}
	p.nextRace += p.between
	bin := len(t.Races) % (len(bins) - 1)
	lead := bins[bin] + (bins[bin+1]-bins[bin])*p.random.Float64()
	if p.gated {
		p.gate(at)
	}
	victim, thief := p.race(*at, lead)
	if p.option {
		p.choose(t, now, *at, victim)
		return true
	}
	if p.instant {
		lead, thief = 0, with(thief, p.relayed, now)
	}
	t.Races = append(t.Races, lanesim.Race{Victim: t.List(now, victim), Thief: t.List(now+lead, thief), Lead: time.Duration(lead * 1e6)})
	var chain []times
	found := false
	if p.pump {
		for _, margin := range []float64{1.3, 1} { // the floor rises by up to a quarter at a time
			if chain, found = p.tow(victim, thief, margin*p.pumpStrength); found {
				break
			}
		}
	}
	if p.rings || p.pump && !found && !p.instant {
		chain, _ = p.ring(victim, thief, lead)
	}
	for _, planted := range chain {
		p.plant(t, now, planted)
	}
	return true
}

// gate leaves a send's arrivals only at the first f+1 honest lanes. The rest wait for a relay.
func (p *plot) gate(at *times) {
	lanes := slices.SortedFunc(slices.Values(p.relayed), func(a, b int) int { return cmp.Compare(at[a], at[b]) })
	*at = with(*at, lanes[f+1:], math.Inf(1))
	p.relays.overtake(at, p.relayed)
}

// plant sends a transaction of the liars' own. Lanes that are out of sight get it with the last of the others.
func (p *plot) plant(t *lanesim.Traffic, now float64, at times) {
	last := slices.MaxFunc(p.honest, func(a, b int) int { return int(at[a] - at[b]) })
	t.List(now, with(at, p.unseen, at[last]))
}
