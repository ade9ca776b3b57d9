package clock

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/internal/knownbug"
	"tidewater/protocol"
)

const (
	operators = 21
	liars     = 5
)

var epoch = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// world runs 21 clocks on simulated time, over paths of 1 to 150 ms each way.
type world struct {
	t      *testing.T
	random *rand.Rand
	now    time.Duration
	jitter time.Duration
	// out and back are added to the paths from and to the first operator.
	out, back time.Duration
	nodes     [operators]*node
	// lie, if set, rewrites the answers of the last five operators.
	lie func(asker int, answer *probe)
}

type node struct {
	*Clock
	wallError time.Duration
	born      time.Duration
	drift     time.Duration // parts per million
	cut       bool
	hearsOnly *node // if set, no other's answers reach it
	latest    protocol.Stamp
}

func newWorld(t *testing.T, jitter time.Duration, wallError func(i int) time.Duration) *world {
	w := &world{t: t, random: rand.New(rand.NewPCG(1, 2)), now: time.Hour, jitter: jitter}
	for i := range w.nodes {
		w.boot(i, wallError(i))
	}
	return w
}

func right(int) time.Duration { return 0 }

func (w *world) boot(i int, wallError time.Duration) {
	n := &node{wallError: wallError, born: w.now, drift: time.Duration(w.random.IntN(101) - 50)}
	n.Clock = New(Config{
		Operators: operators,
		Wall:      func() time.Time { return epoch.Add(w.now + n.wallError) },
		Monotonic: func() time.Duration { return w.now - n.born + (w.now-n.born)/1e6*n.drift },
	})
	w.nodes[i] = n
}

// run plays the probes in time order, and fails if a clock that was in step goes back.
func (w *world) run(d time.Duration) {
	type flight struct {
		at       time.Duration
		from, to int
		message  []byte
	}
	// Two rounds are in the air at once, since a round trip can outlast Interval.
	var flights, due []flight
	send := func(from, to int, message []byte) {
		if from != to && !w.nodes[from].cut && !w.nodes[to].cut {
			delay := time.Duration(1+(from*to+from+to)*37%150)*time.Millisecond + time.Duration(w.random.Int64N(int64(w.jitter)))
			if from == 0 {
				delay += w.out
			} else if to == 0 {
				delay += w.back
			}
			flights = append(flights, flight{w.now + delay, from, to, message})
		}
	}
	for end := w.now + d; w.now < end; {
		for i, n := range w.nodes {
			ping := n.Tick()
			if now := n.Now(); now < n.latest {
				w.t.Fatalf("clock %d went back by %v", i, (n.latest - now).Duration())
			} else if n.InStep() {
				n.latest = now
			}
			for to := range w.nodes {
				send(i, to, ping)
			}
		}
		// No path is under 1 ms, so nothing sent within one step is due in it.
		for range Interval / time.Millisecond {
			next := w.now + time.Millisecond
			due = due[:0]
			flights = slices.DeleteFunc(flights, func(f flight) bool {
				if f.at < next {
					due = append(due, f)
				}
				return f.at < next
			})
			slices.SortFunc(due, func(a, b flight) int { return int(a.at - b.at) })
			for _, f := range due {
				w.now = f.at
				reply, err := w.nodes[f.to].Handle(f.from, f.message)
				if err != nil {
					w.t.Fatal(err)
				}
				if reply != nil && w.lie != nil && f.to >= operators-liars {
					answer, _ := decodeProbe(reply)
					w.lie(f.from, &answer)
					reply = answer.encode()
				}
				if only := w.nodes[f.from].hearsOnly; reply != nil && (only == nil || only == w.nodes[f.to]) {
					send(f.to, f.from, reply)
				}
			}
			w.now = next
		}
	}
}

// expect checks the honest clocks against each other and against true time.
func (w *world) expect(apart, fromUTC time.Duration) {
	w.t.Helper()
	var errs []time.Duration
	for i, n := range w.nodes {
		if w.lie != nil && i >= operators-liars {
			break
		}
		if !n.InStep() {
			w.t.Errorf("clock %d is out of step", i)
		}
		errs = append(errs, n.Now().Time().Sub(epoch.Add(w.now)))
	}
	low, high := slices.Min(errs), slices.Max(errs)
	w.t.Logf("%v apart, %v from UTC", high-low, max(high, -low))
	if high-low > apart || max(high, -low) > fromUTC {
		w.t.Errorf("want at most %v apart and %v from UTC", apart, fromUTC)
	}
}

