package client

import (
	"context"
	"time"

	"tidewater/client/sender"
)

// dialAside seeks another way to a node that keeps a cancel waiting. If the link is down it gives up its dial, and takes
// the new connection. Otherwise that carries the cancels. A link has one such dial for each advice.RedialWithin that a dial may last.
func (l *link) dialAside() {
	c := l.client
	s, err := l.connect(c.ctx, "")
	if err != nil {
		return
	}
	var side *sender.Side
	taken := false
	c.locked(func(now time.Time) {
		if l.connection != nil {
			side = c.sender.OpenSide(l.number, now)
		} else if taken = l.aside == nil; taken {
			l.aside = s
			l.interrupt()
		}
	})
	if side != nil {
		c.serveSide(s, side)
	}
	if !taken {
		s.close()
	}
}

// serveSide runs a side connection until it fails or is no longer needed.
func (c *Client) serveSide(s *connection, side *sender.Side) {
	ctx, end := context.WithCancel(c.ctx)
	defer end()
	defer c.locked(func(time.Time) { side.Close() })
	c.running.Go(func() {
		defer end()
		for frame, err := s.read(ctx); err == nil; frame, err = s.read(ctx) {
			c.drive(func(now time.Time) { side.Hear(frame, now) })
		}
	})
	for w, needed := new(sender.Load), true; needed && ctx.Err() == nil; sleep(ctx, sender.SweepEvery) {
		c.locked(func(now time.Time) { needed = side.Take(w, now) })
		_ = s.conn.SetWriteDeadline(time.Now().Add(connectTimeout)) // or a hung one would never learn that it is replaced
		if s.carry(w) != nil {
			return
		}
	}
}

// next returns the connection that dialAside has opened, or dials one. dialAside calls interrupt once it has another.
func (l *link) next(ctx context.Context, interrupt func()) (s *connection, _ error) {
	l.client.locked(func(time.Time) { s, l.aside, l.interrupt = l.aside, nil, interrupt })
	if s != nil {
		return s, nil
	}
	return l.connect(ctx, "")
}
