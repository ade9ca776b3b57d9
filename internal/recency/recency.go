// Package recency tells a reader of the feed how old its newest certificate is.
//
// The network's clock comes by the same nodes and lines as the feed. If they trail, it trails too, and hides the delay.
// A wall clock may be wrong by just as much. So a reader has the operators sign their clocks over a nonce, and takes the
// median of 2f+1. An honest operator's clock had reached that time after the nonce was made. The reader counts on from the moment
// when it made the nonce, on its stopwatch. So delays and liars can make a certificate seem older, but never younger.
//
// A check holds only for the reader's limit. Whatever was certified after a later step of the operators' clocks is within that limit too.
package recency

import (
	"context"
	"crypto/rand"
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"tidewater/internal/wait"
	"tidewater/protocol"
)

const (
	// checksPerLimit is how many checks Run begins within the limit, so that a few can be slow or lost.
	checksPerLimit = 6
	warnEvery      = 10 * time.Second
	// spread is more than honest operators' clocks differ by.
	spread = 250 * protocol.Millisecond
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

// check says that the operators' time was at most signed when the stopwatch read asked, and at least that when it read answered.
type check struct {
	asked, answered time.Duration
	signed          protocol.Stamp
}

// isOutrunBy reports whether a later check shows that the stopwatch has stood still since, as in a paused virtual machine.
func (c check) isOutrunBy(later check) bool {
	return later.asked >= c.asked && later.signed-c.signed > protocol.SpanOf(later.answered-c.asked)+spread
}

// Clock is safe for concurrent use.
type Clock struct {
	config   Config
	warnings rate.Sometimes

	mu     sync.Mutex
	checks []check
}

// New returns a clock that does not know the time yet.
func New(config Config) *Clock {
	return &Clock{config: config, warnings: rate.Sometimes{Interval: warnEvery}}
}

// Now returns the latest that the operators' time can be, if a check still holds.
func (c *Clock) Now() (now protocol.Stamp, known bool) {
	certified := c.config.Certified()
	checks, elapsed := c.holding()
	if len(checks) == 0 {
		return 0, false
	}
	return max(leadOf(checks).Most+protocol.SpanOf(elapsed), certified), true
}

// Lead bounds the operators' time less the stopwatch.
type Lead struct{ Least, Most protocol.Stamp }

// Lead returns those bounds, if a check still holds.
func (c *Clock) Lead() (_ Lead, known bool) {
	checks, _ := c.holding()
	return leadOf(checks), len(checks) > 0
}

func leadOf(checks []check) Lead {
	lead := Lead{math.MinInt64, protocol.MaxStamp}
	for _, held := range checks {
		lead = Lead{max(lead.Least, held.signed-protocol.SpanOf(held.answered)), min(lead.Most, held.signed-protocol.SpanOf(held.asked))}
	}
	lead.Least = min(lead.Least, lead.Most) // the operators' clocks differ a little
	return lead
}

// CurrentUntil returns the reading of the stopwatch after which the reader is behind if nothing more comes, if a check still holds.
func (c *Clock) CurrentUntil() (until time.Duration, known bool) {
	certified := c.config.Certified()
	checks, _ := c.holding()
	until = math.MinInt64
	for _, held := range checks {
		until = max(until, held.asked+c.config.Limit-max(held.signed-certified, 0).Duration())
	}
	return until, len(checks) > 0
}

// holding returns the checks that have not lapsed, and the stopwatch's reading.
func (c *Clock) holding() (_ []check, elapsed time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	elapsed = c.config.Stopwatch()
	return c.unlapsed(elapsed), elapsed
}

// unlapsed returns a copy. It needs the lock.
func (c *Clock) unlapsed(elapsed time.Duration) []check {
	return slices.DeleteFunc(slices.Clone(c.checks), func(held check) bool { return elapsed-held.asked > c.config.Limit })
}

// Check asks for the operators' clocks once, and logs a failure. An honest operator's clock read at most signed when it was called.
func (c *Clock) Check(ctx context.Context) (signed protocol.Stamp, known bool) {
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
		return 0, false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	answered, signed := c.config.Stopwatch(), median(clocks)
	all := append(c.unlapsed(answered), check{asked, answered, signed})
	c.checks = slices.DeleteFunc(slices.Clone(all), func(held check) bool { return slices.ContainsFunc(all, held.isOutrunBy) })
	return signed, true
}

func median(clocks []protocol.SignedClock) protocol.Stamp {
	times := make([]protocol.Stamp, len(clocks))
	for i := range clocks {
		times[i] = clocks[i].Time
	}
	slices.Sort(times)
	return times[len(times)/2]
}

// Run keeps checking until ctx ends. No check waits for the one before.
func (c *Clock) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	for ctx.Err() == nil {
		running.Go(func() { c.Check(ctx) })
		wait.Sleep(ctx, c.config.Limit/checksPerLimit)
	}
}
