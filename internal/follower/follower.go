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
	"math"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/client"
	"tidewater/internal/door"
	"tidewater/internal/door/admit"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/monitor"
	"tidewater/internal/door/pass"
	"tidewater/internal/door/reports"
	"tidewater/internal/follower/filter"
	"tidewater/internal/follower/remote"
	"tidewater/internal/net/clock"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/bucket"
	"tidewater/internal/store/catchup"
	"tidewater/internal/store/committees"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/scrub"
	"tidewater/internal/store/wal"
	"tidewater/internal/tune"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

const (
	syncInterval = 250 * time.Millisecond
	// committeeInterval is how often the follower asks for handovers while the
	// feed is idle.
	committeeInterval = 500 * time.Millisecond
	// maxUnsynced makes a replay wait for a disk that is slower than the network.
	maxUnsynced = 64 << 20
	// recentBytes is how much of the feed is served from memory.
	recentBytes = 64 << 20
	// fullMemory is the memory from which the tables and queues have their full size.
	fullMemory = 4 << 30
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
	// TrustedProxies are believed when they name a caller.
	TrustedProxies []net.IPNet
	// Upstreams are URLs of nodes to use in place of the operators in the genesis.
	Upstreams []string
	// From is the first position to keep. An archive that already holds positions
	// keeps its own start.
	From uint64
	// RetainBytes, unless zero, is the size beyond which the oldest pages are deleted.
	RetainBytes int64
	// Memory is what the process may use, in bytes. Zero stands for fullMemory.
	Memory int64
	// Reports makes it keep and serve the operators' reports too, so that it can be audited. It is off since
	// an operator hashes its traffic again for each such follower. Turn it on at archives. See journal/volumes.md.
	Reports bool
	// Support serves the page for support staff. It is off since any visitor can make the follower audit
	// seconds of the feed. Turn it on where only staff can connect. See journal/support-page.md.
	Support bool
	// Bucket, if set, gets a copy of the history before any is deleted.
	Bucket bucket.Place
	Logger *slog.Logger
	// Admin, if set, is where monitoring is served. The caller closes it.
	Admin net.Listener
	// FS replaces the real disk.
	FS disk.FS
	// Now replaces the stopwatch, which starts with Run.
	Now func() time.Duration

	stallPatience time.Duration // Replaces holePatience in tests.
}

type follower struct {
	config   Config
	log      *wal.Log
	archive  *archive.Archive
	client   *client.Client
	passes   *pass.Book
	upstream *remote.Nodes
	accounts *filter.Index

	scrubber *scrub.Scrubber
	reports  *catchup.Followed // or nil
	bucket   *bucket.Bucket

	next      atomic.Uint64 // the next position to keep
	now       func() time.Duration
	verdict   atomic.Pointer[verdict]
	copies    copies
	inquiries *inquiries
	horizon   atomic.Pointer[horizon]
	proving   atomic.Int32 // 1 while the client may await a proof of the horizon
	forgone   atomic.Pointer[forgone]
	lack      reportsLack
	// reconsidered is when refill last asked for the forgone holes.
	reconsidered time.Duration
}

// Run follows and serves until ctx ends, and then returns nil. It fails if the
// disk does, or if its archive is empty and no upstream node keeps its first position.
func Run(ctx context.Context, config Config) (err error) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.Memory = min(cmp.Or(config.Memory, fullMemory), fullMemory)
	listener := config.Listener
	if listener == nil {
		if listener, err = net.Listen("tcp", config.Listen); err != nil {
			return fmt.Errorf("listen for clients: %w", err)
		}
	}
	defer listener.Close()

	f, fsys := &follower{config: config, inquiries: newInquiries(), now: config.Now}, config.FS
	if fsys == nil {
		fsys = disk.ForFolder(config.DataDir)
	}
	fsys = disk.PastBadSectors(fsys, config.DataDir)
	if f.now == nil {
		f.now = clock.Stopwatch()
	}
	f.copies.outbound.memory = config.Memory
	f.verdict.Store(&verdict{reason: "starting"})
	f.forgone.Store(new(forgone))
	f.horizon.Store(new(horizon))
	// A follower would write to an operator's log, and prune it by its own setting.
	if names, _ := fsys.List(config.DataDir); slices.Contains(names, wal.OwnerFile) {
		return fmt.Errorf("%s is an operator's data; give the follower a folder of its own", config.DataDir)
	}
	if f.log, err = wal.Open(fsys, config.DataDir, wal.Options{MemoryBytes: tune.TableSize(recentBytes, config.Memory)}); err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, f.log.Close()) }()
	running, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	if f.config.Genesis, err = committees.Open(fsys, config.DataDir, config.Genesis, config.Logger, stop); err != nil {
		return err
	}
	f.bucket = bucket.New(bucket.Config{Place: config.Bucket, Genesis: f.config.Genesis, Log: f.log, FS: fsys, Dir: config.DataDir, Logger: config.Logger, Memory: config.Memory})
	if err = f.openArchive(ctx, fsys); err != nil {
		return err
	}
	if err = committees.Complete(fsys, config.DataDir, f.config.Genesis); err != nil {
		return err
	}
	defer func() { _ = f.archive.Seal() }() // on failure, the next start fetches the unsealed part again
	f.accounts = filter.NewIndex(f.next.Load(), uint64(tune.TableSize(filter.IndexSize, config.Memory)))
	if f.client, err = client.New(client.Config{Genesis: f.config.Genesis, Relays: config.Upstreams, ByBlock: true, ForStrangers: true}); err != nil {
		return err
	}
	defer f.client.Close()
	f.passes = pass.NewBook(pass.Config{Network: f.config.Genesis.Network(), Operators: f.config.Genesis.N(), Memory: config.Memory,
		Carry: func(told protocol.Pass) { _ = f.client.Carry(told) }}) // its door has verified it
	f.upstream = remote.New(f.config.Genesis, f.upstreamURLs)

	config.Logger.Info("following", "from", f.next.Load(), "listen", listener.Addr().String())
	if err = f.run(running, listener); ctx.Err() != nil && errors.Is(err, context.Cause(ctx)) {
		return nil
	}
	return cmp.Or(context.Cause(running), err)
}

