package replica

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// unease has each way in which the lane may not be at ease, or may cease to be within a pass.
var unease = map[string]func(*listing){
	"none":          func(*listing) {},
	"little room":   func(ls *listing) { ls.own.room = ls.own.reserve() + 20 },
	"few to follow": func(ls *listing) { ls.awaited.txs = maxAwaited - 20 },
	"out of step":   func(ls *listing) { ls.now.InStep = false },
	"joining":       func(ls *listing) { ls.state = Joining },
	"trailing":      func(ls *listing) { ls.state = Trailing },
	"closed":        func(ls *listing) { ls.edition.closed = true },
	"no bundles":    func(ls *listing) { ls.enabled = false },
	"passed":        func(ls *listing) { ls.own.passed = ls.now.Clock + 50 },
	"crowded":       func(ls *listing) { ls.own.lonely = ls.own.mostLonely() + 1 },
	"dear entries":  func(ls *listing) { ls.entries[0].usual = 0.1 },
	"in debt": func(ls *listing) {
		ls.entries[0].usual, ls.entries[0].lanes[ls.Self] = 1, entryAccount{debt: 1000, repaid: ls.now.Clock}
	},
	"heavy and lonely":   func(ls *listing) { ls.own.lonely, ls.awaited.late = 1, lateSum{1, float64(ls.own.mostLonely())} },
	"behind the horizon": func(ls *listing) { ls.own.execution.(*execution).chain.horizon = ls.now.Clock + 2*protocol.Second },
	"breaking": func(ls *listing) {
		spell := &ls.breaks[ls.Self][restrained]
		spell.first, spell.last = ls.now.Clock-2*breakTrial, ls.now.Clock
	},
}

func TestUsualBundlesAreListedAsAnyOther(t *testing.T) {
	for name, hinder := range unease {
		var outcomes [2][]string
		for way := range outcomes {
			c, told, sources := newBench(t).onChain(), new(refusals), []pool.Source{{}, {Credit: maxCredit}, {PartialUntil: time.Hour}}
			c.commitFor(3 * time.Second)
			arrivals, ls := c.mixedArrivals(sources, told), &c.listing
			if hinder(ls); way == 0 {
				ls.arrive(arrivals)
			} else {
				for i := range arrivals {
					ls.admit(&arrivals[i])
					ls.listReady(arrivals[i].Stamp)
				}
				c.flushAhead()
			}
			state := func() string {
				return fmt.Sprint(*told, sources, ls.own.room, ls.own.window.Listed(), c.counts, ls.awaited.txs, ls.held.count, ls.entries[0].lanes[0],
					ls.own.forwards.Forwards, len(ls.confirmations), c.lastWork, c.pool.Len(), c.pool.Load(), c.pool.Bodies(), c.pool.Changes())
			}
			outcomes[way] = []string{state()}
			for _, e := range ls.own.writer.Restart() {
				seat, routine := e.Run.Look().Seat(), e.Run.Look().Routine(pool.NeedBodies)
				outcomes[way] = append(outcomes[way], fmt.Sprint(e.Stamp, e.Run.Digest, e.Run.Form, e.Run.Listed(), e.Run.Txs[0].Listed, routine, c.pool.Open(seat), c.pool.Find(e.Run.Name()) == e.Run))
			}
			for range 100 {
				c.advance(100 * time.Millisecond)
				c.pool.Tick(c.now.Since)
			}
			outcomes[way] = append(outcomes[way], state())
		}
		if !slices.Equal(outcomes[0], outcomes[1]) {
			t.Errorf("%s: arrive gives\n%v\nand admit\n%v", name, outcomes[0], outcomes[1])
		}
	}
}

// mixedArrivals returns the same on every bench. About half are usual.
func (c *chainBench) mixedArrivals(sources []pool.Source, client Client) []Arrival {
	random := rand.New(rand.NewPCG(1, 2))
	rarely := func() bool { return random.IntN(16) == 0 }
	var frames []Frame
	for i := range 300 {
		after, life := protocol.ID{}, time.Second
		if i > 0 && random.IntN(2) == 0 {
			after = frames[random.IntN(i)].Items[0].ID
		}
		if rarely() {
			life = []time.Duration{-2500 * time.Millisecond, 0, 2 * c.Genesis.Params.MaxExpiry.Duration()}[random.IntN(3)]
		}
		if after.UnitExpiry() > c.now.Clock+protocol.SpanOf(life) {
			after = protocol.ID{}
		}
		item := c.bundle("", after, life, 1+random.IntN(4))
		if i > 0 && rarely() {
			item = frames[random.IntN(i)].Items[0]
		}
		frames = append(frames, Frame{Source: &sources[random.IntN(len(sources))], Items: []pool.Item{item}, Client: client,
			Refused: []bool{rarely()}, Forward: rarely(), Confirm: rarely()})
		if other := random.IntN(i + 1); rarely() {
			frames[i], frames[other] = frames[other], frames[i]
		}
	}
	arrivals := c.Draft(frames)
	for i := range arrivals {
		arrivals[i].Stamp, arrivals[i].Late = c.now.Clock+protocol.Stamp(i), rarely()
	}
	return arrivals
}

func TestANewBundleIsUsualOnlyOnce(t *testing.T) {
	c := newBench(t).onChain()
	frame := Frame{Stamp: c.now.Clock, Source: new(pool.Source), Items: c.chain("A")}
	both := c.Draft([]Frame{frame, frame})
	if !c.listing.takesUsual() || !c.listing.listUsual(&both[0]) || c.listing.listUsual(&both[1]) {
		t.Error("the first is not usual, or the second is")
	}
	c.expectLane("A")
}