const ms = time.Millisecond

func scattered(i int) time.Duration { return time.Duration(i*13%21-10) * 5 * ms }

func TestScatteredClocksMeet(t *testing.T) {
	w := newWorld(t, 2*ms, scattered)
	w.run(30 * time.Second)
	w.expect(2*ms, 5*ms)
}

func TestHeavyJitterMovesGoodClocksLittle(t *testing.T) {
	w := newWorld(t, 75*ms, right)
	w.run(30 * time.Second)
	w.expect(2*ms, 5*ms)
}

func TestTrapLiarsRatchetSteering(t *testing.T) {
	w := newWorld(t, 75*ms, right)
	w.lie = func(_ int, answer *probe) { answer.clock, answer.wall = maxReading, maxReading }
	w.run(5 * time.Minute)
	w.expect(2*ms, 10*ms)
}

func TestTwoFacedLiarsCannotPartHonestClocks(t *testing.T) {
	w := newWorld(t, 2*ms, scattered)
	w.lie = func(asker int, answer *probe) {
		answer.clock = maxReading * protocol.Stamp(asker%2)
		answer.wall = answer.clock
	}
	w.run(time.Minute)
	w.expect(10*ms, 50*ms)
}

func TestTrapBootWithFutureClock(t *testing.T) {
	w := newWorld(t, 2*ms, right)
	w.run(5 * time.Second)
	const ahead = 365 * 24 * time.Hour
	w.boot(0, ahead)
	// The five liars agree with the bad clock, and at first only they and five others can be heard.
	w.lie = func(_ int, answer *probe) {
		answer.clock += protocol.SpanOf(ahead)
		answer.wall = answer.clock
	}
	for _, n := range w.nodes[1:11] {
		n.cut = true
	}
	w.run(5 * time.Second)
	if w.nodes[0].InStep() {
		t.Fatal("in step on the word of 2f peers")
	}
	for _, n := range w.nodes {
		n.cut = false
	}
	w.run(time.Second)
	w.expect(5*ms, 5*ms)
	if got := w.nodes[0].Status().WallAhead; (got - ahead).Abs() > time.Second {
		t.Errorf("the wall clock is reported %v ahead", got)
	}
}

func TestTrapWallStepsWhileRunning(t *testing.T) {
	w := newWorld(t, 2*ms, right)
	w.run(5 * time.Second)
	for _, steps := range []map[int]time.Duration{{1: 150 * ms, 7: 150 * ms, 15: 150 * ms, 11: -10 * time.Minute}, {}} {
		for i, n := range w.nodes {
			n.wallError = steps[i]
		}
		for range 4 {
			w.run(5 * time.Second)
			w.expect(ms, 2*ms)
		}
	}
}

func TestField17FiveClocksAnHourOut(t *testing.T) {
	for _, hour := range []time.Duration{time.Hour, -time.Hour} {
		w := newWorld(t, 2*ms, func(i int) time.Duration { return hour * time.Duration(i/(operators-liars)) })
		w.run(10 * time.Second)
		w.expect(2*ms, 5*ms)
	}
}

func TestEveryWallSteppingIsFollowedSlowly(t *testing.T) {
	w := newWorld(t, 2*ms, right)
	w.run(5 * time.Second)
	for _, n := range w.nodes {
		n.wallError = -10 * time.Minute
	}
	w.run(10 * time.Second)
	w.expect(2*ms, 105*ms)
	if moved := epoch.Add(w.now).Sub(w.nodes[0].Now().Time()); moved < 80*ms {
		t.Errorf("followed by %v", moved)
	}
}

func TestIsolatedClockHoldsOver(t *testing.T) {
	w := newWorld(t, 2*ms, right)
	w.run(5 * time.Second)
	w.nodes[3].cut = true
	w.run(40 * time.Second)
	w.expect(5*ms, 5*ms)
	if peers := w.nodes[3].Status().Peers; peers != 0 {
		t.Errorf("%d peers are still counted", peers)
	}
}

// freeze stops the first machines for a minute, and their monotonic clocks with them.
func (w *world) freeze(machines int) {
	for _, n := range w.nodes[:machines] {
		n.cut = true
	}
	w.run(time.Minute)
	for _, n := range w.nodes[:machines] {
		n.cut, n.latest = false, 0
		n.born += time.Minute
	}
}

func TestSuspendedMachinesStepForward(t *testing.T) {
	for _, machines := range []int{1, liars, operators / 2, operators - liars - 1} {
		w := newWorld(t, 2*ms, right)
		w.run(5 * time.Second)
		w.freeze(machines)
		w.run(5 * time.Second)
		w.expect(2*ms, 5*ms)
	}
}

