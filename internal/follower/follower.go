// Package follower runs a node without a key. It follows the feed with the
// public client, which verifies every page, keeps it in an archive, and serves
// the feed, receipts and forwarding through the same door and desk as an operator. So
// crowds of readers never touch the operators.
//
// A follower signs nothing, so it may serve a page before its own copy is
// durable: the certificate already says that a quorum has it on disk.
package follower

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"tidewater/client"
	"tidewater/internal/door"
	"tidewater/internal/door/desk"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/committees"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/scrub"
	"tidewater/internal/store/wal"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

const (
	syncInterval  = 250 * time.Millisecond
	judgeInterval = 100 * time.Millisecond
	// maxUnsynced makes a replay wait for a disk that is slower than the network.
	maxUnsynced = 64 << 20
)

// Config describes a follower. Genesis, DataDir and Listen (or Listener) are required.
type Config struct {
	Genesis *protocol.Genesis
	DataDir string
	// Listen is the address for clients, unless Listener is set. Run closes Listener.
	Listen   string
	Listener net.Listener
	// TLS, if set, is served to clients.
	TLS *tls.Config
	// Upstreams are URLs of nodes to use in place of the operators in the genesis.
	Upstreams []string
	// From is the first position to fetch.
	From uint64
	// RetainBytes, unless zero, is the size beyond which the oldest pages are deleted.
	RetainBytes int64
	Logger      *slog.Logger
	Metrics     prometheus.Registerer
	// FS replaces the real disk.
	FS disk.FS
}

type follower struct {
	config  Config
	log     *wal.Log
	archive *archive.Archive
	client  *client.Client

	scrubber *scrub.Scrubber

	next   atomic.Uint64 // the next position of the feed
	behind atomic.Pointer[string]
	pace   pace
}

// Run follows and serves until ctx ends, and then returns nil. It fails if the
// disk does, or if no upstream node keeps the position that it needs next.
func Run(ctx context.Context, config Config) (err error) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	listener := config.Listener
	if listener == nil {
		if listener, err = net.Listen("tcp", config.Listen); err != nil {
			return fmt.Errorf("listen for clients: %w", err)
		}
	}
	defer listener.Close()

	f, fsys := &follower{config: config}, cmp.Or[disk.FS](config.FS, disk.OS{})
	// A follower would write to an operator's log, and prune it by its own setting.
	if names, _ := fsys.List(config.DataDir); slices.Contains(names, wal.OwnerFile) {
		return fmt.Errorf("%s is an operator's data; give the follower a folder of its own", config.DataDir)
	}
	if f.log, err = wal.Open(fsys, config.DataDir, wal.Options{}); err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, f.log.Close()) }()
	running, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	if f.config.Genesis, err = committees.Open(fsys, config.DataDir, config.Genesis, config.Logger, stop); err != nil {
		return err
	}
	if err = f.openArchive(ctx, fsys); err != nil {
		return err
	}
	if f.client, err = client.New(client.Config{Genesis: f.config.Genesis, Relays: config.Upstreams}); err != nil {
		return err
	}
	defer f.client.Close()

	config.Logger.Info("following", "from", f.next.Load(), "listen", listener.Addr().String())
	if err = f.run(running, listener); ctx.Err() != nil && errors.Is(err, context.Cause(ctx)) {
		return nil
	}
	return cmp.Or(context.Cause(running), err)
}

func (f *follower) openArchive(ctx context.Context, fsys disk.FS) (err error) {
	f.archive, err = archive.Open(f.log, f.config.Genesis, archive.Options{
		RetainBytes: f.config.RetainBytes,
		From:        f.config.From,
		OnDamage:    func(err error) { f.config.Logger.Error("archive is damaged; fetching that part again", "cause", err) },
	})
	if err != nil {
		return err
	}
	if head := f.archive.Head(); head != nil {
		if err := f.checkHead(ctx, head); err != nil {
			return err
		}
	}
	f.scrubber, err = scrub.Open(scrub.Config{FS: fsys, Dir: f.config.DataDir, Log: f.log, Archive: f.archive, Logger: f.config.Logger})
	if err != nil {
		return err
	}
	// The last certificate may reach past the last page that was stored.
	next := f.archive.Size()
	if holes := f.archive.Missing(); len(holes) > 0 && holes[len(holes)-1].To == next {
		next = holes[len(holes)-1].From
	}
	f.next.Store(max(next, f.config.From))
	f.behind.Store(&starting)
	return nil
}

