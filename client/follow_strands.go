package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tidewater/protocol"
)

// A TCP connection carries a few megabytes each round trip at best, and nothing while it mends a loss. So a
// reader with much in flight splits the feed into strands. journal/feed-strands.md has the measurements.
const (
	// It takes one for each strandTrip of the round trip. At 1,000,000 calls a second each then has 1.4 MB in flight.
	strandTrip = 8 * time.Millisecond
	// It splits once splitFlight bytes come in a round trip, and joins again after joinAfter with under a quarter of that.
	splitFlight = 256 << 10
	joinAfter   = 30 * time.Second
	// These bound a wholeSpell.
	leastWhole, mostWhole = 2 * time.Second, 10 * time.Minute
	// New connections take rampTrips round trips to reach their speed.
	rampTrips = 12
	// One connection's speed is the best of its laps of lapTrips round trips. Unmeasured, it is taken for wholeFlight.
	lapTrips    = 3
	wholeFlight = 3 << 20
	// Strands must deliver leastGain times that, since a change of node drops what they have read ahead.
	leastGain = 1.25
	// After they have not, the next try waits for leastRetry or more.
	leastRetry = time.Minute
)

var (
	errRestrand  = errors.New("the feed needs another number of connections")
	errNoStrands = errors.New("the node does not split its feed")
)

// wholeSpell is a time in which no reader asks a node for strands. One lost connection looks like a node
// that has none, so a spell is short, and doubles only if the node fails again soon after.
type wholeSpell struct {
	until  time.Time
	length time.Duration
}

func (s *wholeSpell) lasts() bool { return s != nil && time.Now().Before(s.until) }

func (s *wholeSpell) next(now time.Time, length time.Duration) *wholeSpell {
	if s != nil && now.Sub(s.until) < joinAfter {
		length = min(2*s.length, mostWhole)
	}
	return &wholeSpell{now.Add(length), length}
}

// width decides how many strands a reader takes. If its own line is the limit, strands spend it on strides
// that are not yet due. So a reader that is behind keeps them only while they deliver more than one connection.
type width struct {
	split bool
	busy  time.Time // when much was last in flight

	alone     float64     // what one connection delivered in a round trip while the reader was behind, or 0
	measuring bool        // one connection has yet to show that
	onTrial   bool        // strands have yet to beat it
	noGain    *wholeSpell // for all nodes

	// These are of the present connections.
	roundTrip           time.Duration
	reviewed, lap, span meter   // a span lasts rampTrips
	bestLap             float64 // of the span
	goal                uint64  // the feed's size as the span began
}

// meter is how many bytes had come, in the feed's order, at some time.
type meter struct {
	at    time.Time
	bytes uint64
}

// flight returns the bytes for each round trip since m.
func (m meter) flight(now meter, roundTrip time.Duration) float64 {
	return float64(now.bytes-m.bytes) * float64(roundTrip) / float64(max(now.at.Sub(m.at), 1))
}

func (w *width) begin(roundTrip time.Duration, strands int, size uint64) {
	now := meter{at: time.Now()}
	w.roundTrip, w.reviewed, w.lap, w.span, w.bestLap, w.goal = roundTrip, now, now, now, 0, size
	w.measuring = strands == 1 && w.alone == 0
}

// review returns errRestrand if the feed should be split, or joined again.
func (w *width) review(l *link, b braid, next uint64, size func() uint64) error {
	since := time.Since(w.reviewed.at)
	if since < max(w.roundTrip, strandTrip) {
		return nil
	}
	now := meter{time.Now(), b.received()}
	w.observe(now.bytes-w.reviewed.bytes, since, w.roundTrip)
	if now.at.Sub(w.lap.at) >= lapTrips*w.roundTrip {
		w.lap, w.bestLap = now, max(w.bestLap, w.lap.flight(now, w.roundTrip))
		if now.at.Sub(w.span.at) >= rampTrips*w.roundTrip {
			w.compare(len(b), now, next < w.goal)
			w.span, w.bestLap, w.goal = now, 0, size()
		}
	}
	if w.reviewed = now; (len(b) > 1) != (w.strands(l, w.roundTrip) > 1) {
		return errRestrand
	}
	return nil
}

// compare ends a span. A reader that kept up has learnt nothing of its line.
func (w *width) compare(strands int, now meter, behind bool) {
	switch {
	case !behind:
		w.alone, w.measuring, w.onTrial = 0, false, false
	case strands == 1:
		w.alone, w.measuring, w.onTrial = max(w.alone, w.bestLap), false, true
	case w.span.flight(now, w.roundTrip) >= leastGain*cmp.Or(w.alone, wholeFlight):
		w.onTrial = false
	case w.onTrial:
		w.alone, w.noGain = 0, w.noGain.next(now.at, leastRetry)
	default: // the node may be slow, or the line may have changed
		w.alone, w.measuring = 0, true
	}
}

func (w *width) strands(l *link, roundTrip time.Duration) int {
	if !w.split || w.measuring || w.noGain.lasts() || l.whole.Load().lasts() {
		return 1
	}
	return min(max(int(roundTrip/strandTrip), 1), protocol.MaxStrands)
}

// observe takes the bytes that have come in some time.
func (w *width) observe(bytes uint64, in, roundTrip time.Duration) {
	switch flight := float64(bytes) * float64(roundTrip) / float64(max(in, 1)); {
	case flight >= splitFlight || w.split && flight >= splitFlight/4:
		w.split, w.busy = true, time.Now()
	case time.Since(w.busy) > joinAfter:
		w.split = false
	}
}

// braid is the connections to one node that carry the feed between them. What
// comes on one waits in the kernel until its turn.
type braid []*connection

// openBraid opens all its strands, or none.
func (l *link) openBraid(ctx context.Context, strands int, options string) (braid, error) {
	b, failures := make(braid, strands), make([]error, strands)
	var group sync.WaitGroup
	for i := range b {
		group.Go(func() { b[i], failures[i] = l.connect(ctx, options) })
	}
	group.Wait()
	switch b = slices.DeleteFunc(b, func(s *connection) bool { return s == nil }); len(b) {
	case strands:
		return b, nil
	case 0:
		return nil, failures[0]
	}
	b.close()
	return nil, errNoStrands
}

func (b braid) close() {
	for _, s := range b {
		s.close()
	}
}

// amid reports whether a frame is partly read.
func (b braid) amid() bool {
	return slices.ContainsFunc(b, func(s *connection) bool { return s.amid.Load() })
}

func (b braid) received() (bytes uint64) {
	for _, s := range b {
		bytes += s.received.Load()
	}
	return bytes
}

// ask sends each strand its Follow.
func (b braid) ask(from uint64) error {
	for i, s := range b {
		follow := protocol.Follow{From: from}
		if len(b) > 1 {
			follow.Strand = protocol.Strand{Index: uint8(i), Of: uint8(len(b))}
		}
		if err := s.write(follow.AppendFrame(nil)); err != nil {
			return err
		}
	}
	return nil
}

// refusal returns the cause for an Error frame. A door of 0.6.0 takes a strand for malformed.
func (b braid) refusal(frame *protocol.Error) error {
	if len(b) > 1 && frame.Code == protocol.CodeMalformed {
		return errNoStrands
	}
	return frame
}

// astray returns the cause for a page that does not start at next. A core of 0.6.0 gives each strand the whole feed.
func (b braid) astray(next uint64) error {
	if len(b) > 1 {
		return errNoStrands
	}
	return forgeryError{fmt.Errorf("a page does not continue the feed at %d", next)}
}