func (f *follower) run(ctx context.Context, listener net.Listener) error {
	c, registry := f.config, monitor.NewRegistry()
	settings := desk.Config{
		Genesis: c.Genesis, Backend: f, Archive: f.archive, Logger: c.Logger, Metrics: registry, Status: f.status, Incomplete: f.incomplete,
		Gather: f.gather, Clocks: f.clockNodes(), Memory: c.Memory, Admission: admit.Config{Passes: f.passes},
		Sections: f.upstream.Sections(len(c.Upstreams) > 0),
	}
	if f.bucket != nil {
		settings.Bucket = f.bucket
	}
	if f.reports != nil {
		settings.Exports = (&reports.Handler{Bucket: f.bucket, Reports: f.reports.Reports, Archive: f.archive, Logger: c.Logger}).Exports()
	}
	inner := desk.New(settings)
	server := door.New(door.Config{Genesis: c.Genesis, Calls: f.routes(inner), TLS: c.TLS, AlwaysForwards: true, Logger: c.Logger, Metrics: registry,
		TrustedProxies: c.TrustedProxies, Memory: c.Memory})
	door.Beside(server, inner.Attach)
	group, ctx := errgroup.WithContext(ctx)
	every := func(interval time.Duration, do func() error) {
		group.Go(func() error { return wait.EveryUntilError(ctx, interval, do) })
	}
	group.Go(func() error { return server.Serve(ctx, listener) })
	if c.Admin != nil {
		registry.MustRegister(f.collector(inner))
		group.Go(func() error { return monitor.Serve(ctx, c.Admin, registry, inner.Handler(), f.status) })
	}
	group.Go(func() error { inner.Run(ctx); return nil })
	group.Go(func() error { return f.follow(ctx) })
	group.Go(func() error { f.scrubber.Run(ctx); return nil })
	group.Go(func() error {
		f.bucket.Run(ctx, bucket.Node{Turns: inner.SpareTurns(bucket.TurnsPerCore), Upstream: f.upstream, Fetching: func() bool { return len(f.holes()) > 0 }})
		return nil
	})
	if f.reports != nil {
		group.Go(func() error { return f.keepReports(ctx) })
		group.Go(func() error { f.watchReports(ctx); return nil })
	}
	group.Go(func() error { f.proveHorizons(ctx); return nil })
	group.Go(func() error { f.hearReserved(ctx); return nil })
	every(syncInterval, f.sync)
	group.Go(func() error { return newJudge(f).run(ctx) })
	last := f.next.Load()
	every(committeeInterval, func() error {
		if next := f.next.Load(); next != last {
			last = next
		} else {
			_ = f.client.LearnCommittees(ctx) // the judge reports on nodes that do not answer
		}
		return nil
	})
	every(time.Second, f.archive.Maintain)
	every(time.Second, f.refreshInquiries)
	every(time.Second, func() error { return f.refill(ctx) })
	return group.Wait()
}

func (f *follower) upstreamURLs() []string {
	urls := f.config.Upstreams
	if len(urls) == 0 {
		for _, node := range f.client.Status() {
			urls = append(urls, node.Door)
		}
	}
	return urls
}

func (f *follower) sync() error {
	_, err := f.log.Sync()
	return err
}

func (f *follower) store(page *protocol.Proven) error {
	if err := f.archive.ImportVerified(page); err != nil {
		return fmt.Errorf("store positions from %d: %w", page.Start(), err)
	}
	if synced := f.log.Synced(); f.log.End()-synced > maxUnsynced {
		return f.sync()
	}
	return nil
}

