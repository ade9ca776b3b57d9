package sim

import (
	"fmt"
	"slices"
	"time"

	"tidewater/internal/core/pool"
	"tidewater/internal/set"
	"tidewater/lab/scene"
	"tidewater/protocol"
)

const (
	// crowdSlowness lets a network carry about 2,500 transactions a second, which is few enough to simulate.
	crowdSlowness = 40
	// A crowd sends usualRate a second, and surgeRate in a surge.
	usualRate, surgeRate = 1200, 5000
	// bundledSurge is the surge of a crowd with bundles, which cost less.
	bundledSurge       = 10000
	traders, callsEach = 8, 10
	// All that it sends from recoverWithin after the network is back must be ordered, each within usualWait.
	recoverWithin = 3 * time.Second
	usualWait     = 1500 * time.Millisecond
)

// crowd is traders that have no window and heed no advice.
// With bundles, every second one is on a real Stream instead, and the others sign short chains.
type crowd struct {
	*world
	traders    []*trader
	surgeUntil time.Duration
	sent       []*order
	stopped    bool
}

// trader has one account, and a stream to each machine.
type trader struct {
	*world
	key    *protocol.PrivateKey
	stream *streamer   // or nil
	last   protocol.ID // its last bundle
	lines  []*wire
	lags   []time.Duration
	open   []*order
	byID   map[protocol.ID]*order // by its first transaction
}

// order is one frame of a trader's.
type order struct {
	items    []pool.Item
	sent     time.Duration
	wait     time.Duration // for its position, if it got one while it was open
	refusers set.Set
}

func (w *world) openCrowd() {
	w.crowd, w.shedsNothing = &crowd{world: w}, true // it brings real refusals
	for i := range traders {
		t := &trader{world: w, key: scene.QuickKey([32]byte{3, byte(i)}), lines: make([]*wire, w.Operators), byID: map[protocol.ID]*order{}}
		for range w.Operators {
			t.lags = append(t.lags, w.upTo(w.Delay))
		}
		if w.bundledCrowd() && i%2 == 1 {
			t.stream = w.newStreamer(t.key)
		}
		w.crowd.traders = append(w.crowd.traders, t)
	}
	w.after(time.Second, w.crowd.trade)
}

func (w *world) bundledCrowd() bool { return w.Bundles && !w.Upgrade && w.Seed%4 > 0 }

func (c *crowd) trade() {
	rate := usualRate
	if c.now < c.surgeUntil {
		if rate = surgeRate; c.bundledCrowd() {
			rate = bundledSurge
		}
	}
	c.after(c.upTo(2*callsEach*time.Second/time.Duration(rate)), c.trade)
	for _, t := range c.traders {
		t.settle()
	}
	if !c.stopped {
		c.sent = append(c.sent, c.traders[c.random.IntN(1+c.random.IntN(traders))].call())
	}
}

func (t *trader) call() *order {
	o := &order{sent: t.now}
	if t.stream != nil {
		if sent := t.stream.send(callsEach, nil); sent != nil {
			o.items, t.open = []pool.Item{sent.Item}, append(t.open, o)
		}
		return o
	}
	o.items = t.sign()
	t.open, t.byID[o.items[0].ID] = append(t.open, o), o
	for operator := range t.lines {
		if line := t.line(operator); line != nil {
			line.after(t.lags[operator], func() { line.submit(o.items, false) })
		} else {
			o.refusers.Add(operator)
		}
	}
	return o
}

func (t *trader) sign() (items []pool.Item) {
	if !t.bundledCrowd() {
		for range callsEach {
			items = append(items, t.signed(t.key, t.MaxExpiry*3/4, 64))
		}
		return items
	}
	if t.oneIn(4) {
		t.last = protocol.ID{}
	}
	item := t.signBundle(t.last, t.MaxExpiry*3/4, callsEach, 64, t.key)
	t.last = item.ID
	return []pool.Item{item}
}

// line returns the stream to an operator, which it opens if need be, or nil if that is down.
func (t *trader) line(operator int) *wire {
	p, line := t.machines[operator].process, t.lines[operator]
	if p == nil {
		return nil
	}
	if line == nil || line.process != p || line.closed {
		line = p.dial(0)
		line.hear = func(refusal protocol.Refusal) {
			if o := t.byID[refusal.ID]; o != nil {
				t.after(t.lags[operator], func() { o.refusers.Add(operator) })
			}
		}
		t.lines[operator] = line
	}
	return line
}

// settle ends the orders that have a position, or that all have refused but those that are down.
// It waits only a second for a faulty one.
func (t *trader) settle() {
	var down, faulty set.Set
	for operator, m := range t.machines[:t.Operators] {
		if m.process == nil {
			down.Add(operator)
		} else if m.faulty() {
			faulty.Add(operator)
		}
	}
	t.open = slices.DeleteFunc(t.open, func(o *order) bool {
		_, placed := t.judge.positions[o.items[0].ID]
		if placed {
			o.wait = t.now - o.sent
		}
		done := o.refusers.Or(down)
		if t.now > o.sent+second {
			done = done.Or(faulty)
		}
		givenUp := t.impatient && t.now > o.sent+second && o.refusers.Len() >= t.Operators-t.genesis.F()
		return placed || givenUp || done.Len() == t.Operators || t.now > o.sent+t.MaxExpiry
	})
}

// served returns how many frames were sent between two times, and how many of those were ordered within a limit.
func (c *crowd) served(from, to, limit time.Duration) (sent, ordered int) {
	for _, o := range c.sent {
		if o.sent < from || o.sent >= to {
			continue
		}
		sent++
		if o.wait > 0 && o.wait <= limit {
			ordered++
		}
	}
	return sent, ordered
}

// demandRecovery runs the usual load on a network that is back, and then stops the crowd.
func (c *crowd) demandRecovery() {
	from := c.now + recoverWithin
	to := from + time.Second
	c.runUntil(to + usualWait)
	c.stopped = true
	if sent, ordered := c.served(from, to, usualWait); ordered < sent {
		text := ""
		for at := max(from-10*time.Second, 0); at < to; at += time.Second {
			sent, ordered := c.served(at, at+time.Second, usualWait)
			text += fmt.Sprintf(" %d/%d", ordered, sent)
		}
		c.violate(RuleLoad, "frames ordered within %v, second by second:%s", usualWait, text)
	}
}
