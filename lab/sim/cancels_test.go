package sim

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/client/sender"
	"tidewater/internal/knownbug"
	"tidewater/protocol"
	"tidewater/protocol/advice"
)

// mishaps are what a stall may do to a maker's connections.
var mishaps = map[string]func(maker *streamer, length time.Duration){
	"nothing": func(*streamer, time.Duration) {},
	"its dials hang": func(maker *streamer, length time.Duration) {
		maker.darkUntil = maker.now + length
		for operator := range maker.legs {
			maker.hangUp(operator, sender.Broken)
		}
	},
	"its connections and dials hang": func(maker *streamer, length time.Duration) {
		maker.darkUntil = maker.now + length
		maker.holdFor(time.Hour)
	},
	"its bytes wait": (*streamer).holdFor,
}

func (s *streamer) holdFor(length time.Duration) {
	for operator := range s.legs {
		s.legs[operator].heldUntil = s.now + length
		for _, side := range s.sides[operator] {
			side.heldUntil = s.now + length
		}
	}
}

// cutOff holds back all that operators send each other, as a short outage of their uplinks does.
func cutOff(w *world, length time.Duration) {
	for _, operator := range everyone {
		w.afflict(Fault{Kind: Partition, Who: []int{operator}, For: length})
	}
}

// A race is one cancel against a stream of takers.
type race struct {
	seed                  uint64
	stall, mishap         string
	length, into          time.Duration // of the stall, and from its start to the cancel
	lifetime, delay, away time.Duration
	every                 time.Duration // how often the stall and its mishap come again, or zero
	during                time.Duration // for how long they do, or zero for no end
	large                 int           // calls in a bundle that the maker sends just before its cancel
	lonely                bool          // no client comes and goes meanwhile
}

func drawRace(seed uint64) race {
	random := rand.New(rand.NewPCG(seed, 0))
	spread := func(low, high time.Duration) time.Duration { // each doubling is as likely
		return time.Duration(float64(low) * math.Pow(float64(high)/float64(low), random.Float64())).Round(ms)
	}
	r := race{
		seed: seed, stall: pick(dice{random}, pick(dice{random}, slices.Sorted(maps.Keys(stalls))...), "all pause", "cut off"), mishap: "nothing",
		length: spread(100*ms, pick(dice{random}, second, second, 40*second)), lifetime: spread(ms, pick(dice{random}, second, 30*second)), away: spread(pick(dice{random}, ms, 75*ms), 200*ms),
	}
	if random.IntN(2) == 0 {
		r.length = spread(500*ms, 6*second)
	}
	r.into = pick(dice{random}, 0, r.length-20*ms, time.Duration(random.Int64N(int64(r.length))))
	r.delay = r.away + 50*ms + spread(ms, pick(dice{random}, 200*ms, 200*ms, 10*second))
	// A maker that stays cut off while the operators are well has no promise.
	blacksOut := r.stall == "all pause" || r.stall == "cut off"
	if r.length > 3*second && r.stall != "leaders stall" || blacksOut && r.length > advice.Hiccup+100*ms || r.stall == "blackout" {
		r.mishap = pick(dice{random}, slices.Sorted(maps.Keys(mishaps))...)
	}
	return r
}

func (r race) String() string {
	return fmt.Sprintf("seed %d, %s for %v every %v, %s, cancel at %v, lifetime %v, delay %v, %v away", r.seed, r.stall, r.length, r.every, r.mishap, r.into.Round(ms), r.lifetime, r.delay, r.away)
}

func (r race) strike(w *world) {
	switch r.stall {
	case "cut off":
		cutOff(w, r.length)
	case "two pause":
		w.afflict(Fault{Kind: Pause, Who: []int{3, 4}, For: r.length})
	default:
		stalls[r.stall](w, r.length)
	}
}

func (w *world) repeat(every time.Duration, do func()) {
	w.after(every, func() {
		do()
		w.repeat(every, do)
	})
}

// comeAndGo has some client hang up at each operator five times a second, as on any busy network.
func (w *world) comeAndGo() {
	w.repeat(200*ms, func() {
		for _, m := range w.machines[:w.Operators] {
			if !m.process.paused {
				wire := m.process.dial(0)
				wire.after(20*ms, func() { wire.Close(0, "") })
			}
		}
	})
}

var errOnItsWay = errors.New("a taker that became final while the cancel was on its way went first")

