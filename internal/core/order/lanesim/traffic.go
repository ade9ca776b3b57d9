// Package lanesim makes the lanes that 21 operators on eight sites would report, liars included,
// and cuts them into blocks. It has no network and no agreement: it exists to measure ordering
// rules alone. Its liars know the future, but follow simple strategies.
package lanesim

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"tidewater/internal/core/order"
	"tidewater/protocol"
)

// Round trips in milliseconds between Tokyo, Singapore, Sydney, Frankfurt, London, Virginia, Oregon
// and São Paulo.
var roundTrip = [8][8]float64{
	{2, 70, 105, 225, 210, 147, 97, 257},
	{70, 2, 93, 158, 168, 215, 165, 325},
	{105, 93, 2, 250, 265, 198, 140, 310},
	{225, 158, 250, 2, 15, 92, 142, 203},
	{210, 168, 265, 15, 2, 76, 128, 186},
	{147, 215, 198, 92, 76, 2, 64, 115},
	{97, 165, 140, 142, 128, 64, 2, 174},
	{257, 325, 310, 203, 186, 115, 174, 2},
}

// The same from cities that have no operator to those eight: Hong Kong, Seoul, Mumbai, Dublin, Ohio,
// San Jose, Stockholm and Dubai. These are estimates.
var farTrip = [8][8]float64{
	{48, 38, 128, 190, 200, 195, 145, 300},
	{34, 72, 140, 230, 235, 175, 122, 285},
	{128, 58, 148, 118, 112, 188, 220, 298},
	{200, 172, 256, 25, 12, 68, 120, 176},
	{133, 205, 187, 101, 86, 12, 50, 124},
	{108, 170, 138, 152, 142, 62, 22, 174},
	{245, 178, 290, 23, 28, 110, 155, 218},
	{155, 88, 178, 108, 115, 190, 240, 300},
}

// Lanes is the number of operators. The build tags five and nine choose smaller networks, for lab/races.
const Lanes = len(siteOf)

var clientShare = []float64{35, 12, 2, 12, 10, 20, 6, 3}

// Delay is how long a packet takes from a site to a lane's operator. Lanes past the 21st go round the sites again.
func Delay(site, lane int) protocol.Stamp {
	return protocol.Stamp(roundTrip[site][siteOf[lane%Lanes]] / 2 * float64(protocol.Millisecond))
}

// Site is where a lane's operator is, from 0 to Sites-1.
func Site(lane int) int { return siteOf[lane] }

// Sites is the number of places that have operators.
const Sites = len(roundTrip)

// LeaderSite is where the blocks are cut.
const LeaderSite = 5

const (
	racesPerSec = 200
	shove       = 200.0 // how far liars move a victim or a thief, in milliseconds
)

// Leads are the head starts that victims are given, at every honest operator.
var Leads = []time.Duration{1e6, 2e6, 5e6, 10e6, 20e6, 30e6, 50e6, 100e6}

// Lie is what liars do with ordinary traffic. All of them also delay victims and backdate thieves.
type Lie int

// The kinds of lie.
const (
	Target   Lie = iota // nothing
	Reverse             // turn each 100 ms back to front
	Scramble            // move each transaction by up to 200 ms, all liars alike
)

// Scenario describes traffic. Times are in milliseconds.
type Scenario struct {
	Name    string
	Seed    uint64
	Rate    float64 // transactions a second
	Seconds float64
	Frame   int     // if not zero, 48 connections send frames of 1 to Frame; else 2,000 send singly
	Jitter  float64 // mean extra delay of each send to each operator
	Loss    float64 // share of sends that take another round trip, and hold up those behind them
	Skew    bool    // each delay is drawn afresh from 50 to 200 ms, in place of the map
	Stalls  float64 // share of sends that an operator stamps late, by 20 ms on average
	Far     bool    // clients are in cities that have no operator
	Haste   float64 // taken off the default hold
	Silent  int     // lanes that report nothing

	Liars    int
	Lie      Lie
	Ring     int     // if not zero, liars plant a cycle round each victim, with so many dissenters an edge
	Spread   float64 // how far apart honest lanes receive a planted transaction
	Withhold float64 // the leader keeps five honest lanes this far behind
	Central  bool    // those are the five nearest to it, so that the watermark rests on the far ones
	Stall    float64 // it keeps all lanes this far behind
	Linger   bool    // liars hold their frontiers back until the watermark would move without them
	Unheld   bool    // the settled time is not held back, as in edition 6

	Cartel []int // if not nil, the lanes that lie, in place of Liars drawn at random
	Plot   Plot  // if not nil, it plays the races in place of Ring
}

