package client

import (
	"context"
	"time"

	"tidewater/client/sender"
	"tidewater/protocol"
)

// Await waits for the final outcome of an ID of either format, whoever sent it.
// It returns the verified receipt, or a *NeverError soon after the ID's expiry.
// It sends no transaction. Use it after an error that leaves the outcome open.
//
// Await fails with an *UnknownError if ctx ends, or if there is still no
// outcome Config.Patience after the network passed the expiry. That can happen
// when the nodes have pruned that part of the feed. A failed operator can hold up
// the proof, so Await allows that up to protocol.LanePatience more.
func (c *Client) Await(ctx context.Context, id protocol.ID) (*protocol.Receipt, error) {
	c.settleJump()
	ended := make(chan Outcome, 1)
	stop, err := c.Watch([]protocol.ID{id}, func(outcomes []Outcome) { ended <- outcomes[0] })
	if err != nil {
		return nil, &UnknownError{ID: id, Cause: err}
	}
	select {
	case outcome := <-ended:
		return outcome.Receipt()
	case <-ctx.Done():
		stop()
		return nil, &UnknownError{ID: id, Cause: ctx.Err()}
	}
}

// Watch is Await for up to protocol.MaxFrameItems IDs, and does not block. It
// calls done under the rules of Batch.Done. The IDs count against
// Config.MaxPending. Calling stop gives an *UnknownError to each ID that has no
// outcome yet.
func (c *Client) Watch(ids []protocol.ID, done func([]Outcome)) (stop func(), err error) {
	f, err := c.sender.PrepareAwait(ids, done)
	if err == nil {
		err = c.start(f)
	}
	if err != nil {
		return nil, err
	}
	return func() { c.forget(f) }, nil
}

func (c *Client) forget(f *sender.Flight) {
	c.locked(func(time.Time) { c.sender.Forget(f, context.Canceled) })
	signal(c.shed)
}