// run returns how long after the stall the cancel was ordered and takers went on, and an error if one of them passed it.
func (r race) run(t *testing.T) (ordered, resumed time.Duration, beaten error) {
	t.Helper()
	s := story(r.length + 40*second)
	s.Seed, s.Tick, s.Delay = r.seed, 50*ms, 40*ms
	w := newWorld(s, nil)
	outcome := w.guard(func() {
		maker, other, quote, _ := w.quoteAndTake()
		for operator := range maker.legs {
			maker.legs[operator].lag = r.away
			maker.hangUp(operator, sender.Broken) // so that it measures the way anew
		}
		var takers []*ticket
		trade := func(until time.Duration) {
			for w.now < until {
				if taker := other.send(1, nil); taker != nil {
					takers = append(takers, taker)
				}
				w.runUntil(min(w.now+50*ms, until))
			}
		}
		trade(w.now + second)
		maker.send(1, nil)
		trade(w.now + second + w.upTo(100*ms))

		end := w.now + r.length
		r.strike(w)
		if r.every > 0 {
			if !r.lonely {
				w.comeAndGo()
			}
			w.repeat(r.every, func() {
				if r.during == 0 || w.now < end+r.during {
					r.strike(w)
					mishaps[r.mishap](maker, r.length)
				}
			})
		}
		trade(w.now + r.into)
		mishaps[r.mishap](maker, r.length-r.into)
		var cancel *protocol.Entry
		sent, final := w.trueTime(), w.judge.head.Result.Size
		var finalOnArrival uint64
		w.after(r.away, func() { finalOnArrival = w.judge.head.Result.Size })
		if maker.chain.Lifetime = 20 * second; r.large > 0 {
			maker.send(r.large, nil)
		}
		maker.chain.Lifetime = r.lifetime
		maker.keepCancelling(quote, func(e protocol.Entry) { cancel, ordered = &e, w.now-end })
		for due := sent + protocol.SpanOf(r.length-r.into); cancel == nil || w.judge.head.Result.Settled() < due; resumed = w.now - end {
			if trade(w.now + 100*ms); w.now > end+20*second {
				w.violate("takers go on", "20 s after the stall, the cancel is %v", cancel)
			}
		}

		// A stall must not matter. The way to the operators, and the error of their clocks, still count against the delay.
		arrived := sent + protocol.SpanOf(r.away+20*ms)
		for _, taker := range takers {
			position, placed := w.judge.positions[taker.ID]
			entry := w.judge.sequence[position]
			served := entry.Time+protocol.SpanOf(r.delay) < arrived
			if !placed || served && position < final {
				continue
			}
			for at := position + 1; at <= cancel.Position; at++ {
				switch {
				case !protocol.Releases(new(w.judge.sequence[at]).Settled(), entry.Time, r.delay):
				case served && position < finalOnArrival:
					beaten = fmt.Errorf("%v: %w", r, errOnItsWay)
				default:
					beaten = fmt.Errorf("%v: a taker of %v after the cancel's sending went first", r, (entry.Time - sent).Duration())
					return
				}
			}
		}
	})
	if outcome.Violation != nil {
		t.Errorf("%v: %v", r, outcome.Violation)
	}
	return ordered, resumed, beaten
}

func TestACancelThatIsKeptGoingPassesEveryTakerWhateverItsLifetimeAndTheStall(t *testing.T) {
	t.Parallel()
	seeds := uint64(60)
	if *study {
		seeds = 1500
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := drawRace(seed + 1)
			ordered, resumed, beaten := r.run(t)
			if beaten != nil {
				t.Error(beaten)
			}
			t.Logf("%v: the cancel took until %v after the stall, and takers %v", r, ordered.Round(10*ms), resumed.Round(10*ms))
		})
	}
}

// makersTime is the calm that takers wait for after a short stall: the time of listening, and the makers' way back.
const makersTime = 6500 * ms

// Each stall can catch the maker on its way back from the last. So takers wait until one leaves it its time: those that
// come sooner end after 11 s, and those that leave it never end.
func TestTakersGoOnAndPassNoCancelThoughShortStallsRecur(t *testing.T) {
	t.Parallel()
	seeds := uint64(12)
	if *study {
		seeds = 400
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r, d := drawRace(seed+1), dice{rand.New(rand.NewPCG(seed, 1))}
			r.stall, r.mishap = pick(d, "all pause", "two pause", "cut off"), pick(d, "nothing", "its bytes wait", "its dials hang")
			r.length, r.delay = time.Duration(400+d.IntN(350))*ms, min(r.delay, second)
			r.into, r.every = pick(d, 0, r.length-20*ms, r.length/2), 5*r.length+time.Duration(d.IntN(2000))*ms
			endless := r
			r.during, endless.every = 11*second, r.length+makersTime+r.every%second
			for _, r := range []race{r, endless} {
				ordered, resumed, beaten := r.run(t)
				if beaten != nil {
					t.Error(beaten)
				}
				t.Logf("%v: the cancel took until %v after the stall, and takers %v", r, ordered.Round(10*ms), resumed.Round(10*ms))
			}
		})
	}
}

