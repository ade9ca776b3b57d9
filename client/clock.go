package client

import (
	"cmp"
	"slices"
	"time"

	"tidewater/protocol"
)

// maxSkew is how wrong this machine's clock must be for an error to say so.
const maxSkew = time.Second

// clockDoubt is how long Heads must go on saying that a node's clock has gone back, before that is believed.
const clockDoubt = 2 * time.Second

// hear notes a Head. One that waited out a pause of this program has an old clock in it, and may be the
// last that an idle client gets: by it, the client would sign what has expired. It needs Client.mu.
func (h *health) hear(head *protocol.Head, now time.Time) {
	clock := head.Clock
	if expected := h.clock + protocol.SpanOf(now.Sub(h.heard)); !h.head.Ready || clock >= expected-protocol.SpanOf(maxSkew) {
		h.doubted = time.Time{}
	} else if h.doubted = cmp.Or(h.doubted, now); now.Sub(h.doubted) < clockDoubt {
		clock = expected
	}
	h.head, h.heard, h.clock = *head, now, clock
}

// setClock measures this machine's clock against the nodes' median. The client goes
// by that only if liars cannot hold it: a relay could otherwise stretch the life of what
// is signed, and send it when it likes. It needs c.mu.
func (c *Client) setClock() {
	var space [protocol.MaxOperators]protocol.Stamp
	offsets := space[:0]
	for _, l := range c.links {
		if l.up && l.head.Ready {
			offsets = append(offsets, l.clock-protocol.StampOf(l.heard))
		}
	}
	if len(offsets) == 0 {
		return
	}
	slices.Sort(offsets)
	median := offsets[len(offsets)/2]
	if len(c.config.Relays) == 0 && len(offsets) > 2*c.genesis.F() {
		c.offset.Store(int64(median))
	}
	c.skew = (protocol.Stamp(c.offset.Load()) - median).Duration()
}

// SetClock tells a client with relays the operators' time, by which it signs and gives up from
// then on, in place of this machine's.
func (c *Client) SetClock(now protocol.Stamp) {
	if len(c.config.Relays) > 0 {
		c.offset.Store(int64(now - protocol.StampOf(time.Now())))
	}
}

// clock returns the operators' time at now.
func (c *Client) clock(now time.Time) protocol.Stamp {
	return protocol.StampOf(now) + protocol.Stamp(c.offset.Load())
}

func aboutTheClock(code protocol.Code) bool {
	return code == protocol.CodeExpired || code == protocol.CodeExpiryTooFar
}
