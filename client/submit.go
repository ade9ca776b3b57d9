package client

import (
	"context"
	"sync"
	"time"

	"tidewater/protocol"
)

// gatherer turns Submit calls into batches.
type gatherer struct {
	mu      sync.Mutex // taken before Client.mu
	group   []submission
	bytes   int
	flushed time.Time
	timer   *time.Timer // runs while the group waits
}

type submission struct {
	tx      protocol.Tx
	outcome chan Outcome
}

// Submit sends tx and waits for its verified receipt. Calls that come together
// share a frame. Submitting an ordered transaction again returns the same
// position. See Final for what an error proves; ending ctx does not recall a
// transaction.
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
	if early := c.config.Gather - time.Since(g.flushed); full || early <= 0 || c.ctx.Err() != nil {
		c.sendGroup()
	} else if g.timer == nil {
		g.timer = time.AfterFunc(early, c.flushIfDue)
	}
}

// flushIfDue ignores a timer that fired just as its group left.
func (c *Client) flushIfDue() {
	c.gatherer.mu.Lock()
	defer c.gatherer.mu.Unlock()
	if time.Since(c.gatherer.flushed) >= c.config.Gather {
		c.sendGroup()
	}
}

// flushGathered sends the Submit calls that wait, so that nothing overtakes them.
func (c *Client) flushGathered() {
	c.gatherer.mu.Lock()
	defer c.gatherer.mu.Unlock()
	c.sendGroup()
}

// sendGroup needs c.gatherer.mu.
func (c *Client) sendGroup() {
	g := &c.gatherer
	group := g.group
	if len(group) == 0 {
		return
	}
	if g.timer != nil {
		g.timer.Stop()
	}
	g.group, g.bytes, g.flushed, g.timer = nil, 0, time.Now(), nil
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