// A Plot is an adversary that is written outside this package.
type Plot interface {
	// Meet is shown every honest send, in order, and may change its arrivals. It returns false
	// to leave the transaction to the liars' Lie, and true if it has listed it itself.
	Meet(t *Traffic, now float64, at *Arrivals) bool
}

// Race is a victim, and a thief that reached every honest operator Lead later.
type Race struct {
	Victim, Thief int
	Lead          time.Duration
}

// Traffic is what came of a Scenario.
type Traffic struct {
	Scenario
	Sent   []protocol.Stamp   // by transaction
	Stamps [][]protocol.Stamp // by transaction and lane
	Faulty [Lanes]bool
	Races  []Race

	lanes [Lanes][]listing
}

type listing struct {
	at protocol.Stamp
	tx int32
}

// Arrivals says when each lane lists a transaction, in milliseconds from the first send.
type Arrivals [Lanes]float64

type connection struct{ delay, last Arrivals }

type generator struct {
	*Traffic
	random *rand.Rand
	honest []int
}

// Epoch is the time of the first send.
const Epoch = 1_800_000_000 * protocol.Second

func stampOf(milliseconds float64) protocol.Stamp {
	return Epoch + protocol.Stamp(milliseconds*float64(protocol.Millisecond))
}

// Generate makes the lanes of a scenario. The same scenario gives the same lanes.
func Generate(s Scenario) *Traffic {
	g := generator{Traffic: &Traffic{Scenario: s}, random: rand.New(rand.NewPCG(s.Seed, 21))}
	shuffled := g.random.Perm(Lanes)
	if s.Cartel != nil {
		s.Liars, g.Liars = len(s.Cartel), len(s.Cartel)
		shuffled = slices.Concat(s.Cartel, slices.DeleteFunc(shuffled, func(lane int) bool { return slices.Contains(s.Cartel, lane) }))
	}
	for _, lane := range shuffled[:s.Silent+s.Liars] {
		g.Faulty[lane] = true
	}
	g.honest = shuffled[s.Silent+s.Liars:]

	connections, busy := g.connect()
	frame := max(1, s.Frame)
	sends := s.Rate * 2 / float64(frame+1)
	for now := 0.0; now < 1000*s.Seconds; now += g.random.ExpFloat64() * 1000 / sends {
		at := g.deliver(&connections[g.draw(busy)], now)
		size := 1 + g.random.IntN(frame)
		if s.Plot != nil && s.Plot.Meet(g.Traffic, now, &at) {
			size--
		}
		if s.Plot == nil && s.Liars > 0 && g.random.Float64() < racesPerSec/sends {
			g.race(now, at)
			size--
		}
		for range size {
			g.send(now, at, 0)
		}
	}
	for lane := range g.lanes {
		g.settle(lane)
	}
	return g.Traffic
}

// draw picks an index by its share of some running totals.
func (g *generator) draw(totals []float64) int {
	i, _ := slices.BinarySearch(totals, g.random.Float64()*totals[len(totals)-1])
	return i
}

func runningTotals(count int, weight func(int) float64) (totals []float64) {
	sum := 0.0
	for i := range count {
		sum += weight(i)
		totals = append(totals, sum)
	}
	return totals
}

