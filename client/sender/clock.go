package sender

import (
	"cmp"
	"slices"
	"time"

	"tidewater/protocol"
)

// MaxSkew is how wrong this machine's clock must be for an error to say so.
const MaxSkew = time.Second

// clockDoubt is how long Heads must go on saying that a node's clock has gone back, before that is believed.
const clockDoubt = 2 * time.Second

// hear records a Head. It ignores a step back of the node's clock for
// clockDoubt. A Head that was queued while this program paused has an old
// clock, by which an idle client would sign calls that have already expired.
func (h *health) hear(head *protocol.Head, now time.Time) {
	clock := head.Clock
	if expected := h.clock + protocol.SpanOf(now.Sub(h.heard)); !h.head.Ready || clock >= expected-protocol.SpanOf(MaxSkew) {
		h.doubted = time.Time{}
	} else if h.doubted = cmp.Or(h.doubted, now); now.Sub(h.doubted) < clockDoubt {
		clock = expected
	}
	h.head, h.heard, h.clock = *head, now, clock
}

// measureClock measures this machine's clock against the nodes' median. The
// client adopts the median only if it comes from at least 2f+1 operators. A
// lying clock could otherwise lengthen the life of signed calls, which a relay
// could then send when it liked.
func (s *Sender) measureClock() {
	var space [protocol.MaxOperators]protocol.Stamp
	offsets := space[:0]
	for _, l := range s.links {
		if l.up && l.head.Ready {
			offsets = append(offsets, l.clock-protocol.StampOf(l.heard))
		}
	}
	if len(offsets) == 0 {
		return
	}
	slices.Sort(offsets)
	median := offsets[len(offsets)/2]
	if !s.config.Relayed && len(offsets) > 2*s.genesis.F() {
		s.offset.Store(int64(median))
	}
	s.skew = (protocol.Stamp(s.offset.Load()) - median).Duration()
}

// AskTheTime probes the nodes whose last Head came before since, and counts them.
func (s *Sender) AskTheTime(since, now time.Time) (old int) {
	for _, l := range s.links {
		if l.up && l.heard.Before(since) {
			l.probe(now)
			old++
		}
	}
	return old
}

// SetClock gives the operators' time at now. Operators' Heads override it, but
// relays' Heads do not. It is safe for concurrent use.
func (s *Sender) SetClock(clock protocol.Stamp, now time.Time) {
	s.offset.Store(int64(clock - protocol.StampOf(now)))
}

// Clock returns the operators' time at now. It is safe for concurrent use.
func (s *Sender) Clock(now time.Time) protocol.Stamp {
	return protocol.StampOf(now) + protocol.Stamp(s.offset.Load())
}

// AboutTheClock reports whether a code is a verdict on an expiry.
func AboutTheClock(code protocol.Code) bool {
	return code == protocol.CodeExpired || code == protocol.CodeExpiryTooFar
}
