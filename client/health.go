package client

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"tidewater/protocol"
)

const (
	// A node is unhealthy if its Head trails the network's by its age and maxLag.
	maxLag = 350 * time.Millisecond
	// A node that is caught out is avoided for minShun, and for twice as long
	// each further time.
	minShun      = 5 * time.Second
	maxDoublings = 6
	// One that picks on some transactions, and so was not merely slow, starts at this many.
	censorDoublings = 3
	// maxBias spreads clients over operators that are about equally near.
	maxBias = 2 * time.Millisecond
)

// health is what the client knows of one node. Nothing in it is proven, so it
// decides only whom to ask, never what to believe.
type health struct {
	up      bool
	failure error // why the link is down
	// intact is when the connection was made.
	intact    time.Time
	roundTrip time.Duration
	bias      time.Duration

	head       protocol.Head
	heard      time.Time      // when head came
	clock      protocol.Stamp // the node's, then
	doubted    time.Time      // since when its Heads have seemed old, or zero
	asked      time.Time      // when it was asked for, or would have been
	spoke      time.Time      // when any frame last did
	probed     time.Time      // when it was sent a probe that it has not answered, or zero
	unanswered int            // frames written since it spoke
	// advice is the rate that it last asked of each account, or zero.
	advice float32

	// answered is when the latest flight that it gave a receipt for was made, and
	// agreed the latest time in its receipts.
	answered time.Time
	agreed   protocol.Stamp

	strikes int
	shunned time.Time // until when
	rested  time.Time // from when it is asked to forward again, after a refusal
	accused time.Time // when the node last complained of a bad signature
}

// carried reports whether a frame queued at the given time is on its way.
func (h *health) carried(queued time.Time) bool { return h.up && !h.intact.After(queued) }

// speaking reports whether the node answers when it should.
func (h *health) speaking(now time.Time) bool {
	return h.up && (h.probed.IsZero() || now.Sub(h.probed) < lateAfter+h.roundTrip)
}

func (h *health) healthy(now time.Time, v view) bool {
	return h.speaking(now) && h.head.Ready && now.After(h.shunned) && now.After(h.rested) &&
		h.head.Time >= v.time-protocol.SpanOf(max(now.Sub(h.heard), h.head.Period())+maxLag+h.roundTrip)
}

func (h *health) shun(now time.Time) {
	if now.After(h.shunned) {
		h.shunned = now.Add(minShun << min(h.strikes, maxDoublings))
		h.strikes++
	}
}

func (h *health) shunAsCensor(now time.Time) {
	h.strikes = max(h.strikes, censorDoublings)
	h.shun(now)
}

// view is the state of the network according to the last Heads, however old. Some
// honest operator has reached size and time.
type view struct {
	size uint64
	time protocol.Stamp
	// reach turns the local time of a send into the time, on the operators'
	// clocks, by which most of them have it.
	reach protocol.Stamp
}

// vouchers is how many nodes it takes to include an honest one. Relays come
// with no such bound, so each one's word is taken.
func (c *Client) vouchers() int {
	if len(c.config.Relays) > 0 {
		return 1
	}
	return c.genesis.F() + 1
}

// view needs c.mu.
func (c *Client) view() view {
	var sizeSpace [protocol.MaxOperators]uint64
	var timeSpace, reachSpace [protocol.MaxOperators]protocol.Stamp
	sizes, times, reaches := sizeSpace[:0], timeSpace[:0], reachSpace[:0]
	for _, l := range c.links {
		if l.up {
			sizes, times = append(sizes, l.head.Size), append(times, l.head.Time)
			reaches = append(reaches, l.head.Clock-protocol.StampOf(l.heard)+protocol.SpanOf(l.roundTrip))
		}
	}
	k := len(sizes) - c.vouchers()
	if k < 0 {
		return view{}
	}
	slices.Sort(sizes)
	slices.Sort(times)
	slices.Sort(reaches)
	return view{size: sizes[k], time: times[k], reach: reaches[len(reaches)/2]}
}

