package client

import (
	"context"
	"time"
)

// dialAside seeks another way to a node that keeps a cancel waiting. If that opens first, the link gives up its dial or
// its connection, and takes the new one. A link has one such dial for each advice.RedialWithin that a dial may last.
func (l *link) dialAside() {
	c := l.client
	s, err := l.connect(c.ctx, "")
	if err != nil {
		return
	}
	wanted := false
	c.locked(func(now time.Time) {
		if wanted = l.aside == nil && c.sender.Unheard(l.number, now); wanted {
			l.aside = s
			l.interrupt()
		}
	})
	if !wanted {
		s.close()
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
