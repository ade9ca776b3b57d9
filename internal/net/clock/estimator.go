package clock

import (
	"slices"

	"tidewater/protocol"
)

const (
	// window is how many probes are kept for each peer.
	window = 32
	// maxAge is how long a peer counts after its last answer.
	maxAge = 3 * protocol.Second
	// maxRoundTrip keeps the error of a probe that steers within half of Tolerance.
	maxRoundTrip = Tolerance

	// pullDivisor is the share of the way from the peers' clocks to UTC that
	// the target lies. Without it, liars turn the noise of every estimate into
	// a steady drift; with all of it, they keep honest clocks as far apart as
	// their wall clocks are.
	pullDivisor = 8
	// maxFromUTC bounds the target whatever the noise.
	maxFromUTC = 250 * protocol.Millisecond
	// maxFromMedian takes away the weight of a clock that is still starting up,
	// which may be far out on top of the f that lie.
	maxFromMedian = 100 * protocol.Millisecond
)

// estimator turns answered probes into a time to steer for. It is pure. All
// its results are offsets from the local monotonic clock.
type estimator struct {
	faulty int
	peers  []history
	// slow has each peer's last answer that took longer than maxRoundTrip.
	slow []history
}

// history measures a peer's monotonic clock against ours, because neither is
// ever steered or stepped and so old probes stay true.
type history struct {
	bounds      []bounds // newest last
	heard       protocol.Stamp
	clock, wall protocol.Stamp // as offsets from its monotonic clock, at the last answer
	started     bool
}

// bounds hold the offset of a peer's monotonic clock whatever the path's delays.
type bounds struct{ low, high protocol.Stamp }

type estimate struct {
	peers  int
	median protocol.Stamp // of the peers' clocks
	target protocol.Stamp // the middle of the peers' clocks, pulled towards UTC
	doubt  protocol.Stamp // how wrong lopsided paths could make the median
	// disputed says that a clock that has started is far from the median, and more answers may settle it.
	disputed bool
	// reached is the latest time that f+1 of the peers' clocks have reached.
	reached protocol.Stamp
	// These are the same for f+1 and for 2f+1 of those that have started. The rest only repeat a time server.
	provenBySome, provenByMost protocol.Stamp
}

func newEstimator(operators int) *estimator {
	return &estimator{faulty: (operators - 1) / 4, peers: make([]history, operators), slow: make([]history, operators)}
}

func (e *estimator) observe(peer int, p probe, now protocol.Stamp) {
	if p.sent > now || now-p.sent > maxAge {
		return
	}
	h := &e.peers[peer]
	if now-p.sent > maxRoundTrip {
		h = &e.slow[peer]
		h.bounds = h.bounds[:0]
	} else if len(h.bounds) == window {
		h.bounds = slices.Delete(h.bounds, 0, 1)
	}
	h.bounds = append(h.bounds, bounds{p.monotonic - now, p.monotonic - p.sent})
	h.heard, h.clock, h.wall, h.started = now, p.clock-p.monotonic, p.wall-p.monotonic, p.started
}

// tightest intersects the probes, which keeps the least delay seen in each
// direction. It stops at one that contradicts newer ones: that is from before
// a restart or a suspension.
func (h *history) tightest() bounds {
	best := h.bounds[len(h.bounds)-1]
	for _, b := range slices.Backward(h.bounds) {
		if b.low > best.high || b.high < best.low {
			break
		}
		best = bounds{max(best.low, b.low), min(best.high, b.high)}
	}
	return best
}

func (h *history) recent(now protocol.Stamp) bool { return len(h.bounds) > 0 && now-h.heard <= maxAge }

// sample is where one peer's clocks are taken to stand.
type sample struct {
	clock, wall, doubt protocol.Stamp
	started            bool
}

// samples has one for each peer that has lately answered within maxRoundTrip.
func (e *estimator) samples(now protocol.Stamp) (samples []sample) {
	for i := range e.peers {
		if h := &e.peers[i]; h.recent(now) {
			b := h.tightest()
			doubt := (b.high - b.low) / 2
			samples = append(samples, sample{b.low + doubt + h.clock, b.low + doubt + h.wall, doubt, h.started})
		}
	}
	return samples
}

// slowSamples has one for each peer that has answered only slowly. Such an answer confirms a guess
// only if that cannot be far ahead, and is otherwise read early: a clock that has started never steps back.
func (e *estimator) slowSamples(now, guess protocol.Stamp) (samples []sample) {
	// A start keeps a time that is lead+doubt+startSlack past what is proven, which must be within Tolerance.
	const lead, doubt = Tolerance / 2, Tolerance / 4
	for i := range e.slow {
		if h := &e.slow[i]; h.recent(now) && !e.peers[i].recent(now) {
			clock, low := guess, h.bounds[0].low+h.clock
			if distance(guess, low) > lead+doubt {
				clock = low + lead
			}
			samples = append(samples, sample{clock, clock, doubt, h.started})
		}
	}
	return samples
}

// estimate needs 2f+1 peers, so that each median lies between honest values.
// The operator's own clock has no vote: it may be the one that is wrong.
func (e *estimator) estimate(samples []sample) (estimate, bool) {
	var clocks, started, walls, doubts []protocol.Stamp
	for _, s := range samples {
		clocks, walls, doubts = append(clocks, s.clock), append(walls, s.wall), append(doubts, s.doubt)
		if s.started {
			started = append(started, s.clock)
		}
	}
	if len(clocks) <= 2*e.faulty {
		return estimate{peers: len(clocks)}, false
	}
	clock, utc := median(clocks), median(walls)
	// Clocks that have started outweigh the rest, as far as f liars among them allow.
	if len(started) > 2*e.faulty {
		clock = median(started)
	} else if len(started) > e.faulty {
		clock = clamp(clock, reachedBy(e.faulty+1, started), reachedBy(len(started)-e.faulty, started))
	}
	disputed := len(started) <= 2*e.faulty && len(clocks) < len(e.peers)-1 &&
		slices.ContainsFunc(started, func(other protocol.Stamp) bool { return distance(other, clock) > Tolerance })
	centre := trimmedMean(clocks, e.faulty, clock)
	target := clamp(centre+(utc-centre)/pullDivisor, utc-maxFromUTC, utc+maxFromUTC)
	return estimate{peers: len(clocks), median: clock, target: target, doubt: median(doubts), disputed: disputed,
		reached: reachedBy(e.faulty+1, clocks), provenBySome: reachedBy(e.faulty+1, started), provenByMost: reachedBy(2*e.faulty+1, started)}, true
}

// reachedBy returns the highest value that so many reach, or one lower than any clock's if there are too few.
func reachedBy(count int, values []protocol.Stamp) protocol.Stamp {
	if len(values) < count {
		return -4 * maxReading
	}
	slices.Sort(values)
	return values[len(values)-count]
}

func median(values []protocol.Stamp) protocol.Stamp {
	slices.Sort(values)
	low, high := values[(len(values)-1)/2], values[len(values)/2]
	return low + (high-low)/2
}

// trimmedMean averages sorted values without the f lowest and the f highest.
// Steering for the median alone does not converge: liars who tell half of the
// operators "early" and half "late" hold two camps apart for ever.
func trimmedMean(sorted []protocol.Stamp, f int, median protocol.Stamp) protocol.Stamp {
	kept := sorted[f : len(sorted)-f]
	var sum protocol.Stamp
	for _, v := range kept {
		if distance(v, median) <= maxFromMedian {
			sum += v - median
		}
	}
	return median + sum/protocol.Stamp(len(kept))
}
