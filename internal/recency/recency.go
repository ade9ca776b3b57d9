// Package recency tells a reader of the feed how old its newest certificate is.
//
// The network's clock comes by the same nodes and lines as the feed. If they trail, it trails too, and hides the delay.
// A wall clock may be wrong by just as much. So a reader has the operators sign their clocks over a nonce, and takes the
// median of 2f+1. An honest operator's clock had reached that time after the nonce was made. The reader counts on from the moment
// when it made the nonce, on its stopwatch. So delays and liars can make a certificate seem older, but never younger.
package recency

import (
	"context"
	"crypto/rand"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"tidewater/internal/wait"
	"tidewater/protocol"
)

const (
	// A check holds for checkLife. That bounds what a step of the operators' clocks, or a stopwatch that stood still, can hide.
	checkLife = time.Minute
	// Run checks once in checkEvery, and once in retryEvery while the reader is behind.
	checkEvery = 10 * time.Second
	retryEvery = 500 * time.Millisecond
	// skew is how far the operators' clocks may differ before a check counts as disproved.
	skew = protocol.Second / 2
)

// Config describes a reader. Its functions must be safe for concurrent use.
type Config struct {
	Genesis *protocol.Genesis
	Nodes   Nodes
	// Limit is the age at which the reader counts as behind.
	Limit     time.Duration
	Stopwatch func() time.Duration
	// Certified is the time of the reader's newest certificate.
	Certified func() protocol.Stamp
	// Logger is told why checks fail.
	Logger *slog.Logger
}

// check says that the operators' time is at most the stopwatch plus lead.
type check struct {
	asked time.Duration
	lead  protocol.Stamp
}

// Clock is safe for concurrent use.
type Clock struct {
	config   Config
	warnings rate.Sometimes

	mu     sync.Mutex
	checks []check // oldest first
}

// New returns a clock that does not know the time yet.
func New(config Config) *Clock {
	return &Clock{config: config, warnings: rate.Sometimes{Interval: checkEvery}}
}

// Now returns the latest that the operators' time can be, if a check still holds.
func (c *Clock) Now() (now protocol.Stamp, known bool) {
	certified := c.config.Certified()
	c.mu.Lock()
	defer c.mu.Unlock()
	elapsed := c.config.Stopwatch()
	c.forget(certified, elapsed)
	if len(c.checks) == 0 {
		return 0, false
	}
	lead := protocol.MaxStamp
	for _, held := range c.checks {
		lead = min(lead, held.lead)
	}
	return max(lead+protocol.SpanOf(elapsed), certified), true
}

// forget drops the checks that have lapsed, and those that a time which the operators have reached disproves. It needs the lock.
func (c *Clock) forget(reached protocol.Stamp, elapsed time.Duration) {
	c.checks = slices.DeleteFunc(c.checks, func(held check) bool {
		return elapsed-held.asked > checkLife || held.lead+protocol.SpanOf(elapsed)+skew < reached
	})
}

// Check asks for the operators' clocks once, and logs a failure.
func (c *Clock) Check(ctx context.Context) {
	var asked time.Duration
	ask := func(hops int) ([]protocol.SignedClock, error) {
		var nonce protocol.Hash
		asked = c.config.Stopwatch()
		rand.Read(nonce[:])
		return Gather(ctx, c.config.Genesis, c.config.Nodes.Sources(), nonce, hops)
	}
	clocks, err := ask(c.config.Nodes.Hops(protocol.MaxClockHops))
	if err != nil && !c.config.Nodes.Relays && ctx.Err() == nil { // a genesis file may name followers, or few of its nodes be in reach
		clocks, err = ask(protocol.MaxClockHops)
	}
	if err != nil {
		if ctx.Err() == nil {
			c.warnings.Do(func() {
				c.config.Logger.Warn("cannot check the time against the operators' signed clocks; upgrade upstream nodes and operators that run 0.6.0, "+
					"and let operators reach each other's client URLs", "error", err)
			})
		}
		return
	}
	signed := median(clocks)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.forget(signed, c.config.Stopwatch())
	c.checks = append(c.checks, check{asked, signed - protocol.SpanOf(asked)})
}

func median(clocks []protocol.SignedClock) protocol.Stamp {
	times := make([]protocol.Stamp, len(clocks))
	for i := range clocks {
		times[i] = clocks[i].Time
	}
	slices.Sort(times)
	return times[len(times)/2]
}

// Run keeps checking until ctx ends.
func (c *Clock) Run(ctx context.Context) {
	for ctx.Err() == nil {
		if c.due() {
			c.Check(ctx)
		}
		wait.Sleep(ctx, retryEvery)
	}
}

// due reports whether the last check is old, or the reader behind. It may only seem so, after a slow check or a freeze of the operators' clocks.
func (c *Clock) due() bool {
	if now, known := c.Now(); !known || (now-c.config.Certified()).Duration() > c.config.Limit {
		return true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.checks) == 0 || c.config.Stopwatch()-c.checks[len(c.checks)-1].asked > checkEvery
}
