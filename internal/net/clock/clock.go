// Package clock gives an operator the time that it stamps arrivals with.
//
// The time runs on the monotonic clock and is steered, by at most 1%, towards
// the middle of the peers' clocks. That middle is tied to UTC, taken to be the
// median of the peers' wall clocks, so f liars cannot walk it away. The
// operator's own wall clock only sets the starting value: stepping it later
// changes nothing here.
//
// Until InStep first reports true the time may jump either way, and must not
// enter a lane. From then on it never goes back.
//
// A step forward cannot be undone, so peers must confirm it. That goes for a long
// gap in the monotonic clock too, which may be a pause or a fault of the machine.
package clock

import (
	"cmp"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/protocol"
)

const (
	// Interval is how often Tick should be called.
	Interval = 250 * time.Millisecond
	// Tolerance is how far from the peers' median a clock is still in step.
	Tolerance = protocol.Second

	// maxGap is the longest gap between two readings that the clock accepts
	// without its peers' confirmation. After a longer gap, every earlier probe is
	// too old to count.
	maxGap = maxAge

	// A clock within restingError of its peers' may skip Ticks for up to
	// longestRest, which skips two in three.
	restingError = 2 * protocol.Millisecond
	longestRest  = maxAge / 5

	// startPatience is how long a start waits for more peers while its time is disputed.
	startPatience = 2 * protocol.Second

	// slewDivisor limits steering to 1% of the time that passes.
	slewDivisor = 100
	// gainDivisor spreads a correction over several ticks, since every peer is
	// moving too and is seen a round trip late.
	gainDivisor = 8
	// startSlack is the error at start-up that is slewed away and not stepped:
	// the first estimate rests on one probe a peer, and NTP is usually better.
	startSlack = 100 * protocol.Millisecond
)

// Config describes a clock. With Wall and Monotonic set, a Clock is deterministic.
type Config struct {
	Operators int // n = 4f+1
	// Wall is the system's idea of UTC. The default is time.Now.
	Wall func() time.Time
	// Monotonic is the time since about the start of this process. It never
	// falls and is never negative. The default is a Stopwatch.
	Monotonic func() time.Duration
}

// Clock is safe for concurrent use.
type Clock struct {
	config Config
	trips  [protocol.MaxOperators]atomic.Int64

	// courseMu is apart from mu so that Now never waits for an estimate.
	courseMu sync.Mutex
	course   course
	lastRead protocol.Stamp // on the monotonic clock
	unproven protocol.Stamp // gaps that are left out of the time until peers confirm them
	inStep   bool
	started  bool // InStep has been true

	mu           sync.Mutex
	estimator    *estimator
	patientUntil protocol.Stamp // zero before the first estimate
	last         estimate
	ticked       protocol.Stamp
}

// course is the clock's offset from monotonic time. The offset equals from at
// the time since, slews until it equals to, and stays there. So a process that
// is frozen in mid-correction does not overshoot.
type course struct {
	since, from, to protocol.Stamp
}

func (c course) offset(now protocol.Stamp) protocol.Stamp {
	reach := (now - c.since) / slewDivisor
	return clamp(c.to, c.from-reach, c.from+reach)
}

// New returns a clock set from the wall clock and not yet in step.
func New(config Config) *Clock {
	if config.Wall == nil {
		config.Wall = time.Now
	}
	if config.Monotonic == nil {
		config.Monotonic = Stopwatch()
	}
	c := &Clock{config: config, estimator: newEstimator(config.Operators)}
	now := c.monotonic()
	offset := c.wall() - now
	c.course = course{now, offset, offset}
	return c
}

// Now returns the time. Successive calls may return the same stamp.
func (c *Clock) Now() protocol.Stamp {
	now, _ := c.Read()
	return now
}

// Read returns Now and InStep, as of one instant.
func (c *Clock) Read() (now protocol.Stamp, inStep bool) {
	r := c.read()
	return r.monotonic + r.offset, r.inStep
}

// InStep reports whether the clock was within Tolerance of the median when
// 2f+1 peers were last heard. Losing contact does not change the answer, but a gap does.
func (c *Clock) InStep() bool { return c.read().inStep }

// Tick steers the clock and returns a Ping to send to every peer.
func (c *Clock) Tick() []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ticked = c.monotonic()
	c.steer()
	return c.Ping()
}

// MayRest reports whether a node with nothing to stamp may leave out this Tick.
func (c *Clock) MayRest() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	r := c.read()
	return r.inStep && distance(r.offset, c.last.median) < restingError && r.monotonic-c.ticked < longestRest
}

// Ping returns a probe. Sending one to a peer as it connects speeds start-up.
func (c *Clock) Ping() []byte { return probe{sent: c.monotonic()}.encode() }