// The stall holds up only the taker. Its block and the next then come together, sooner than a far maker's cancel.
func TestACancelThatIsOnItsWayAsAStallEndsGoesFirst(t *testing.T) {
	t.Parallel()
	races := []race{drawRace(269)}
	for seed := range uint64(12) {
		length := time.Duration(180+10*seed) * ms
		races = append(races, race{seed: seed + 1, stall: "all pause", mishap: "nothing", length: length, into: length - 20*ms, lifetime: second, delay: 300 * ms, away: 280 * ms})
		length, away := time.Duration(500+120*seed)*ms, time.Duration(450+80*seed)*ms
		races = append(races, race{seed: seed + 1, stall: "leaders stall", mishap: "nothing", length: length, into: length - 20*ms, lifetime: 5 * second, delay: away + 50*ms, away: away})
	}
	for _, r := range races {
		if _, _, beaten := r.run(t); beaten != nil {
			t.Error(beaten)
		}
	}
}

// The operators see nothing of such a maker, so they must give it its time after any stall.
func TestACancelGoesFirstThoughItsConnectionsDieUnseenInAShortStall(t *testing.T) {
	t.Parallel()
	r := race{seed: 1, stall: "all pause", mishap: "its connections and dials hang", length: 600 * ms, lifetime: 2 * second, delay: 200 * ms, away: 10 * ms}
	if _, _, beaten := r.run(t); beaten != nil {
		t.Error(beaten)
	}
}

// Nothing tells the maker whether its connections have died, or are still carrying its large bundle.
func TestACancelGoesFirstThoughItsConnectionsHangBehindALargeBundle(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		d := dice{rand.New(rand.NewPCG(seed, 3))}
		r := race{seed: seed + 1, stall: "all pause", mishap: "its connections and dials hang", length: time.Duration(450+d.IntN(400)) * ms, large: 400}
		r.away, r.lifetime = time.Duration(150+d.IntN(200))*ms, pick(d, ms, 2*second)
		if r.delay = r.away + 60*ms; seed%2 == 1 { // its next connections die too
			r.every, r.during = 3*second+9*r.away, 6*second
		}
		if _, _, beaten := r.run(t); beaten != nil {
			t.Error(beaten)
		}
	}
}

// Each stall cuts the maker's way back unseen, and it must begin again.
func TestACancelGoesFirstThoughEachStallComesBeforeItsMakerIsBack(t *testing.T) {
	t.Parallel()
	for _, r := range []race{
		{seed: 154, stall: "all pause", length: 656 * ms, every: 3316 * ms, lifetime: ms, away: 172 * ms},
		{seed: 178, stall: "cut off", length: 574 * ms, every: 3642 * ms, lifetime: ms, away: 120 * ms},
		{seed: 181, stall: "cut off", length: 587 * ms, every: 3464 * ms, lifetime: ms, away: 199 * ms},
		{seed: 182, stall: "cut off", length: 475 * ms, every: 3152 * ms, lifetime: 2 * second, away: 179 * ms},
		{seed: 197, stall: "cut off", length: 794 * ms, every: 2956 * ms, lifetime: ms, away: 108 * ms},
	} {
		r.mishap, r.delay, r.during = "its connections and dials hang", r.away+60*ms, 11*second
		if _, _, beaten := r.run(t); beaten != nil {
			t.Error(beaten)
		}
	}
}

// Each of its cancels dies in the next stall, and the operators see nothing of it.
func TestACancelGoesFirstThoughItsMakerIsCutOffInStallAfterStall(t *testing.T) {
	t.Parallel()
	races := []race{{seed: 11, stall: "all pause", length: 481 * ms, every: 4143 * ms, lifetime: ms, away: 191 * ms}}
	seeds := uint64(12)
	if *study {
		seeds = 300
	}
	for seed := range seeds {
		d := dice{rand.New(rand.NewPCG(seed, 2))}
		r := race{seed: seed + 1, stall: pick(d, "all pause", "two pause", "cut off"), length: time.Duration(450+d.IntN(400)) * ms}
		r.away, r.lifetime, r.lonely = time.Duration(20+d.IntN(330))*ms, pick(d, ms, 2*second), d.IntN(2) == 0
		r.every = r.length + 9*r.away + time.Duration(500+d.IntN(1500))*ms // about its way back
		races = append(races, r)
	}
	for _, r := range races {
		t.Run(fmt.Sprint(r.seed), func(t *testing.T) {
			t.Parallel()
			r.mishap, r.delay, r.during = "its connections and dials hang", r.away+60*ms, 11*second
			if _, _, beaten := r.run(t); beaten != nil {
				t.Error(beaten)
			}
		})
	}
}

