package sim

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"tidewater/client/sender"
	"tidewater/internal/door/admit"
	"tidewater/internal/knownbug"
	"tidewater/internal/replica"
	"tidewater/lab/scene"
)

// A market is makers on real Streams, which keep to their allowances. Its machines carry about marketPeak calls a second.
const (
	marketSlowness = 16
	marketPeak     = 10_000
	marketUsual    = marketPeak * 3 / 10
	marketStep     = marketPeak * 6 / 10
	marketMakers   = 24
	marketCalls    = 6 // in a bundle
)

type market struct {
	*world
	makers  []*streamer
	rate    int
	sent    []*quote
	open    []*quote
	budgets []float64 // the highest median wish in each second, or zero
	wishes  []float64
}

type quote struct {
	*ticket    // nil if it was held back
	sent, wait time.Duration
}

// playMarket runs a script on five operators. So many of the makers each use one operator, which forwards.
func playMarket(t *testing.T, seed uint64, forwarders int, script func(*market)) *market {
	t.Helper()
	s := story(time.Hour)
	s.Seed, s.Slowness, s.Bundles, s.Delay = seed, marketSlowness, true, 130*ms
	s.Sliced, s.HeldBytes = true, 1<<20 // half a second of the step, as at full size
	m := &market{world: newWorld(s, nil), wishes: make([]float64, s.Operators)}
	outcome := m.guard(func() {
		m.shedsNothing, m.startsSafely = true, true
		m.begin()
		m.clients.stopped, m.network.loses = true, m.overhear
		for i := range marketMakers {
			m.makers = append(m.makers, m.newStreamerWith(sender.Config{Forward: i < forwarders}, scene.QuickKey([32]byte{3, byte(i)})))
		}
		m.runUntil(2 * second)
		m.trade()
		m.watch()
		script(m)
		m.play(0, orderWithin)
		for limit := m.now + 20*second; m.now < limit && m.lag() > second; {
			m.play(0, second)
		}
	})
	if outcome.Violation != nil {
		t.Fatal(outcome.Violation)
	}
	return m
}

func (m *market) lag() time.Duration { return (m.trueTime() - m.judge.finalTime()).Duration() }

func (m *market) overhear(from, _ int, message []byte) (lost bool) {
	if message[0] == replica.TagWish {
		wish, _ := admit.ParseWish(message[1:])
		m.wishes[from] = wish.Budget
	}
	return false
}

func (m *market) trade() {
	m.after(m.upTo(2*marketCalls*second/time.Duration(max(m.rate, marketUsual))), m.trade)
	if m.rate > 0 {
		q := &quote{ticket: m.makers[m.random.IntN(1+m.random.IntN(marketMakers))].send(marketCalls, nil), sent: m.now}
		if m.sent = append(m.sent, q); q.ticket != nil {
			m.open = append(m.open, q)
		}
	}
}

func (m *market) watch() {
	m.after(admit.Interval, m.watch)
	m.open = slices.DeleteFunc(m.open, func(q *quote) bool {
		if _, placed := m.judge.positions[q.ID]; placed {
			q.wait = m.now - q.sent
		}
		return q.wait > 0 || q.outcomes != nil
	})
	for len(m.budgets) <= int(m.now/second) {
		m.budgets = append(m.budgets, 0)
	}
	if median := slices.Sorted(slices.Values(m.wishes[:3]))[1]; !math.IsInf(median, 1) { // those three have no faults
		m.budgets[m.now/second] = max(m.budgets[m.now/second], median)
	}
}

func (m *market) play(rate int, length time.Duration) {
	m.rate = rate
	m.runUntil(m.now + length)
}

// fits has a machine's host take nearly all of its time in spells of up to some length, and leave it a share in all. That ends after a while.
func (m *market) fits(operator int, share float64, spell, length time.Duration) {
	const rivals = 9
	core, end := &m.machines[operator].process.processor, m.now+length
	var fit func()
	fit = func() {
		if m.now < end {
			slow := spell/5 + m.upTo(spell*4/5)
			core.rivals = rivals
			m.after(min(slow, end-m.now), func() { core.rivals = 0 })
			m.after(time.Duration(float64(slow)*(1-1.0/(1+rivals))/(1-share)), fit)
		}
	}
	fit()
}

// marketTally is what became of the calls that were due in some time.
type marketTally struct {
	due, ordered, late int // bundles
	longest            time.Duration
	rate               int // of calls ordered
}

