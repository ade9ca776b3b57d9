package crowd

import (
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"tidewater/client"
	"tidewater/lab/link"
	"tidewater/protocol"
)

// ErrUnasked ends a transaction whose receipt was not asked for, and that nobody refused.
var ErrUnasked = errors.New("no receipt was asked for")

var (
	errRefused  = errors.New("the operators refused the transaction")
	errUnsent   = errors.New("the operators could not be reached in time")
	errHeldBack = errors.New("the account is over the rate that the operators advise")
)

// Batch is transactions that travel as one frame. The client keeps its slices, and calls its functions on its loop.
type Batch struct {
	// At is when to send it, by the scene's clock. A client sends its batches in the order of At, and then of Send.
	At  time.Duration
	Txs []protocol.Tx
	IDs []protocol.ID
	// To, if not empty, names the only operators that get it.
	To      []int
	Unasked bool
	// Handed is set, by operator, when a socket first has the frame.
	Handed []link.Moment
	// Sent is told when the batch left. After that, Done gets each outcome once, in a slice that it may not keep.
	Sent func(time.Duration)
	Done func([]client.Outcome)
}

// Client is one trader. Its exported methods are safe for concurrent use, and the rest belongs to its loop.
type Client struct {
	loop   *loop
	number int
	site   *site
	links  []operatorLink
	// preferred is the operator to ask for receipts, if it is connected.
	preferred int
	flights   []*flight // in the order of At; the first is open

	advised bool // some operator may be advising a rate
	left    bool
	// A client that is regrouping writes to nobody. It is whole once it has had all but f operators ready since.
	regrouping, whole bool
	regroupings       int
	released          time.Duration // when it last stopped regrouping
	resendsPaid       time.Duration // by when the pace allows for the copies sent so far

	up, pending atomic.Int64
}

// Send fails only with client.ErrClosed, and then calls none of the batch's functions.
func (c *Client) Send(batch Batch) error {
	f := &flight{Batch: batch, client: c, items: make([]item, len(batch.Txs)), open: len(batch.Txs)}
	c.pending.Add(int64(f.open))
	if !c.loop.post(f.enter) {
		return client.ErrClosed
	}
	return nil
}

// Connections counts the operators to which the client is connected.
func (c *Client) Connections() int { return int(c.up.Load()) }

// Pending counts the transactions that await an outcome.
func (c *Client) Pending() int { return int(c.pending.Load()) }

// Drop cuts the client's connections, as a broken network would.
func (c *Client) Drop() { c.loop.post(c.drop) }

// Close ends the client, and all that it awaits, in the background.
func (c *Client) Close() { c.loop.post(c.leave) }

func (c *Client) drop() {
	for operator := range c.links {
		if conn := c.links[operator].conn; conn != nil {
			conn.drop()
		}
	}
}

func (c *Client) leave() {
	if c.left {
		return
	}
	c.left = true
	c.drop()
	for _, f := range slices.Clone(c.flights) {
		f.abandon()
	}
	c.loop.down.Add(-int64(len(c.links)))
	delete(c.loop.clients, c)
}

// best returns the connected operator to ask next, or -1.
func (c *Client) best(asked set) int {
	if c.links[c.preferred].conn != nil && !asked.has(c.preferred) {
		return c.preferred
	}
	for _, operator := range c.site.nearest {
		if c.links[operator].conn != nil && !asked.has(operator) {
			return operator
		}
	}
	return -1
}

// shun has the client ask the next operator in place of one that gave a false answer.
func (c *Client) shun(operator int) {
	if nearest := c.site.nearest; c.preferred == operator {
		c.preferred = nearest[(slices.Index(nearest, operator)+1)%len(nearest)]
	}
}

// regroupWait is the longest that a client keeps its backlog from the first operators that it has found again.
const regroupWait = time.Second

// gain gives a new connection all that the client still awaits, since the last may have lost any of it. After an
// outage it first waits for all but f, as package client does: the others would learn of the backlog from the first,
// and not in the client's order.
func (c *Client) gain(operator int) {
	if c.Connections() == 1 && len(c.links) > 1 {
		for other := range c.links {
			c.links[other].hurry(0)
		}
		c.regroup()
	}
	c.links[operator].conn.rewind()
	c.rally()
}

// rally ends the wait once all but f operators are ready.
func (c *Client) rally() {
	ready := 0
	for i := range c.links {
		if conn := c.links[i].conn; conn != nil && !conn.unready {
			ready++
		}
	}
	if ready >= len(c.links)-c.loop.Scene.Genesis.F() {
		if c.whole = true; c.regrouping {
			c.release()
		}
	}
}

func (c *Client) regroup() {
	c.regrouping, c.whole = true, false
	c.regroupings++
	turn := c.regroupings
	c.loop.timers.Add(c.loop.now+regroupWait, func() {
		if c.regrouping && c.regroupings == turn {
			c.release()
		}
	})
}

func (c *Client) release() {
	c.regrouping, c.released = false, c.loop.now
	for _, operator := range c.site.nearest {
		if conn := c.links[operator].conn; conn != nil {
			conn.rewind()
		}
	}
}

// lose asks another operator for the receipts that were to come over a connection that has failed.
func (c *Client) lose(operator int) {
	if c.whole && len(c.links) > 1 && c.Connections() <= 2*c.loop.Scene.Genesis.F() {
		c.regroup()
	}
	for _, f := range c.flights {
		if f.open > 0 && f.watchers.has(operator) {
			f.watchers.remove(operator)
			f.ask(1)
		}
	}
}

// adviceLife is how long advice outlasts the last word on its connection. Nobody tells an idle client that it is lifted.
const adviceLife = 3 * time.Second

// advice is how many transactions a second each account should keep to. It takes f+1 operators to lower it.
func (c *Client) advice() float64 {
	var space [protocol.MaxOperators]float64
	rates := space[:0]
	for i := 0; c.advised && i < len(c.links); i++ {
		if conn := c.links[i].conn; conn != nil && conn.advice > 0 && c.loop.now-conn.heard < adviceLife {
			rates = append(rates, float64(conn.advice))
		}
	}
	c.advised = len(rates) > 0
	if needed := c.loop.enough(len(c.links)); len(rates) >= needed {
		slices.Sort(rates)
		return rates[needed-1]
	}
	return math.Inf(1)
}

// enough is how many of some operators include an honest one, if any number does.
func (c *Crowd) enough(operators int) int { return min(c.Scene.Genesis.F()+1, operators) }

func (c *Client) onReceipts(operator int, entries []protocol.Entry, certificate *protocol.Certificate) {
	l := c.loop
	for i := range entries {
		for it := l.awaited[entries[i].ID]; it != nil; it = it.twin {
			if f := it.flight; f.client == c {
				if f.overdue {
					c.preferred = operator
				}
				l.end(it, client.Outcome{Entry: entries[i], Certificate: certificate})
			}
		}
	}
	l.report()
}

func (c *Client) onRefusals(operator int, refusals []protocol.Refusal) {
	l := c.loop
	for _, refusal := range refusals {
		for it := l.awaited[refusal.ID]; it != nil; it = it.twin {
			switch f := it.flight; {
			case f.client != c:
			case refusal.Code == protocol.CodeLimit: // it refuses the watch, not the transaction
				f.watchers.remove(operator)
			case it.taken && refusal.Code == protocol.CodeBehind && c.links[operator].conn != nil:
				c.links[operator].conn.turnedAway = true
			default:
				it.refuse(operator)
			}
		}
	}
	l.report()
}