// A late cancel or a lost connection holds takers only beside a stall, which no client can bring about.
func TestAStrangersLateCancelsAndHangUpsHoldNoTaker(t *testing.T) {
	t.Parallel()
	s := story(20 * second)
	s.Seed, s.Tick, s.Delay = 1, 50*ms, 40*ms
	w := newWorld(s, nil)
	outcome := w.guard(func() {
		stranger, other, quote, _ := w.quoteAndTake()
		late := stranger.send(1, quote)
		for w.runUntil(7 * second); w.now < 15*second; w.runUntil(w.now + 100*ms) {
			for _, m := range w.machines[:w.Operators] {
				wire := m.process.dial(0)
				wire.put(&protocol.SubmitBundle{Bundle: late.Body.Bundle()})
				wire.after(20*ms, func() { wire.Close(0, "") })
			}
			other.send(1, nil)
			if calm, trail := w.machines[0].process.desk.CalmFor(), w.trueTime()-new(w.judge.sequence[w.judge.head.Result.Size-1]).Settled(); w.now > 8*second && (calm > second || trail > 1500*protocol.Millisecond) {
				t.Fatalf("at %v a desk has been calm for %v, and the settled time trails by %v", w.now, calm, trail.Duration())
			}
		}
	})
	if outcome.Violation != nil {
		t.Fatal(outcome.Violation)
	}
}

// Each pause is beside some lost connection, and leaves makers just their time.
func TestTakersGoOnThoughTwoOperatorsPauseBrieflyEveryFewSeconds(t *testing.T) {
	t.Parallel()
	if err := pauseTwoEvery(t, 35); err != nil {
		t.Error(err)
	}
}

// A far maker that a pause has cut off is not back before the next, and operators cannot tell that there is none.
func TestTakersGoOnThoughTwoOperatorsPauseEveryFourSeconds(t *testing.T) {
	t.Parallel()
	knownbug.Always(t, pauseTwoEvery(t, 20))
}

// pauseTwoEvery pauses two operators for 400 ms once in so many steps of 200 ms, and says if takers are held for long.
func pauseTwoEvery(t *testing.T, steps int) (held error) {
	t.Helper()
	s := story(30 * second)
	s.Seed, s.Tick, s.Delay = 1, 50*ms, 40*ms
	w := newWorld(s, nil)
	outcome := w.guard(func() {
		_, other, _, _ := w.quoteAndTake()
		for step := range 100 {
			if step%steps == 0 {
				w.afflict(Fault{Kind: Pause, Who: []int{3, 4}, For: 400 * ms})
			}
			for _, m := range w.machines[:w.Operators] {
				if !m.process.paused {
					wire := m.process.dial(0)
					wire.after(20*ms, func() { wire.Close(0, "") })
				}
			}
			other.send(1, nil)
			w.runUntil(w.now + 200*ms)
		}
		if !protocol.Releases(w.judge.head.Result.Settled(), w.trueTime()-8*protocol.Second, 200*ms) {
			held = errors.New("takers of 8 s ago are still held")
		}
	})
	if outcome.Violation != nil {
		t.Fatal(outcome.Violation)
	}
	return held
}

// Lanes stand still between two ticks, which is no stall.
func TestTakersGoOnAtAnyTick(t *testing.T) {
	t.Parallel()
	for _, tick := range []time.Duration{100 * ms, 250 * ms, 400 * ms, second} {
		s := story(30 * second)
		s.Seed, s.Tick, s.Delay = 1, tick, 40*ms
		w := newWorld(s, nil)
		outcome := w.guard(func() {
			w.begin()
			w.clients.stopped, w.shedsNothing, w.startsSafely = true, true, true
			w.runUntil(8 * second)
			trader := w.newStreamer(w.clients.key)
			w.comeAndGo()
			w.repeat(300*ms, func() { trader.send(1, nil) })
			for w.runUntil(15 * second); w.now < 25*second; w.runUntil(w.now + 100*ms) {
				if trail := (w.trueTime() - new(w.judge.sequence[w.judge.head.Result.Size-1]).Settled()).Duration(); trail > 1500*ms+6*tick {
					t.Errorf("with a tick of %v, the settled time trails by %v", tick, trail)
					return
				}
			}
		})
		if outcome.Violation != nil {
			t.Fatal(tick, outcome.Violation)
		}
	}
}