func (m *market) between(from, to time.Duration) (sum marketTally) {
	for _, q := range m.sent {
		if q.sent < from || q.sent >= to {
			continue
		}
		if sum.due++; q.wait > 0 {
			sum.ordered, sum.longest = sum.ordered+1, max(sum.longest, q.wait)
		}
		if q.wait > orderWithin {
			sum.late++
		}
	}
	sum.rate = sum.ordered * marketCalls * int(second) / int(to-from)
	return sum
}

func (s marketTally) percent() float64 { return 100 * float64(s.ordered) / float64(max(s.due, 1)) }

// The troubles begin at troubleFrom, and the usual load follows them for 8 s.
const troubleFrom, troubleTo = 8 * second, 18 * second

type trouble struct {
	name           string
	before, during int // rates: from 3 s before it, and in it
	forwarders     int
	begin          func(*market)
}

func slowed(share float64, spell time.Duration) func(*market) {
	return func(m *market) {
		m.machines[4].lose()
		m.fits(3, share, spell, troubleTo-troubleFrom)
	}
}

func (c trouble) play(t *testing.T, seed uint64) *market {
	t.Helper()
	return playMarket(t, seed, c.forwarders, func(m *market) {
		m.play(marketUsual, troubleFrom-3*second-m.now)
		m.play(c.before, 3*second)
		c.begin(m)
		m.play(c.during, troubleTo-troubleFrom)
		m.play(marketUsual, 8*second)
	})
}

var troubles = []trouble{
	{"step", marketUsual, marketStep, 0, func(*market) {}},
	{"step-fits", marketUsual, marketStep, 0, slowed(0.75, 700*ms)},
	{"third", marketStep, marketStep, 0, slowed(0.33, 300*ms)},
	{"third-fits", marketStep, marketStep, 0, slowed(0.33, 1500*ms)},
	{"third-at-step", marketUsual, marketStep, 0, slowed(0.33, 700*ms)},
	{"half-relays", marketStep, marketStep, 2, slowed(0.5, 3000*ms)},
	{"reopening", marketStep, marketStep, 3, func(m *market) {
		m.machines[4].lose()
		m.after(second, func() { m.machines[3].process.pause(3 * second) })
	}},
	{"twice", marketUsual, 2 * marketPeak, 0, func(*market) {}},
}

func TestNoCallWaitsFiveSecondsThoughANeededMachineFallsToAThird(t *testing.T) {
	t.Parallel()
	third := trouble{before: marketStep, during: marketStep, begin: slowed(0.33, 300*ms)}
	if all := third.play(t, 2).between(0, troubleTo); all.late > 0 {
		t.Errorf("%d bundles waited over 5 s, and one for %v", all.late, all.longest)
	}
}

// If its first fits are long, that machine does far less than a third of its work in the first five seconds.
func TestNoCallWaitsFiveSecondsThoughANeededMachineFallsToAThirdInFits(t *testing.T) {
	t.Parallel()
	fits := trouble{before: marketStep, during: marketStep, begin: slowed(0.33, 1500*ms)}
	var seen error
	if all := fits.play(t, 5).between(0, troubleTo); all.late > 0 {
		seen = fmt.Errorf("%d bundles waited over 5 s, and one for %v", all.late, all.longest)
	}
	knownbug.Sometimes(t, seen)
}

// TestStudyThePace prints a line for each trouble and seed.
func TestStudyThePace(t *testing.T) {
	if !*study {
		t.Skip("run it with -study")
	}
	for _, c := range troubles {
		for seed := *storySeed; seed < *storySeed+5; seed++ {
			t.Run(fmt.Sprint(c.name, "/", seed), func(t *testing.T) {
				t.Parallel()
				m := c.play(t, seed)
				all, during, after := m.between(0, m.now), m.between(troubleFrom, troubleTo), m.between(troubleTo+3*second, m.now)
				counts := m.status(0).Counts
				fmt.Printf("%-16s %3d  ordered %5.1f%% at %5d  after %5.1f%%  longest %4.1f s  late %5d  budget %6.0f  out of turn %6d  wanted %6d\n", c.name, seed,
					during.percent(), during.rate, after.percent(), all.longest.Seconds(), all.late*marketCalls, slices.Max(m.budgets[:troubleTo/second]), counts.OutOfTurn, m.status(3).Counts.Wanted)
				for at := time.Duration(0); *verbose && at < m.now; at += second {
					fmt.Printf("%v %+v budget %.0f\n", at, m.between(at, at+second), m.budgets[at/second])
				}
			})
		}
	}
}
