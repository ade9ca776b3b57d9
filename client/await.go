package client

import (
	"context"
	"time"

	"tidewater/client/sender"
	"tidewater/protocol"
)

// Await waits for the final outcome of any ID, of either format and whoever sent it: its verified receipt, or a
// *NeverError soon after its expiry. It sends no transaction. Use it after an error that leaves the outcome open.
//
// It fails with an *UnknownError if ctx ends, or if the nodes have given neither answer Config.Patience after the
// network passed the expiry, as when they have pruned that part of the feed.
func (c *Client) Await(ctx context.Context, id protocol.ID) (*protocol.Receipt, error) {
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

// Watch is Await for up to protocol.MaxFrameItems IDs, and does not block. done is like a Batch's. The IDs count
// against Config.MaxPending. stop ends those that are still open with an *UnknownError.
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
