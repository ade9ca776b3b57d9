// Package bucket copies a node's history to a place that is not trusted, such as an S3 bucket, and reads
// back what the disk no longer has. ../README.md has the limits, and ../FORMATS.md the names.
//
// History is uploaded as it grows. It is confirmed only when retention is about to delete it, by reading
// every byte back, and each deletion looks once more. Whatever the place loses is uploaded again, from the disk or
// from other nodes. The node keeps no list of volumes: the names are the index, and a volume's seal shows who wrote it.
package bucket

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tidewater/internal/spare"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/catchup"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/wal"
	"tidewater/internal/wait"
	"tidewater/protocol"
	"tidewater/protocol/seam"
)

// Place stores objects by name. Its methods are safe for concurrent use, and each ends in a bounded time.
type Place interface {
	// List returns, in order, up to most objects whose names begin with prefix
	// and sort after the name after, which has that prefix too.
	List(ctx context.Context, prefix, after string, most int) ([]Object, error)
	// ReadAt fills p, or fails.
	ReadAt(ctx context.Context, name string, p []byte, offset int64) error
	// Put stores all that write gives it, or nothing.
	Put(ctx context.Context, name string, write func(io.Writer) error) error
}

// Object is one item of a listing.
type Object struct {
	Name string
	Size int64
}

// Config describes a node's bucket.
type Config struct {
	Place   Place
	Genesis *protocol.Genesis
	// Log is in the data folder, which is Dir of FS.
	Log    *wal.Log
	FS     disk.FS
	Dir    string
	Logger *slog.Logger
	// Memory is the node's setting. Zero stands for 4 GiB.
	Memory int64
	// AsksOnlyDisks says that the node fills its holes from its peers' disks. So their buckets may have what it gives up.
	AsksOnlyDisks bool
}

// Node is what a running node tells its bucket.
type Node struct {
	// Fetching reports whether holes in the feed or the reports are still being filled.
	Fetching func() bool
	// Turns, if set, keeps a refill to the cores that trading leaves.
	Turns *spare.Turns
	// Upstream mends what neither the place nor the disk has.
	Upstream Upstream
}

// Bucket is one node's use of a Place. Attach, Keep, Refilling, Run and StartAt take a nil Bucket to mean that there is none.
type Bucket struct {
	Config
	feed       *archive.Archive
	reports    *catchup.Reports // Nil at a follower that keeps none.
	firstBlock atomic.Uint64
	secret     secret
	newSecret  bool // The folder has had no bucket before this start.
	writers    *writers
	index      *index
	chunks     *chunks
	waymarks   seam.Waymarks
	upstream   atomic.Pointer[Upstream] // Nil until Run.

	uploading sync.Mutex // Lets one volume be written at a time.
	saving    sync.Mutex // Orders the writers of entrusted's file, and guards loaded.
	loaded    bool
	unsaved   atomic.Bool // That file lacks some of entrusted.

	mu            sync.Mutex
	listed        cover // It has all that is confirmed, or about to be, so Upload never writes over such a volume.
	doubted       cover // What the place has lost or spoilt, and has not been found to have since.
	unread        cover // What unreadable volumes have, and no other has been found to have since.
	confirmations []*confirmation
	confirmed     cover // What those have.
	forgone       cover
	caughtUpAt    time.Time
	entrusted     entrusted
	forgave       bool  // The record was deleted, and the place's origin has not been replaced since.
	unfilled      cover // The holes for which the last refill found nothing more.

	// Each of these belongs to one job.
	patrol      patrol
	scrubbing   scrubbing
	unoffered   cover // The gaps of which Mend got nothing, lately.
	unofferedAt time.Time

	stored                     atomic.Int64 // The bytes that the last patrol found listed.
	patrolled                  atomic.Bool
	sent, failures, falsehoods atomic.Uint64
	complaints                 rate.Sometimes
}

// New returns nil if there is no Place. Until Attach, the bucket lets nothing be pruned.
func New(config Config) *Bucket {
	if config.Place == nil {
		return nil
	}
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	return &Bucket{Config: config, index: newIndex(config.Place, config.Genesis.Network()), chunks: newChunks(config.Place, config.Memory),
		entrusted: entrusted{}, caughtUpAt: time.Now(), complaints: rate.Sometimes{Interval: time.Second}}
}

// Attach gives the bucket the node's history. Call it before the archive's MakeRoom: on a full
// disk it waits until enough is confirmed for that, or the place has failed.
func (b *Bucket) Attach(ctx context.Context, feed *archive.Archive, reports *catchup.Reports) {
	if b == nil {
		return
	}
	var err error
	if b.secret, b.newSecret, err = loadSecret(b.FS, b.Dir); err != nil {
		b.Logger.Warn("the bucket's seal cannot be read or saved, so some volumes will be uploaded twice", "error", err)
	}
	b.writers, b.feed, b.reports = loadWriters(b.FS, b.Dir, b.secret), feed, reports
	_ = b.loadEntrusted() // Each save tries again, and says why it cannot.
	if b.pledge(); b.newSecret {
		_ = b.saveEntrusted() // or the next start would think that it had been deleted
	}
	feed.SetRelease(func(floor wal.Floor) bool { return b.release(ctx, floor) })
	if err := b.relieve(ctx); err != nil {
		b.failed(ctx, "make room on a full disk", err)
	}
}

// Run uploads, confirms, refills, patrols, scrubs and mends until ctx ends. No failure of the place stops it.
func (b *Bucket) Run(ctx context.Context, node Node) {
	if b == nil {
		return
	}
	b.upstream.Store(&node.Upstream)
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { wait.Every(ctx, chunksIdle, b.chunks.forgetIfIdle) })
	for job, step := range map[string]func() (more bool, err error){
		"upload": func() (bool, error) {
			if node.Fetching() { // Volumes would be as small as the parts that come.
				return false, nil
			}
			return b.Upload(ctx)
		},
		"confirm": func() (bool, error) {
			b.Forgo(node.Fetching)
			return b.Confirm(ctx)
		},
		"refill": func() (bool, error) { return false, b.Refill(ctx, node.Turns) },
		"patrol": func() (bool, error) { return false, b.Patrol(ctx) },
		"scrub":  func() (bool, error) { return b.scrubInTime(ctx) },
		"mend":   func() (bool, error) { return b.Mend(ctx, node.Upstream) },
	} {
		group.Go(func() { b.repeat(ctx, job, step) })
	}
}

func (b *Bucket) repeat(ctx context.Context, job string, step func() (more bool, err error)) {
	pause := wait.Backoff{Least: time.Second, Most: time.Minute}
	for ctx.Err() == nil {
		more, err := step()
		if err != nil {
			b.failed(ctx, job, err)
		} else {
			pause.Reset()
		}
		if err != nil || !more {
			pause.Sleep(ctx)
		}
	}
}
