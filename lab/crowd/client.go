package crowd

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"tidewater/client"
	"tidewater/client/sender"
	"tidewater/lab/link"
	"tidewater/protocol"
)

// Batch is what travels as one frame: Txs, Bundle or Calls. The client calls its functions on its loop.
type Batch struct {
	// At is when to send it, by the scene's clock. A client sends its batches in the order of At, and then of Send.
	At time.Duration
	// Txs are of format 1, and IDs are theirs.
	Txs []protocol.Tx
	IDs []protocol.ID
	// Bundle is signed already.
	Bundle protocol.Bundle
	// Calls become the next bundle of the client's stream number Stream, unless
	// they are shed. They must fit in one bundle, which is passed to Signed.
	Calls  []protocol.UnsignedCall
	Stream uint64
	Signed func(protocol.Bundle)

	// To, if not empty, names the only operators that get it.
	To      []int
	Unasked bool
	// Handed is set, by operator, when a socket first has the frame.
	Handed []link.Moment
	// Sent is told when the batch left. After that, Done gets each outcome once.
	Sent func(time.Duration)
	Done func([]client.Outcome)
}

// Client is one trader, or the connections that many share. Its exported methods are safe for concurrent use, and the rest belongs to its loop.
type Client struct {
	loop   *loop
	number int
	site   *site
	links  []operatorLink
	// listener is the sender, except in a Reciter, which has none.
	listener listener
	sender   *sender.Sender

	// shared says that it writes all that is due at once, as a busy client does.
	shared    bool
	streams   map[uint64]*chain // if shared, only those with a bundle open
	unsettled bool              // it is in its loop's list of those

	planned  []*plan               // that are not yet due
	sweeping [len(sweepEvery)]bool // by pace, whether a sweep is planned
	asked    int                   // outcomes that it awaits, of batches that ask for receipts
	left     bool

	up, pending atomic.Int64
}

// listener is told what happens on a client's connections.
type listener interface {
	Up(operator int, greeting sender.Greeting, now time.Time)
	Down(operator int, cause sender.Cause, now time.Time)
	Hear(operator int, frame protocol.Frame, now time.Time)
	Spoke(operator int, now time.Time)
	Abandon(error)
	Ended() sender.Reports
}

// chain is the state of one trader's Stream.
type chain struct {
	sender.Chain
	open int // bundles
}

// plan is a Batch from its Send until it has ended.
type plan struct {
	Batch
	client *Client
	flight *sender.Flight // nil for Calls
	stream *chain         // while they have a bundle there
	size   int            // outcomes
	asking bool           // it counts in its client's asked
}

// Send calls none of the batch's functions if it fails.
func (c *Client) Send(batch Batch) (err error) {
	p := &plan{Batch: batch, client: c, size: len(batch.Txs) + len(batch.Calls)}
	switch {
	case batch.Calls != nil:
	case batch.Bundle != nil:
		p.size = batch.Bundle.Header().CallCount()
		p.flight, err = c.sender.PrepareBundle(p.bundle())
	default:
		p.flight, err = c.sender.Prepare(sender.Call{Txs: p.Txs, IDs: p.IDs, To: p.To, Unasked: p.Unasked, Done: p.done, Written: p.written})
	}
	if err != nil {
		return err
	}
	c.pending.Add(int64(p.size))
	if !c.loop.post(p.schedule) {
		return client.ErrClosed
	}
	return nil
}

func (p *plan) bundle() sender.Bundle {
	return sender.Bundle{Calls: p.Calls, Signed: p.Bundle, To: p.To, Unasked: p.Unasked, Done: p.done, Written: p.written}
}

func (p *plan) written(operator int) { p.Handed[operator].Set(p.client.loop.now) }

func (p *plan) done(outcomes []client.Outcome) {
	c := p.client
	if p.stream != nil && !p.Unasked { // an unasked bundle ends while it may still be ordered
		if p.stream.open--; p.stream.open == 0 && c.shared {
			delete(c.streams, p.Stream)
		}
	}
	if p.asking {
		c.asked -= len(outcomes)
	}
	p.Done(outcomes)
	c.pending.Add(-int64(len(outcomes)))
}

// Connections counts the operators to which the client is connected.
func (c *Client) Connections() int { return int(c.up.Load()) }

// Pending counts the transactions that await an outcome.
func (c *Client) Pending() int { return int(c.pending.Load()) }

// Drop cuts the client's connections, as a broken network would.
func (c *Client) Drop() { c.loop.post(c.drop) }

// Close ends the client, and all that it awaits, in the background.
func (c *Client) Close() { c.loop.post(c.leave) }

func (p *plan) schedule() {
	c := p.client
	if c.left {
		p.abandon()
		return
	}
	c.planned = append(c.planned, p)
	c.loop.timers.Add(p.At, p.launch)
}

func (p *plan) launch() {
	c, l := p.client, p.client.loop
	if c.left {
		return
	}
	// It is nearly always the first, and the order of the rest does not matter.
	c.planned[slices.Index(c.planned, p)] = c.planned[0]
	c.planned[0], c.planned = nil, c.planned[1:]
	p.Sent(l.now)
	if p.asking = !p.Unasked; p.asking {
		c.asked += p.size
	}
	var err error
	if p.flight != nil {
		_, err = c.sender.Start(p.flight, l.wall())
	} else {
		err = p.sign()
	}
	if err != nil {
		p.fail(err)
	}
	c.sweepLater()
	if !c.shared {
		c.settle()
	} else if !c.unsettled {
		c.unsettled, l.unsettled = true, append(l.unsettled, c)
	}
}

// sign takes the steps of a Stream of package client. It admits, links and signs the calls, and lets them out.
func (p *plan) sign() error {
	c, now := p.client, p.client.loop.wall()
	s := c.streams[p.Stream]
	if s == nil {
		s = &chain{Chain: sender.Chain{Lifetime: c.loop.Lifetime}}
	}
	if err := c.sender.Admit(&s.Chain, p.Calls, now); err != nil {
		return err
	}
	bundle := p.bundle()
	bundle.Chain = &s.Chain
	flight, err := c.sender.PrepareBundle(bundle)
	if err != nil {
		return err
	}
	c.streams[p.Stream], p.stream = s, s
	s.open++
	c.sender.Link(flight, now)
	p.Signed(flight.Sign())
	c.sender.Signed(flight, now)
	return nil
}

func (p *plan) abandon() {
	p.Sent(max(p.At, p.client.loop.now))
	if p.Calls != nil {
		p.fail(errors.Join(client.ErrNotSent, client.ErrClosed))
	} else {
		p.fail(client.ErrClosed)
	}
}

func (p *plan) fail(err error) {
	outcomes := make([]client.Outcome, p.size)
	for i := range outcomes {
		outcomes[i] = client.Outcome{Index: i, Err: err}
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
	c.listener.Abandon(client.ErrClosed)
	c.drop()
	c.settle()
	for _, p := range c.planned {
		p.abandon()
	}
	c.loop.down.Add(-int64(len(c.links)))
	delete(c.loop.clients, c)
}
