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
	// It takes up to one for each strandTrip of the round trip. At 1,000,000 calls a second each then has 1.4 MB in flight.
	strandTrip = 8 * time.Millisecond
	// Strands share the reader's line, and the awaited one gets only its part. So it takes no
	// more than the line has been seen to bring a stride for in strideTrips round trips.
	strideTrips = 3
	// usualStride is the bytes of a stride until the reader has seen one.
	usualStride = 128 << 10
	// It splits once splitFlight bytes come in a round trip, and joins again after joinAfter with under a quarter of that.
	splitFlight = 256 << 10
	joinAfter   = 30 * time.Second
	// These bound a wholeSpell.
	leastWhole, mostWhole = 2 * time.Second, 10 * time.Minute
	// New connections take rampTrips round trips to reach their speed.
	rampTrips = 12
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

func (s *wholeSpell) next(now time.Time) *wholeSpell {
	length := leastWhole
	if s != nil && now.Sub(s.until) < joinAfter {
		length = min(2*s.length, mostWhole)
	}
	return &wholeSpell{now.Add(length), length}
}

// width decides how many strands a reader takes.
type width struct {
	flight float64   // the most bytes that have come in a round trip, or zero if it takes no strands
	busy   time.Time // when much was last in flight
	stride float64   // the bytes of one lately, or zero

	// These are of the present connections.
	roundTrip time.Duration
	reviewed  time.Time
	received  uint64 // by then
}

func (w *width) begin(roundTrip time.Duration) {
	w.roundTrip, w.reviewed, w.received = roundTrip, time.Now(), 0
}

// review returns errRestrand if the feed should be joined again, or split into at least twice as many strands.
// To change them costs a dozen round trips, so those that it has must be well used first.
func (w *width) review(l *link, b braid) error {
	since := time.Since(w.reviewed)
	if since < max(w.roundTrip, strandTrip) {
		return nil
	}
	received, before := b.received(), w.flight
	w.observe(received-w.received, since, w.roundTrip)
	w.reviewed, w.received = time.Now(), received
	strands := w.strands(l, w.roundTrip)
	known := w.flight < before*5/4 || strands == mostStrands(w.roundTrip) // new connections are still gaining speed otherwise
	if len(b) > 1 && strands == 1 || known && strands >= 2*len(b) && w.flight >= float64(len(b)*splitFlight) {
		return errRestrand
	}
	return nil
}

func (w *width) strands(l *link, roundTrip time.Duration) int {
	if spell := l.whole.Load(); spell != nil && time.Now().Before(spell.until) {
		return 1
	}
	return max(min(mostStrands(roundTrip), int(strideTrips*w.flight/cmp.Or(w.stride, usualStride))), 1)
}

func mostStrands(roundTrip time.Duration) int {
	return min(int(roundTrip/strandTrip), protocol.MaxStrands)
}

// weigh takes a page that has entries.
func (w *width) weigh(page *protocol.Proven) {
	const span = 8 * protocol.StridePositions // over which sizes are averaged
	count := float64(len(page.Entries))
	stride := float64(page.Bodies().Size()) / count * protocol.StridePositions
	w.stride = (cmp.Or(w.stride, stride)*span + stride*count) / (span + count)
}

// observe takes the bytes that have come in some time.
func (w *width) observe(bytes uint64, in, roundTrip time.Duration) {
	switch flight := float64(bytes) * float64(roundTrip) / float64(max(in, 1)); {
	case flight >= splitFlight || w.flight > 0 && flight >= splitFlight/4:
		w.flight, w.busy = max(w.flight, flight), time.Now()
	case time.Since(w.busy) > joinAfter:
		w.flight = 0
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