// ranked returns all links, best first: healthy, then speaking, then connected,
// and the nearest among equals. It needs c.mu.
func (c *Client) ranked(now time.Time, v view) []*link {
	grade := func(l *link) int {
		switch {
		case l.healthy(now, v):
			return 0
		case l.speaking(now) && now.After(l.shunned):
			return 1
		case l.up:
			return 2
		}
		return 3
	}
	links := slices.Clone(c.links)
	slices.SortFunc(links, func(a, b *link) int {
		return cmp.Or(cmp.Compare(grade(a), grade(b)), cmp.Compare(a.roundTrip+a.bias, b.roundTrip+b.bias))
	})
	return links
}

// best returns the first link of ranked that is up and not in except, or nil.
func best(ranked []*link, except set) *link {
	for _, l := range ranked {
		if l.up && !except.has(l.number) {
			return l
		}
	}
	return nil
}

// chooseSource keeps a healthy source unless another is much nearer. It needs c.mu.
func (c *Client) chooseSource(now time.Time) {
	v := c.view()
	first := best(c.ranked(now, v), set{})
	if old := c.source; first == nil || old == nil || !old.healthy(now, v) || first.roundTrip+2*maxBias < old.roundTrip*3/4 {
		if first != old {
			c.source, c.upset = first, now
		}
	}
}

func (c *Client) onHead(l *link, head *protocol.Head) {
	c.mu.Lock()
	defer c.mu.Unlock()
	l.hear(head, time.Now())
	// A Head that comes after a probe may be a heartbeat that was on its way already.
	if l.asked = l.heard.Add(-l.lastTrip); !l.probed.IsZero() && l.probed.Before(l.asked) {
		l.asked = l.probed
	}
	// A rewind visits every open flight, so a node may not cause them at will.
	if l.turnedAway && head.Ready && l.heard.Sub(l.rewound) > quickRetry {
		l.rewound = l.heard
		l.rewind()
	}
	c.regroup(0, l.heard)
	c.setClock()
	c.chooseSource(l.heard)
}

func (c *Client) onError(l *link, err *protocol.Error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err.Code == protocol.CodeBadSignature {
		l.accused = time.Now()
	}
}

// NodeStatus is one node's unsigned account of itself, and the state of the
// connection to it.
type NodeStatus struct {
	// URL has no user or password.
	URL string
	// Door is the URL of the door that is in use, or was last.
	Door string
	// Err says why there is no connection. It is nil while there is one.
	Err       error
	RoundTrip time.Duration
	// Head is the last heartbeat, which came at Heard. Heard is zero if none has.
	Head  protocol.Head
	Heard time.Time
	// Asked is a round trip earlier. What Head says is no older, if the node's word was current.
	Asked time.Time
	// Healthy means connected, ready, in step with the others and not avoided.
	Healthy bool
	// Source marks the node that is asked for receipts.
	Source bool
}

// Status returns the state of each node, in the order of the genesis. An idle
// client hears nothing unasked, so a call also asks for the Heads that are old, and a
// later call has the answers.
func (c *Client) Status() []NodeStatus {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	v := c.view()
	c.refresh(now)
	nodes := make([]NodeStatus, len(c.links))
	for i, l := range c.links {
		nodes[i] = NodeStatus{URL: l.doors.homeURL(), Door: l.door, RoundTrip: l.roundTrip, Head: l.head, Heard: l.heard, Asked: l.asked, Healthy: l.healthy(now, v), Source: l == c.source}
		if !l.up {
			nodes[i].Err = cmp.Or(l.failure, errConnecting)
		} else if l.heard.Sub(l.pinged) > pingEvery { // Asked needs the round trip as it is now
			l.mustPing = true
			signal(l.wake)
		}
	}
	return nodes
}

// set is a set of link numbers, of which there are at most protocol.MaxOperators.
type set [2]uint64

func (s *set) add(number int)     { s[number/64] |= 1 << (number % 64) }
func (s *set) remove(number int)  { s[number/64] &^= 1 << (number % 64) }
func (s set) count() int          { return bits.OnesCount64(s[0]) + bits.OnesCount64(s[1]) }
func (s set) has(number int) bool { return s[number/64]&(1<<(number%64)) != 0 }
