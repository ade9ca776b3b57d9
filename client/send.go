package client

import (
	"errors"
	"time"

	"tidewater/client/sender"
	"tidewater/protocol"
)

// Batch is format 1 transactions. Those that need not wait for their turn travel together, as one frame.
// Each has its own outcome.
type Batch struct {
	// Txs holds at most protocol.MaxFrameItems transactions, which must fit in
	// protocol.MaxClientFrame bytes. Send copies them.
	Txs []protocol.Tx
	// Bundle is an already signed bundle, to send in place of Txs. Its calls have
	// the same outcomes as a Stream's, except that ErrNotSent means only that
	// this batch did not send them. Most programs want a Stream.
	Bundle protocol.Bundle
	// Done gets each transaction's outcome exactly once, several at a time. It
	// runs on the client's goroutines, maybe on two at once, and holds up later
	// receipts until it returns. It may call Send. It may be nil.
	Done func([]Outcome)
	// To, if not empty, names the only operators that are sent the frame. It then leaves at once, and keeps no order.
	To []int
	// Forward is Config.Forward for this batch.
	Forward bool
	// Written, if not nil, is called each time that the frame, or a retry of
	// part of it, has been written to an operator's connection. It must be
	// quick and safe for concurrent use.
	Written func(operator int)
}

// Outcome is what became of one transaction: its Index in Batch.Txs, its ID, and either an Err or a
// verified Entry. See [sender.Outcome] for the rest, and for its Receipt.
type Outcome = sender.Outcome

// Send sends a batch and returns without waiting. If it fails, nothing
// was sent and Done is never called. In a stall, a whole batch ends with
// ErrNotSent if the client has too many calls open. If the client is over its
// allowance, only its excess ends with ErrNotSent, and the rest of the
// batch is sent.
//
// An account's transactions are ordered as they were given to Send and Submit, unless
// Config.Unordered is set. Each leaves once the one before has a position, was not sent,
// or can get no position. Up to 1,024 transactions and 1 MiB can wait for an account. A
// transaction ends with ErrTooFast at once if it would pass that limit or wait for over
// half of its life, and later as soon as it would expire before its turn. Sending the
// same bytes again takes no new turn, and nor do bytes that expired over a second ago.
//
// While no node can be reached a transaction waits, until it expires, unless over 10,000 wait already.
//
// Send does not check signatures. Operators drop a connection that carries a
// bad one, which delays everything else on it, so check transactions that come
// from strangers with protocol.TxVerifier first, and set Config.ForStrangers.
func (c *Client) Send(batch Batch) error {
	if len(batch.Txs) == 0 && batch.Bundle == nil {
		return nil
	}
	f, err := c.prepare(batch)
	if err != nil {
		return err
	}
	c.flushGathered()
	return c.start(f)
}

func (c *Client) prepare(batch Batch) (*sender.Flight, error) {
	if batch.Bundle != nil && len(batch.Txs) > 0 {
		return nil, errors.New("a batch has transactions or a bundle, not both")
	} else if batch.Bundle != nil {
		return c.sender.PrepareBundle(sender.Bundle{Signed: batch.Bundle, Done: batch.Done, To: batch.To, Forward: batch.Forward, Written: batch.Written})
	}
	return c.sender.Prepare(sender.Call{Txs: batch.Txs, Done: batch.Done, To: batch.To, Forward: batch.Forward, Written: batch.Written})
}

// start gives a new flight its place in the order of the calls.
func (c *Client) start(f *sender.Flight) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return ErrClosed
	}
	heldBack, err := c.sender.Start(f, time.Now())
	if heldBack {
		signal(c.shed) // Send must not call back
	}
	signal(c.woken)
	return err
}