func TestASuspendedMachineNeedsNoRightWallClock(t *testing.T) {
	for _, wrong := range []time.Duration{time.Hour, -time.Hour} {
		w := newWorld(t, 2*ms, right)
		w.nodes[0].wallError = wrong
		w.run(5 * time.Second)
		w.freeze(1)
		w.run(5 * time.Second)
		w.expect(2*ms, 5*ms)
	}
}

// No operator can tell this from the wall clocks of all being set wrong, which must not be followed at once.
func TestAllMachinesFrozenWithTheirClocksReturnToUTC(t *testing.T) {
	w := newWorld(t, 2*ms, right)
	w.run(5 * time.Second)
	w.freeze(operators)
	w.run(10 * time.Second)
	var seen error
	if behind := epoch.Add(w.now).Sub(w.nodes[0].Now().Time()); behind > time.Second {
		seen = fmt.Errorf("the network's time is %v behind UTC", behind)
	}
	knownbug.Always(t, seen)
}

func TestAllMachinesSleepTogether(t *testing.T) {
	w := newWorld(t, 2*ms, right)
	w.run(5 * time.Second)
	w.now += time.Minute
	for i, n := range w.nodes {
		if n.InStep() {
			t.Fatalf("clock %d is in step before it has heard a peer", i)
		}
	}
	w.run(5 * time.Second)
	w.expect(5*ms, 5*ms)
}

func TestAJumpOfBothClocksIsNeverTold(t *testing.T) {
	w := newWorld(t, 2*ms, right)
	w.run(5 * time.Second)
	for _, n := range w.nodes[:liars] {
		n.born, n.wallError = n.born-time.Hour, time.Hour
		if ahead := n.Now().Time().Sub(epoch.Add(w.now)); ahead > 5*ms || n.InStep() {
			t.Fatalf("the clock is %v ahead, and its status is %+v", ahead, n.Status())
		}
	}
	w.run(time.Second)
	w.expect(Interval, Interval) // they lost the time since their last reading
	w.run(time.Minute)
	w.expect(2*ms, 5*ms)
}

func TestRestartsUnderABadTimeServerStepNobody(t *testing.T) {
	for _, restarts := range []int{liars + 1, operators - liars - 1} {
		w := newWorld(t, 2*ms, right)
		w.run(5 * time.Second)
		for i, n := range w.nodes {
			if n.wallError = time.Hour; i < restarts {
				w.boot(i, time.Hour)
				w.nodes[i].hearsOnly = w.nodes[restarts]
			}
		}
		w.run(time.Second)
		// They hear each other, and one of those that ran on, before the rest.
		for i, n := range w.nodes {
			n.hearsOnly, n.cut = nil, i > restarts
		}
		w.run(time.Second)
		for _, n := range w.nodes {
			n.cut = false
		}
		w.run(2 * time.Second)
		w.expect(100*ms, 100*ms)
	}
}

func TestLiarsAndAWrongWallClockStepNothing(t *testing.T) {
	w := newWorld(t, 2*ms, right)
	w.run(5 * time.Second)
	w.lie = func(_ int, answer *probe) { answer.clock, answer.wall = maxReading, maxReading }
	w.nodes[0].wallError = time.Hour
	w.run(5 * time.Second)
	w.expect(2*ms, 5*ms)
}

func TestClockAheadOfPeersIsOutOfStep(t *testing.T) {
	w := newWorld(t, 2*ms, right)
	w.run(5 * time.Second)
	w.nodes[3].born -= 2 * time.Second
	w.run(2 * time.Second)
	for i, n := range w.nodes {
		if n.InStep() != (i != 3) {
			t.Errorf("clock %d: %+v", i, n.Status())
		}
	}
}

func FuzzProbe(f *testing.F) {
	f.Add(probe{sent: 1}.encode())
	f.Add(probe{0, true, maxReading, 0, maxReading, true}.encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if p, err := decodeProbe(b); err == nil && !bytes.Equal(p.encode(), b) {
			t.Errorf("%x decodes as %+v", b, p)
		}
		c := New(Config{Operators: 5})
		if _, _ = c.Handle(1, b); c.InStep() {
			t.Error("one peer put the clock in step")
		}
	})
}

func BenchmarkNow(b *testing.B) {
	c := New(Config{Operators: operators})
	for b.Loop() {
		c.Now()
	}
}
