package follower

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/recency"
	"tidewater/internal/store/archive"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

// certified dates the archive by what a quorum has signed. A named upstream's Heads have nobody to vouch for them,
// but it cannot make certificates, and operators make those even on an idle feed.
type certified struct {
	*follower
	clock *recency.Clock
	open  []*protocol.Result // those that the follower has not reached, oldest first
	time  atomic.Int64       // of the newest that it has reached
	lead  *recency.Lead      // by the last signed clocks, however old
}

func newCertified(f *follower) *certified {
	c := &certified{follower: f}
	c.clock = f.newClock(c.reached)
	return c
}

func (f *follower) newClock(certified func() protocol.Stamp) *recency.Clock {
	return recency.New(recency.Config{Limit: maxAge, Stopwatch: f.now, Certified: certified,
		Genesis: f.config.Genesis, Nodes: f.clockNodes(), Logger: f.config.Logger})
}

func (f *follower) clockNodes() recency.Nodes {
	return recency.NodesOf(f.client, f.config.Genesis, f.config.Upstreams)
}

func (c *certified) reached() protocol.Stamp { return protocol.Stamp(c.time.Load()) }

// backing returns the stopwatch's reading until which the follower can be shown to have all the positions of a recent
// certificate, and why it cannot after that. Only the judge calls it.
func (c *certified) backing() (until time.Duration, doubt string) {
	if head := c.archive.Head(); head != nil {
		c.open = append(c.open[max(len(c.open)-int(maxAge/judgeInterval), 0):], &head.Result)
	}
	for ; len(c.open) > 0 && c.open[0].Size <= c.next.Load(); c.open = c.open[1:] {
		c.time.Store(int64(c.open[0].Time))
	}
	until, known := c.clock.CurrentUntil()
	if !known {
		return until, noClocks
	}
	return until, noCertificate
}

// correct returns a claim whose time is within what the signed clocks allow. Only the judge calls it.
func (c *certified) correct(met *claim) *claim {
	if lead, known := c.clock.Lead(); known {
		c.lead = &lead
	}
	if met == nil || c.lead == nil {
		return met
	}
	corrected, asOf := *met, protocol.SpanOf(met.asOf)
	corrected.time = min(max(met.time, asOf+c.lead.Least), asOf+c.lead.Most)
	return &corrected
}

func (c *certified) run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { c.clock.Run(ctx); return nil })
	group.Go(func() error {
		return wait.EveryUntilError(ctx, protocol.Heartbeat, func() error { return c.fetch(ctx) })
	})
	return group.Wait()
}

// fetch asks for a certificate if the feed brings none. Only a network that takes bundles
// sends those of empty blocks, and only to a reader that is at the feed's end.
func (c *certified) fetch(ctx context.Context) error {
	if !c.verdict.Load().current || (c.State().Clock-c.reached()).Duration() < time.Second {
		return nil
	}
	// If no node gives one, the judge reports that it is behind.
	if latest, err := c.client.Certificate(ctx, c.archive.Size()); err == nil && latest.Result.Size <= c.next.Load() {
		return c.archive.Append(archive.Page{Certificate: latest})
	}
	return nil
}