// Handle takes a probe from a peer and returns the reply to send back, if any.
// Call it as soon as the probe is read, since any wait looks like path delay.
func (c *Clock) Handle(from int, message []byte) (reply []byte, err error) {
	r := c.read()
	p, err := decodeProbe(message)
	switch {
	case err != nil:
		return nil, err
	case from < 0 || from >= c.config.Operators:
		return nil, fmt.Errorf("clock: no operator has number %d", from)
	case !p.answered:
		return probe{sent: p.sent, answered: true, monotonic: r.monotonic, clock: r.monotonic + r.offset + r.unproven, wall: c.wall(), started: r.started}.encode(), nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.estimator.observe(from, p, r.monotonic)
	if h := &c.estimator.peers[from]; len(h.bounds) > 0 {
		best := h.tightest()
		c.trips[from].Store(int64(max((best.high - best.low).Duration(), 1)))
	}
	if !r.inStep {
		c.steer()
	}
	return nil, nil
}

// Status is what the clock knew at its last Tick.
type Status struct {
	InStep bool
	Peers  int           // heard lately; steering needs 2f+1
	Ahead  time.Duration // of the peers' median, when last known
	// WallAhead is how far this machine's wall clock is ahead of Now. A large
	// value does no harm here, but uses up one of the f faults and wants mending.
	WallAhead time.Duration
}

// RoundTrip returns the least that a peer's recent probes took, or Tolerance if it has answered none.
func (c *Clock) RoundTrip(peer int) time.Duration {
	if trip := c.trips[peer].Load(); trip != 0 {
		return time.Duration(trip)
	}
	return Tolerance.Duration()
}

// Status is for metrics and logs.
func (c *Clock) Status() Status {
	c.mu.Lock()
	defer c.mu.Unlock()
	r := c.read()
	status := Status{InStep: r.inStep, Peers: c.last.peers, WallAhead: (c.wall() - r.monotonic - r.offset).Duration()}
	if r.started {
		status.Ahead = (r.offset - c.last.median).Duration()
	}
	return status
}

// estimate falls back on slow answers only while the clock is out of step. One that is in step is better left alone.
func (c *Clock) estimate(now protocol.Stamp) (estimate, bool) {
	samples := c.estimator.samples(now)
	e, ok := c.estimator.estimate(samples)
	if r := c.read(); !ok && !r.inStep {
		e, ok = c.estimator.estimate(append(samples, c.estimator.slowSamples(now, r.offset+r.unproven)...))
		e.disputed = true // so that a start first waits for quicker ones
	}
	return e, ok
}

func (c *Clock) steer() {
	asked := c.monotonic()
	e, ok := c.estimate(asked)
	if !ok {
		c.last.peers = e.peers
		return
	}
	c.last = e

	c.courseMu.Lock()
	defer c.courseMu.Unlock()
	r := c.readLocked()
	c.patientUntil = cmp.Or(c.patientUntil, asked+startPatience)
	if r.monotonic-asked > maxGap || !c.started && e.disputed && asked < c.patientUntil {
		return
	}
	offset := r.offset
	if offset+r.unproven <= e.reached+Tolerance {
		offset += r.unproven
	}
	// A machine that was suspended with all its clocks has lost time. Step
	// forward to a time that f+1 honest peers have reached, or that one honest
	// peer and this machine's wall clock have reached.
	if proven := max(min(e.provenBySome, c.wall()-r.monotonic), e.provenByMost); proven-offset > Tolerance {
		offset = proven
	}
	if !c.started && distance(e.median, offset) > startSlack+e.doubt {
		offset = e.median
	}
	c.course = course{r.monotonic, offset, offset + (e.target-offset)/gainDivisor}
	c.unproven, c.started, c.inStep = 0, true, distance(e.median, offset) <= Tolerance
}

type reading struct {
	monotonic, offset, unproven protocol.Stamp
	started, inStep             bool
}

func (c *Clock) read() reading {
	c.courseMu.Lock()
	defer c.courseMu.Unlock()
	return c.readLocked()
}

func (c *Clock) readLocked() reading {
	now := c.monotonic()
	if gap := now - c.lastRead; c.started && gap > maxGap {
		offset := c.course.offset(c.lastRead) - gap
		c.course, c.unproven, c.inStep = course{now, offset, offset}, c.unproven+gap, false
	}
	c.lastRead = now
	return reading{now, c.course.offset(now), c.unproven, c.started, c.inStep}
}

func (c *Clock) monotonic() protocol.Stamp { return protocol.SpanOf(c.config.Monotonic()) }

func (c *Clock) wall() protocol.Stamp {
	return clamp(protocol.StampOf(c.config.Wall()), 0, maxReading)
}

func clamp(v, low, high protocol.Stamp) protocol.Stamp { return min(max(v, low), high) }

func distance(a, b protocol.Stamp) protocol.Stamp { return max(a-b, b-a) }
