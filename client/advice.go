package client

import (
	"math"
	"slices"
	"time"

	"tidewater/protocol"
)

// advice returns how many transactions a second the nodes ask of each account, or
// infinity. Operators must be f+1 to lower it, so that liars cannot hold the client
// back; relays come with no such bound, and must all agree. It needs c.mu.
func (c *Client) advice(now time.Time) float64 {
	var space [protocol.MaxOperators]float64
	rates, speaking := space[:0], 0
	for _, l := range c.links {
		if l.speaking(now) {
			if speaking++; l.advice > 0 {
				rates = append(rates, float64(l.advice))
			}
		}
	}
	needed := c.genesis.F() + 1
	if len(c.config.Relays) > 0 {
		needed = max(speaking, 1)
	}
	if len(rates) < needed {
		return math.Inf(1)
	}
	slices.Sort(rates)
	return rates[needed-1]
}

// holdBack ends the items of a new flight that are over the advice, and returns
// the others' transactions, or nil if it ended none. It needs c.mu.
func (c *Client) holdBack(f *flight) (kept []protocol.Tx) {
	advice := c.advice(f.created)
	if math.IsInf(advice, 1) {
		return nil
	}
	kept = make([]protocol.Tx, 0, len(f.items))
	for i := range f.items {
		// A repeat is free, or anyone who saw a transaction could use up its account's rate at a follower.
		if it := &f.items[i]; c.pending[it.id] != nil || c.throttle.Pass(f.created.Sub(c.began), advice, it.tx.Account(), &it.id) {
			kept = append(kept, it.tx)
		} else {
			c.end(it, Outcome{Err: errHeldBack}, &c.heldBack)
		}
	}
	if len(kept) == len(f.items) {
		return nil
	}
	return kept
}

func (c *Client) onAdvice(l *link, advice *protocol.Advice) {
	c.mu.Lock()
	defer c.mu.Unlock()
	l.advice = advice.Rate
}
