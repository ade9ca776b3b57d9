package client

import (
	"context"

	"tidewater/internal/wait"
	"tidewater/protocol"
)

// gatherQueue is how many calls queue without blocking. Those that block still join
// the same frame, and a longer queue would be most of an idle client's memory.
const gatherQueue = 256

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
	for gathered := c.gathered; ; gathered = nil {
		select {
		case gathered <- s:
		case outcome := <-s.outcome:
			return outcome.Receipt()
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-c.ctx.Done():
			return nil, ErrClosed
		}
	}
}

// gather turns Submit calls into batches.
func (c *Client) gather() {
	for {
		var group []submission
		select {
		case s := <-c.gathered:
			group = append(group, s)
		case <-c.ctx.Done():
			return
		}
		size := protocol.SubmitOverhead + len(group[0].tx)
		full := false
		for len(c.gathered) > 0 && !full {
			s := <-c.gathered
			group, size = append(group, s), size+len(s.tx)
			full = len(group) == protocol.MaxFrameItems || size+protocol.MaxTxSize > protocol.MaxClientFrame
		}
		if c.sendGroup(group); !full {
			wait.Sleep(c.ctx, c.config.Gather)
		}
	}
}

func (c *Client) sendGroup(group []submission) {
	batch := Batch{Done: func(outcomes []Outcome) {
		for _, outcome := range outcomes {
			group[outcome.Index].outcome <- outcome
		}
	}}
	for _, s := range group {
		batch.Txs = append(batch.Txs, s.tx)
	}
	if err := c.Send(batch); err != nil {
		for _, s := range group {
			s.outcome <- Outcome{Err: err}
		}
	}
}
