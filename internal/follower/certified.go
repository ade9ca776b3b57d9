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
}

func newCertified(f *follower) *certified {
	c := &certified{follower: f}
	c.clock = recency.New(recency.Config{Limit: maxAge, Stopwatch: f.now, Claimed: func() protocol.Stamp { return f.State().Clock }, Certified: c.reached,
		Relayed: true, Logger: f.config.Logger})
	return c
}

func (c *certified) reached() protocol.Stamp { return protocol.Stamp(c.time.Load()) }

// old reports whether the follower has all the positions of no recent certificate. Only the judge calls it.
func (c *certified) old() bool {
	if head := c.archive.Head(); head != nil {
		c.open = append(c.open[max(len(c.open)-int(maxAge/judgeInterval), 0):], &head.Result)
	}
	for ; len(c.open) > 0 && c.open[0].Size <= c.next.Load(); c.open = c.open[1:] {
		c.time.Store(int64(c.open[0].Time))
	}
	return c.clock.Old()
}

func (c *certified) run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { c.clock.Run(ctx, recency.Prover(c.client)); return nil })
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