func (g *generator) connect() (connections []connection, busy []float64) {
	connections = make([]connection, 2000)
	if g.Frame > 0 {
		connections = connections[:48]
	}
	sites := runningTotals(len(clientShare), func(site int) float64 { return clientShare[site] })
	for i := range connections {
		trips := roundTrip[g.draw(sites)]
		if g.Far {
			trips = farTrip[g.random.IntN(len(farTrip))]
		}
		for lane := range Lanes {
			connections[i].delay[lane] = trips[siteOf[lane]]/2 + 3*g.random.Float64()
		}
	}
	return connections, runningTotals(len(connections), func(rank int) float64 { return 1 / float64(rank+1) })
}

func (g *generator) deliver(c *connection, now float64) (at Arrivals) {
	for lane, delay := range c.delay {
		if g.Skew {
			at[lane] = now + 50 + 150*g.random.Float64()
			continue
		}
		at[lane] = now + delay + g.Jitter*g.random.ExpFloat64()
		if g.random.Float64() < g.Loss {
			at[lane] += 2 * delay
		}
		if g.Stalls > 0 && g.random.Float64() < g.Stalls {
			at[lane] += 20 * g.random.ExpFloat64()
		}
		at[lane] = max(at[lane], c.last[lane]+0.0002)
	}
	c.last = at
	return at
}

// send lists one transaction. Liars move it by shoved, or if that is zero, as their lie has it.
func (g *generator) send(now float64, at Arrivals, shoved float64) int {
	if shoved == 0 && g.Lie == Scramble {
		shoved = shove * (2*g.random.Float64() - 1)
	}
	for lane, arrived := range at {
		switch {
		case !g.Faulty[lane]:
		case shoved == 0 && g.Lie == Reverse:
			at[lane] += 100 - 2*math.Mod(arrived, 100)
		default:
			at[lane] += shoved
		}
	}
	return g.List(now, at)
}

// List puts a transaction in every lane that is not silent, and returns its number. It is for a Plot.
func (t *Traffic) List(sent float64, at Arrivals) int {
	tx := len(t.Sent)
	t.Sent = append(t.Sent, stampOf(sent))
	for lane, arrived := range at {
		if !t.Faulty[lane] || t.Liars > 0 {
			t.lanes[lane] = append(t.lanes[lane], listing{stampOf(arrived), int32(tx)})
		}
	}
	return tx
}

func (g *generator) race(now float64, victim Arrivals) {
	race := Race{Lead: Leads[g.random.IntN(len(Leads))]}
	lead := race.Lead.Seconds() * 1000
	thief := victim
	for lane := range thief {
		thief[lane] += lead
	}
	race.Victim, race.Thief = g.send(now, victim, shove), g.send(now+lead, thief, -shove)
	g.Races = append(g.Races, race)
	if g.Ring == 0 {
		return
	}
	// A chain leads from the thief back to the victim. At each link, Ring more honest lanes jump
	// back by the spread, and dissent; the others move on by an even stride.
	links := (len(g.honest) + g.Ring - 1) / g.Ring
	stride := (g.Spread - lead) / float64(links)
	for link := 1; link < links; link++ {
		planted := victim
		for i, lane := range g.honest {
			if planted[lane] += lead + float64(link)*stride; i/g.Ring < link {
				planted[lane] -= g.Spread
			}
		}
		// The small offset keeps the middle link from passing for ordinary traffic.
		g.send(now, planted, shove*(2*float64(link)/float64(links)-1)+1e-9)
	}
}

// settle sorts a lane and gives each listing a stamp of its own.
func (g *generator) settle(lane int) {
	if g.Stamps == nil {
		g.Stamps = slices.Collect(slices.Chunk(slices.Repeat([]protocol.Stamp{order.Missing}, len(g.Sent)*Lanes), Lanes))
	}
	listings := g.lanes[lane]
	slices.SortFunc(listings, func(a, b listing) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.tx, b.tx)) })
	var last protocol.Stamp
	for i := range listings {
		last = max(last+1, listings[i].at)
		listings[i].at, g.Stamps[listings[i].tx][lane] = last, last
	}
}
