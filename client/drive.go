package client

import (
	"time"

	"tidewater/client/sender"
	"tidewater/protocol"
)

// drive runs step on the sender, and then delivers the outcomes without the lock, so that callbacks may send.
func (c *Client) drive(step func(now time.Time)) {
	c.mu.Lock()
	step(time.Now())
	ended := c.sender.Ended()
	c.mu.Unlock()
	ended.Deliver()
}

// locked runs step on the sender, and calls nobody back.
func (c *Client) locked(step func(now time.Time)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	step(time.Now())
}

// sweep calls the sender's Sweep regularly while flights are open. It also
// delivers the outcomes of calls that the sender held back.
func (c *Client) sweep() {
	var due <-chan time.Time // nil while no flight is open
	for {
		woken := c.woken
		if due != nil {
			woken = nil
		}
		select {
		case <-woken:
			due = time.After(sender.SweepEvery)
		case <-due:
			due = nil
			c.drive(func(now time.Time) {
				if c.sender.Sweep(now) {
					due = time.After(sender.SweepEvery)
				}
				for _, node := range c.sender.WantedDials(now) {
					c.running.Go(c.links[node].dialAside)
				}
				if after, wanted := c.sender.WantsCertificate(now); wanted {
					c.running.Go(func() { c.certify(after) })
				}
			})
		case <-c.shed:
			c.drive(func(time.Time) {})
		case <-c.ctx.Done():
			return
		}
	}
}

// certify gives the sender a certificate whose time is past after. If no node has one, the sender asks again.
func (c *Client) certify(after protocol.Stamp) {
	certificate, err := c.latestCertificate(c.ctx, func(result *protocol.Result) bool { return result.Time > after })
	if err == nil {
		c.locked(func(now time.Time) { c.sender.Certified(certificate, now) })
	}
}

// transport is a Client as its sender's Transport. Its methods are called under Client.mu.
type transport struct{ *Client }

func (c transport) Wake(node int)              { signal(c.links[node].wake) }
func (c transport) Redial(node int)            { signal(c.links[node].redial) }
func (c transport) HasOtherDoor(node int) bool { return c.links[node].doors.several() }
func (c transport) Deserted(now time.Time)     { c.seekHandovers(now) }

func (c transport) Cut(node int) {
	_ = c.links[node].connection.conn.SetWriteDeadline(time.Now()) // the reader finds a closed connection itself
}

func (c transport) Expect(node int, deadline time.Time) {
	_ = c.links[node].connection.conn.SetReadDeadline(deadline) // likewise
}
