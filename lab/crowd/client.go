package crowd

import (
	"slices"
	"sync/atomic"
	"time"

	"tidewater/client"
	"tidewater/client/sender"
	"tidewater/lab/link"
	"tidewater/protocol"
)

// Batch is transactions that travel as one frame. The client calls its functions on its loop.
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
	// Sent is told when the batch left. After that, Done gets each outcome once.
	Sent func(time.Duration)
	Done func([]client.Outcome)
}

// Client is one trader. Its exported methods are safe for concurrent use, and the rest belongs to its loop.
type Client struct {
	loop   *loop
	number int
	site   *site
	links  []operatorLink
	sender *sender.Sender

	planned  []*plan // that are not yet due
	sweeping bool    // a sweep is on the loop's agenda
	left     bool

	up, pending atomic.Int64
}

// plan is a Batch until it is due.
type plan struct {
	at     time.Duration
	flight *sender.Flight
	ids    []protocol.ID
	sent   func(time.Duration)
	done   func([]client.Outcome)
}

// Send calls none of the batch's functions if it fails.
func (c *Client) Send(batch Batch) error {
	handed, done := batch.Handed, batch.Done
	p := &plan{at: batch.At, ids: batch.IDs, sent: batch.Sent, done: func(outcomes []client.Outcome) {
		done(outcomes)
		c.pending.Add(-int64(len(outcomes)))
	}}
	var err error
	p.flight, err = c.sender.Prepare(sender.Call{
		Txs: batch.Txs, IDs: batch.IDs, To: batch.To, Unasked: batch.Unasked, Done: p.done,
		Written: func(operator int) { handed[operator].Set(c.loop.now) },
	})
	if err != nil {
		return err
	}
	c.pending.Add(int64(len(p.ids)))
	if !c.loop.post(func() { c.schedule(p) }) {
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

func (c *Client) schedule(p *plan) {
	if c.left {
		c.abandon(p)
		return
	}
	c.planned = append(c.planned, p)
	c.loop.timers.Add(p.at, func() { c.launch(p) })
}

func (c *Client) launch(p *plan) {
	if c.left {
		return
	}
	// It is nearly always the first, and the order of the rest does not matter.
	c.planned[slices.Index(c.planned, p)] = c.planned[0]
	c.planned[0], c.planned = nil, c.planned[1:]
	p.sent(c.loop.now)
	if _, err := c.sender.Start(p.flight, c.loop.wall()); err != nil {
		p.fail(err)
	}
	if !c.sweeping {
		c.sweepLater()
	}
	c.settle()
}

func (c *Client) abandon(p *plan) {
	p.sent(max(p.at, c.loop.now))
	p.fail(client.ErrClosed)
}

func (p *plan) fail(err error) {
	outcomes := make([]client.Outcome, len(p.ids))
	for i, id := range p.ids {
		outcomes[i] = client.Outcome{Index: i, ID: id, Err: err}
	}
	p.done(outcomes)
}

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
	c.sender.Abandon(client.ErrClosed)
	c.drop()
	c.settle()
	for _, p := range c.planned {
		c.abandon(p)
	}
	c.loop.down.Add(-int64(len(c.links)))
	delete(c.loop.clients, c)
}