// follow takes the feed from upstream nodes, and from the bucket where they have pruned it.
func (f *follower) follow(ctx context.Context) error {
	if err := f.approach(ctx); err != nil {
		return err
	}
	for {
		err := f.followUpstream(ctx)
		stalled := errors.Is(err, errStalled)
		if protocol.CodeOf(err) != protocol.CodePruned && !stalled {
			return err
		}
		switch again, failure := f.followBucket(ctx); {
		case failure != nil && protocol.CodeOf(failure) != protocol.CodeNotHeld:
			return failure
		case again:
		case !stalled && failure == nil && f.firstHeld() == math.MaxUint64:
			return fmt.Errorf("follow a node that keeps more, or start from a later position with --from: %w", err)
		default:
			if err := f.passGap(ctx); err != nil {
				return err
			}
		}
	}
}

// followUpstream ends with errStalled if ready nodes stay past the next position, and none gives it.
func (f *follower) followUpstream(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	next, waited := f.next.Load(), time.Duration(0) // It counts ticks, so that a pause of the process is no wait.
	group.Go(func() error {
		return wait.EveryUntilError(ctx, judgeInterval, func() error {
			if v := f.verdict.Load(); f.next.Load() != next || !v.current || v.size <= next {
				next, waited = f.next.Load(), 0
			} else if waited += judgeInterval; waited > f.patience() {
				return errStalled
			}
			return nil
		})
	})
	group.Go(func() error {
		for {
			err := f.client.FollowSettled(ctx, f.next.Load(), f.advance, func(c *protocol.Certificate) error { return f.archive.Append(archive.Page{Certificate: c}) })
			if protocol.CodeOf(err) != protocol.CodeBadSignature {
				return err
			}
			f.config.Logger.Warn("asking the upstream nodes again", "cause", err) // the line may have changed a byte
			if !wait.Sleep(ctx, time.Second) {
				return context.Cause(ctx)
			}
		}
	})
	return group.Wait()
}

// passGap moves to the present, past a position that no upstream node gives.
// That leaves a hole, of which refill fetches what they still keep.
func (f *follower) passGap(ctx context.Context) error {
	next := f.next.Load()
	certificate, err := f.client.Certificate(ctx, next+1)
	if err != nil { // The judge reports that it is behind.
		wait.Sleep(ctx, time.Second)
		return context.Cause(ctx)
	}
	if err := f.archive.Append(archive.Page{Certificate: certificate}); err != nil {
		return err
	}
	f.config.Logger.Error("no upstream node gives the next position, so this archive has a gap until one that keeps more is followed", "position", next)
	f.accounts.Restart(certificate.Result.Size)
	f.next.Store(certificate.Result.Size)
	return nil
}

// followBucket reads the feed from the bucket as far as it goes. It reports
// whether to try the upstream nodes again. CodeNotHeld means that the bucket failed, or gave false bytes.
func (f *follower) followBucket(ctx context.Context) (again bool, err error) {
	for from := f.next.Load(); f.bucket != nil && err == nil; {
		switch err = f.bucket.Follow(ctx, f.next.Load(), f.advance); protocol.CodeOf(err) {
		case protocol.CodePruned:
			return f.next.Load() > from, nil
		case protocol.CodeNotHeld:
			return wait.Sleep(ctx, time.Second) && f.next.Load() > from, cmp.Or(context.Cause(ctx), err)
		}
	}
	return false, err
}

func (f *follower) advance(page *protocol.Proven) error {
	if err := f.store(page); err != nil {
		return err
	}
	f.accounts.Add(page)
	f.next.Store(page.End())
	return nil
}

// approach stores the latest certificate until the feed reaches config.From.
// Without a certificate, the archive would treat the positions that it skips as
// not final yet.
func (f *follower) approach(ctx context.Context) error {
	for from := f.config.From; f.archive.Size() < from; {
		v := f.verdict.Load()
		if v.size > from {
			break
		}
		if v.current && v.size > f.archive.Size() {
			// If no node gives one, the judge reports that it is behind.
			if certificate, err := f.client.Certificate(ctx, v.size); err == nil {
				if err := f.archive.Append(archive.Page{Certificate: certificate}); err != nil {
					return err
				}
			}
		}
		if !wait.Sleep(ctx, judgeInterval) {
			return context.Cause(ctx)
		}
	}
	return nil
}

// status counts what is lacking under the names that an operator uses.
func (f *follower) status() any {
	missing, lost, pruned := f.lackingPositions()
	missingReports, lostReports := f.lackingReports()
	return map[string]any{"role": "follower", "next": f.next.Load(), "forwarding": f.forwarding(),
		"missing": missing.Count(), "lost": lost.Count(), "pruned_by_peers": pruned.Count(),
		"missing_reports": missingReports.Count(), "lost_reports": lostReports.Count()}
}