func (f *follower) run(ctx context.Context, listener net.Listener) error {
	c := f.config
	inner := desk.New(desk.Config{Genesis: c.Genesis, Backend: f, Archive: f.archive, Logger: c.Logger, Metrics: c.Metrics, Status: f.status})
	server := door.New(door.Config{Genesis: c.Genesis, Calls: inner.Handler(), TLS: c.TLS, Logger: c.Logger, Metrics: c.Metrics})
	door.Beside(server, inner.Attach)
	group, ctx := errgroup.WithContext(ctx)
	every := func(interval time.Duration, do func() error) {
		group.Go(func() error { return wait.EveryUntilError(ctx, interval, do) })
	}
	group.Go(func() error { return server.Serve(ctx, listener) })
	group.Go(func() error { inner.Run(ctx); return nil })
	group.Go(func() error { return f.follow(ctx) })
	group.Go(func() error { f.scrubber.Run(ctx); return nil })
	every(syncInterval, f.sync)
	every(judgeInterval, f.judge)
	every(time.Second, f.archive.Maintain)
	every(time.Second, func() error { return f.refill(ctx) })
	return group.Wait()
}

func (f *follower) sync() error {
	_, err := f.log.Sync()
	return err
}

func (f *follower) store(page *protocol.Proven) error {
	if err := f.archive.Import(page); err != nil {
		return fmt.Errorf("store positions from %d: %w", page.Start(), err)
	}
	if synced := f.log.Synced(); f.log.End()-synced > maxUnsynced {
		return f.sync()
	}
	return nil
}

func (f *follower) follow(ctx context.Context) error {
	err := f.client.Follow(ctx, f.next.Load(), func(page *protocol.Proven) error {
		if err := f.store(page); err != nil {
			return err
		}
		f.next.Store(page.End())
		return nil
	})
	if protocol.CodeOf(err) == protocol.CodePruned {
		return fmt.Errorf("follow a node that keeps more, or start from a later position: %w", err)
	}
	return err
}

var errFilled = errors.New("the hole is filled")

// refill fetches again what damage took from behind the cursor.
func (f *follower) refill(ctx context.Context) error {
	var pruned []archive.Range
	defer func() { f.archive.Forgo(pruned) }()
	for _, hole := range f.archive.Missing() {
		from, to := hole.From, min(hole.To, f.next.Load())
		if from >= to {
			continue
		}
		err := f.client.Follow(ctx, from, func(page *protocol.Proven) error {
			if err := f.store(page); err != nil || page.End() < to {
				return err
			}
			return errFilled
		})
		if protocol.CodeOf(err) == protocol.CodePruned {
			pruned = append(pruned, archive.Range{From: from, To: to})
		} else if !errors.Is(err, errFilled) {
			return err
		}
	}
	return nil
}

func (f *follower) status() any {
	return map[string]any{"role": "follower", "next": f.next.Load(), "forwarding": f.client.Pending()}
}

// checkHead makes sure that the stored feed is this network's. If the folder has lost the handovers
// that it takes to tell, they are fetched, and stored only once the folder has proved to be the right one.
func (f *follower) checkHead(ctx context.Context, head *protocol.Certificate) error {
	known := f.config.Genesis.Keeping(nil)
	if _, err := known.AtView(head.View); err != nil {
		session, err := client.New(client.Config{Genesis: known, Relays: f.config.Upstreams})
		if err != nil {
			return err
		}
		defer session.Close()
		if err := session.LearnCommittees(ctx); err != nil {
			return fmt.Errorf("%s lacks the handovers of its feed, and they cannot be fetched: %w", f.config.DataDir, err)
		}
	}
	if err := head.Verify(known); err != nil {
		return fmt.Errorf("%s holds the feed of another network: %w", f.config.DataDir, err)
	}
	return f.config.Genesis.Learn(known.Handovers()...)
}
