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

// hear notes a Head. One that waited out a pause of this program has an old clock in it, and may be the
// last that an idle client gets: by it, the client would sign what has expired.
func (h *health) hear(head *protocol.Head, now time.Time) {
	clock := head.Clock
	if expected := h.clock + protocol.SpanOf(now.Sub(h.heard)); !h.head.Ready || clock >= expected-protocol.SpanOf(MaxSkew) {
		h.doubted = time.Time{}
	} else if h.doubted = cmp.Or(h.doubted, now); now.Sub(h.doubted) < clockDoubt {
		clock = expected
	}
	h.head, h.heard, h.clock = *head, now, clock
}

// measureClock measures this machine's clock against the nodes' median. The client goes
// by that only if liars cannot hold it: a relay could otherwise stretch the life of what
// is signed, and send it when it likes.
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

// SetClock gives the operators' time at now. Their Heads overrule it, and those of relays do not. It is safe for concurrent use.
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
