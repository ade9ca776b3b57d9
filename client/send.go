package client

import (
	"fmt"
	"slices"
	"time"

	"tidewater/protocol"
)

// Batch is transactions that travel together, as one frame.
type Batch struct {
	// Txs holds at most protocol.MaxFrameItems transactions, which must fit in
	// protocol.MaxClientFrame bytes. Send copies them.
	Txs []protocol.Tx
	// Done gets each transaction's outcome exactly once, several at a time. It
	// runs on the client's goroutines, maybe on two at once, and holds up later
	// receipts until it returns. It may call Send. It may be nil.
	Done func([]Outcome)
	// To, if not empty, names the only operators that are sent the frame.
	To []int
	// Forward is Config.Forward for this batch.
	Forward bool
	// Written, if not nil, is called each time that the frame, or a retry of
	// part of it, has been written to an operator's connection. It must be
	// quick and safe for concurrent use.
	Written func(operator int)
}

// Outcome is what became of one transaction.
type Outcome struct {
	// Index is the transaction's place in Batch.Txs.
	Index int
	ID    protocol.ID
	// Err is nil if the transaction has a position. See Final for what an error proves.
	Err error
	// Entry is the verified position, and Certificate the one that proved it.
	Entry       protocol.Entry
	Certificate *protocol.Certificate
	// OutOfOrder means that its position breaks the order of the client's calls, of whatever accounts. The positions
	// without it are in that order. Batches that name their operators take no part.
	OutOfOrder bool
	// ReachedTooFew means that more than f operators could not be reached or refused it. Its position is final,
	// but may not be fair: the rest saw it first, and could delay it. It is never set for a batch that is
	// forwarded or names its operators.
	ReachedTooFew bool

	proof      *proof
	proofIndex int
}

// Receipt returns the proof of the outcome in the form that others can check,
// or the outcome's error. Building it costs more than all the rest of a send.
func (o *Outcome) Receipt() (*protocol.Receipt, error) {
	if o.Err != nil {
		return nil, o.Err
	}
	receipt, err := o.proof.receipt(o.proofIndex)
	if err != nil {
		return nil, err
	}
	receipt.ReachedTooFew = o.ReachedTooFew
	return receipt, nil
}

// Send sends a batch at once and returns without waiting. If it fails, nothing
// was sent and Done is never called. In an overload, a batch beyond the client's window ends with
// ErrNotSent. So does what an account sends beyond the operators' advice, and the rest of its batch is sent.
//
// The batch follows those of earlier Send and Submit calls on every connection. While no
// node can be reached it waits, until it expires.
//
// Send does not check signatures. Operators drop a connection that carries a
// bad one, which delays everything else on it, so check transactions that come
// from strangers with protocol.TxVerifier first.
func (c *Client) Send(batch Batch) error {
	if len(batch.Txs) == 0 {
		return nil
	}
	f, err := c.newFlight(batch)
	if err != nil {
		return err
	}
	c.flushGathered()
	return c.start(f)
}

// start gives a new flight its place in the order of the calls.
func (c *Client) start(f *flight) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.closed:
		return ErrClosed
	case c.open+len(c.heldBack.outcomes)+len(f.items) > c.config.MaxPending, c.queue.bytes+f.bytes > maxQueueBytes:
		return ErrFull
	}
	f.created = time.Now()
	f.awaited, f.born = f.created, c.clock(f.created)
	c.attend(f.created)
	c.open += len(f.items)
	signal(c.woken)
	c.holdBack(f)
	if f.open < len(f.items) {
		signal(c.shed)
	}
	if f.open == 0 {
		return nil
	}
	c.join(f)
	c.launch(f, c.source, f.created)
	for i := range f.items {
		if it := &f.items[i]; !it.ended {
			it.twin = c.pending[it.id]
			c.pending[it.id] = it
			c.takeTurn(it)
		}
	}
	return nil
}

// submitFrame is one Submit frame in its two forms, which differ in one flag.
type submitFrame struct{ plain, asking []byte }

func encodeSubmit(txs []protocol.Tx, forward bool) submitFrame {
	size := protocol.SubmitOverhead
	for _, tx := range txs {
		size += len(tx)
	}
	return submitFrame{
		plain:  (&protocol.Submit{Forward: forward, Txs: txs}).AppendFrame(make([]byte, 0, size)),
		asking: (&protocol.Submit{Forward: forward, Receipts: true, Txs: txs}).AppendFrame(make([]byte, 0, size)),
	}
}

func (c *Client) newFlight(batch Batch) (*flight, error) {
	size := protocol.SubmitOverhead
	for i, tx := range batch.Txs {
		if err := c.genesis.ValidateTx(tx); err != nil {
			return nil, fmt.Errorf("transaction %d of the batch: %w", i, err)
		}
		size += len(tx)
	}
	if len(batch.Txs) > protocol.MaxFrameItems || size > protocol.MaxClientFrame {
		return nil, fmt.Errorf("a batch of %d transactions in %d bytes is over the limit of %d in %d",
			len(batch.Txs), size, protocol.MaxFrameItems, protocol.MaxClientFrame)
	}
	f := &flight{
		done:    batch.Done,
		written: batch.Written,
		forward: batch.Forward || c.config.Forward,
		targets: c.links,
		items:   make([]item, len(batch.Txs)),
		open:    len(batch.Txs),
	}
	f.roaming = f.forward && len(batch.To) == 0
	if len(batch.To) > 0 {
		f.targets, f.named = nil, true
		for _, number := range batch.To {
			if number < 0 || number >= len(c.links) {
				return nil, fmt.Errorf("there is no operator %d: they are numbered from 0 to %d", number, len(c.links)-1)
			}
			if !slices.Contains(f.targets, c.links[number]) {
				f.targets = append(f.targets, c.links[number])
			}
		}
	}
	for _, l := range f.targets {
		f.addressed.add(l.number)
	}
	f.frame, f.bytes = encodeSubmit(batch.Txs, f.forward), size
	rest := f.frame.plain[protocol.SubmitOverhead:]
	f.firstExpiry = protocol.MaxStamp
	for i, tx := range batch.Txs {
		id := tx.ID(c.genesis.Network())
		f.items[i] = item{flight: f, index: int32(i), id: id, tx: rest[:len(tx)]}
		f.firstExpiry, f.lastExpiry = min(f.firstExpiry, id.Expiry()), max(f.lastExpiry, id.Expiry())
		rest = rest[len(tx):]
	}
	return f, nil
}

// launch offers f to its targets and asks source, which may be nil, for the
// receipts. A roaming flight goes to source alone. It needs c.mu.
func (c *Client) launch(f *flight, source *link, now time.Time) {
	f.sent, f.reached, f.carrier, f.late = now, set{}, nil, false
	if !f.roaming {
		f.refusals = nil
	}
	switch {
	case source == nil:
	case f.addressed.has(source.number):
		f.carrier = source
		f.tried.add(source.number)
		f.watchAt(source, now)
	default:
		f.ask(source, now)
	}
	for _, l := range f.targets {
		if l == source || !f.roaming {
			l.offer(f, now)
		}
	}
}
