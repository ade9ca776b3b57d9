package client

import (
	"context"
	"sync"

	"tidewater/protocol"
)

// gatherer turns Submit calls into batches.
type gatherer struct {
	mu    sync.Mutex // taken before Client.mu
	group []submission
	bytes int
	pace  pace
}

type submission struct {
	tx      protocol.Tx
	outcome chan Outcome
}

// Submit sends tx in its turn, as Send does, and waits for its verified receipt.
// Calls that come together share a frame. Submitting an ordered transaction again
// returns the same position. See Final for what an error proves. Ending ctx does
// not recall a transaction, even one that still waits for its turn.
func (c *Client) Submit(ctx context.Context, tx protocol.Tx) (*protocol.Receipt, error) {
	if err := c.genesis.ValidateTx(tx); err != nil {
		return nil, err
	}
	if id, _ := tx.Names(c.genesis.Network()); !tx.Verify(c.genesis.Network(), id) {
		return nil, protocol.CodeBadSignature.Err()
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	// The copy is for a caller that reuses tx after ctx has ended.
	s := submission{tx: append(protocol.Tx(nil), tx...), outcome: make(chan Outcome, 1)}
	c.gather(s)
	select {
	case outcome := <-s.outcome:
		return outcome.Receipt()
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-c.ctx.Done():
		return nil, ErrClosed
	}
}

func (c *Client) gather(s submission) {
	g := &c.gatherer
	g.mu.Lock()
	defer g.mu.Unlock()
	g.group, g.bytes = append(g.group, s), g.bytes+len(s.tx)
	full := len(g.group) == protocol.MaxFrameItems || protocol.SubmitOverhead+g.bytes+protocol.MaxTxSize > protocol.MaxClientFrame
	if full || c.ctx.Err() != nil || g.pace.due(c.config.Gather, c.flushIfDue) {
		c.sendGroup()
	}
}

// flushIfDue ignores a timer that fired just as its group left.
func (c *Client) flushIfDue() {
	c.gatherer.mu.Lock()
	defer c.gatherer.mu.Unlock()
	if c.gatherer.pace.passed(c.config.Gather) {
		c.sendGroup()
	}
}

// flushGathered sends the Submit calls that wait, so that nothing overtakes them.
func (c *Client) flushGathered() {
	c.gatherer.mu.Lock()
	defer c.gatherer.mu.Unlock()
	c.sendGroup()
}

// sendGroup sends the gathered Submit calls as one batch. The caller holds
// c.gatherer.mu.
func (c *Client) sendGroup() {
	g := &c.gatherer
	group := g.group
	if len(group) == 0 {
		return
	}
	g.pace.restart()
	g.group, g.bytes = nil, 0
	batch := Batch{Done: func(outcomes []Outcome) {
		for _, outcome := range outcomes {
			group[outcome.Index].outcome <- outcome
		}
	}}
	for _, s := range group {
		batch.Txs = append(batch.Txs, s.tx)
	}
	f, err := c.prepare(batch)
	if err == nil {
		err = c.start(f)
	}
	if err != nil {
		for _, s := range group {
			s.outcome <- Outcome{Err: err}
		}
	}
}
