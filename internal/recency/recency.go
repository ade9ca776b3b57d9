// Package recency tells a reader of the feed how old its newest certificate is.
//
// The network's clock comes by the same nodes and lines as the feed. If they trail, it trails too, and hides the delay.
// So a reader keeps the time itself. It starts from its wall clock, runs on its stopwatch, and moves forward with any
// later certificate. Only a receipt can set it back past a certificate, since the operators cannot have signed that before the call was made.
// A reader behind relays also needs a receipt once its wall clock disagrees with that time.
package recency

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"tidewater/client"
	"tidewater/client/sender"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

const (
	// tolerance is the largest lead over the nodes' clock that is not worth a call.
	tolerance = protocol.Second / 2
	// Run looks for a doubt every lookEvery, and rests for callEvery after each call.
	lookEvery = 100 * time.Millisecond
	callEvery = 5 * time.Second
)

// Config describes a reader. Its functions must be safe for concurrent use.
type Config struct {
	// Limit is the age at which the reader counts as behind.
	Limit     time.Duration
	Stopwatch func() time.Duration
	// Claimed is the network's time as nodes give it, and Certified that of the reader's newest certificate.
	Claimed, Certified func() protocol.Stamp
	// Relayed says that nobody vouches for Claimed.
	Relayed bool
	// Logger is told why a doubt stays.
	Logger *slog.Logger

	wall func() time.Time // Replaces the wall clock, in tests.
}

// Clock is safe for concurrent use.
type Clock struct {
	config Config

	mu sync.Mutex
	// Both are a time less the stopwatch. wall is the least by the wall clock, which may be mended after the start.
	lead, wall protocol.Stamp
	// latest is the last by the wall clock. proven says that a receipt has set the time.
	latest protocol.Stamp
	proven bool
}

// New returns a clock that is set from the wall clock.
func New(config Config) *Clock {
	if config.wall == nil {
		config.wall = time.Now
	}
	return &Clock{config: config, wall: protocol.MaxStamp}
}

// Now returns the time by which to date certificates.
func (c *Clock) Now() protocol.Stamp {
	c.mu.Lock()
	defer c.mu.Unlock()
	certified, before, wall := c.config.Certified(), protocol.SpanOf(c.config.Stopwatch()), protocol.StampOf(c.config.wall())
	elapsed := protocol.SpanOf(c.config.Stopwatch())
	c.lead, c.wall = max(c.lead, certified-elapsed), min(c.wall, wall-before)
	c.latest = wall - before
	return max(c.lead, c.wall) + elapsed
}

// Old reports whether the newest certificate is over the limit, or of unknown age.
func (c *Clock) Old() bool {
	return c.Now()-c.config.Certified() > protocol.SpanOf(c.config.Limit) || c.baseless()
}

// baseless reports whether neither a receipt nor the wall clock backs the time of a reader behind relays.
func (c *Clock) baseless() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.config.Relayed && !c.proven && (max(c.lead, c.wall)-c.latest).Duration().Abs() > sender.MaxSkew
}

// Run sets the clock by a receipt whenever it is in doubt, until ctx ends.
// prove returns a time that a quorum has signed since prove was called: see Prover.
func (c *Clock) Run(ctx context.Context, prove func(context.Context) (protocol.Stamp, error)) {
	wait.Every(ctx, lookEvery, func() {
		if !c.inDoubt() {
			return
		}
		asked := protocol.SpanOf(c.config.Stopwatch())
		if proven, err := prove(ctx); err == nil {
			c.mu.Lock()
			c.lead, c.wall, c.proven = proven-asked, min(c.wall, proven-asked), true
			c.mu.Unlock()
		} else if ctx.Err() == nil {
			c.config.Logger.Warn("this machine's clock differs from the feed's, and a call to check the time got no receipt; check the clock and the upstream nodes",
				"clock_ahead", (protocol.StampOf(c.config.wall()) - c.config.Claimed()).Duration().String(), "error", err)
		}
		wait.Sleep(ctx, callEvery)
	})
}

// inDoubt reports whether the reader is behind by this clock alone, or for lack of one.
func (c *Clock) inDoubt() bool {
	// A pause between these readings raises no doubt.
	certified, now, claimed := c.config.Certified(), c.Now(), c.config.Claimed()
	stale := certified + protocol.SpanOf(c.config.Limit)
	return claimed <= stale && (now > stale && now-claimed > tolerance || c.baseless())
}

// Prover returns a function that has an empty call ordered, from a key that it then forgets, and gives its receipt's time.
func Prover(network *client.Client) func(context.Context) (protocol.Stamp, error) {
	return func(ctx context.Context) (protocol.Stamp, error) {
		tx, err := network.Sign(protocol.GenerateKey(), 0, nil)
		if err != nil {
			return 0, err
		}
		receipt, err := network.Submit(ctx, tx)
		if err != nil {
			return 0, err
		}
		return max(receipt.Entry.Time, receipt.Certificate.Result.Time), nil
	}
}
