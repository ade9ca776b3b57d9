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

// jumpPatience is how long a call waits to hear the operators' clocks after this machine's has jumped.
const jumpPatience = time.Second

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

// settleJump asks the operators for the time if the wall clock has jumped against the monotonic one. If the
// machine has slept, the wall clock is right, and if it was set, the other is. Only they can tell which, and an idle
// client hears nothing from them. If too few answer, the connections have most likely died in a sleep, and the wall clock stands.
func (c *Client) settleJump() {
	began := time.Now()
	jumps := began.Round(0).Sub(c.began) - began.Sub(c.began)
	unsettled := func() bool { return (jumps - time.Duration(c.jumps.Load())).Abs() > maxSkew }
	if len(c.config.Relays) > 0 || !unsettled() {
		return
	}
	for unsettled() && c.askTheTime(began) > c.genesis.F() && time.Since(began) < jumpPatience && c.ctx.Err() == nil {
		sleep(c.ctx, 2*time.Millisecond)
	}
	c.jumps.Store(int64(jumps))
}

// askTheTime probes the nodes whose last Head came before a given time, and counts them.
func (c *Client) askTheTime(since time.Time) (old int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, l := range c.links {
		if l.up && l.heard.Before(since) {
			l.probe(time.Now())
			old++
		}
	}
	return old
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
