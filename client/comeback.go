package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// A client that has left its own door tries to return at a random time within
	// returnWithin, which spreads out many clients' handshakes. Each try doubles
	// that time, up to maxReturnDoublings times.
	returnWithin       = 20 * time.Second
	maxReturnDoublings = 5
)

// own returns the door that the client would use if none had ever failed.
func (d *doors) own() string {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.common || len(d.listed) == 0 {
		return d.home
	}
	return slices.MinFunc(d.listed, func(a, b string) int { return d.byLot(route{door: a}, route{door: b}) })
}

// comeBack returns a new connection to the client's own door, to replace s. It
// waits while s is at that door or the door is down. It returns nil if ctx ends
// first.
func (l *link) comeBack(ctx context.Context, s *connection) *connection {
	for {
		within := l.client.config.returnWithin << min(l.returns, maxReturnDoublings)
		var due <-chan time.Time
		if l.doors.own() != s.route.door {
			due = time.After(rand.N(within))
		}
		select {
		case <-ctx.Done():
			if due == nil && time.Since(s.heard) > within {
				l.returns = 0 // its door was steady
			}
			return nil
		case <-l.relisted:
			l.returns = 0
		case <-due:
			if !l.client.canSpareALink() {
				continue
			}
			l.returns++
			if next, err := l.race(ctx, []route{{door: l.doors.own()}}, "", connectTimeout); err == nil {
				if s.home == l.doors.homeURL() {
					l.learn(next.doors)
				}
				next.home, next.release = s.home, context.AfterFunc(l.client.ctx, next.cut)
				return next
			}
		}
	}
}

// canSpareALink reports whether fewer than f links are down. A link that
// changes doors must first resend the open calls, and n-f other links should
// carry new calls meanwhile.
func (c *Client) canSpareALink() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	down := 0
	for _, l := range c.links {
		if l.connection == nil {
			down++
		}
	}
	return down < c.genesis.F()
}
