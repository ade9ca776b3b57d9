// Package section proves what one account or topic has in the feed. Operators sign the roots of
// sections, and followers make the same sections, gather f+1 signatures and serve excerpts.
//
// Nothing is stored, and nothing is done until somebody asks. journal/partial-reads.md has the design.
package section

import (
	"context"
	"log/slog"
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"tidewater/internal/spare"
	"tidewater/internal/store/archive"
	"tidewater/protocol"
)

const (
	// slot is the agreed time that one section of the present covers at most. A reader waits for its end.
	slot = 100 * protocol.Millisecond
	// A position is of the present within nearness of the feed's end: half a second at 1,000,000 tx/s.
	nearness = 1 << 19
	// A node remembers the last memoSize to twice memoSize roots, and as many sets of signatures.
	memoSize = 8192
)

// Config describes a node.
type Config struct {
	Genesis *protocol.Genesis
	Archive *archive.Archive
	// ReadPast gives take a first part of r, from the disk or the bucket, on cores that trading leaves.
	ReadPast func(ctx context.Context, party uint32, r archive.Range, take func(*protocol.Proven)) error
	// Turns, unless nil, are those in which the present is sorted.
	Turns *spare.Turns
	// Sign is nil at a follower.
	Sign func(*protocol.Section) (protocol.SectionVote, error)
	// Others are a follower's upstream nodes, or the other operators.
	Others Nodes
	// Unready says why a follower is not in step, if it is not.
	Unready func() string
	// Memory is how many bytes the process may use. Zero stands for 4 GiB.
	Memory int64
	Logger *slog.Logger
	// Sorted is told how many positions each new section has.
	Sorted func(positions float64)
}

// Keeper makes, remembers and serves one node's sections. It is safe for concurrent use.
type Keeper struct {
	config  Config
	jobs    jobs
	cutter  cutter
	notices rate.Sometimes

	builders *spare.Turns // bounds the sections of the past that are being made
	spare    sync.Pool    // of *protocol.SectionBuilder
	roots    memo[archive.Range, protocol.Section]
	shelves  shelves
	ahead    int          // how many sections of the past are made before a reader needs them
	unsigned *spare.Turns // bounds a follower's sections of the past that are being made or signed
	answers  *spare.Turns // bounds the selections that are being put together

	gathered   memo[question, *protocol.SignedSection]
	gatherings *spare.Turns
	favourites favourites
}

// New returns a Keeper, which must be Run before it answers.
func New(config Config) *Keeper {
	k := &Keeper{config: config, notices: rate.Sometimes{Interval: 10 * time.Second}, gatherings: queue(1)}
	k.jobs.life, k.jobs.stop = context.WithCancel(context.Background())
	k.spare.New = func() any { return &protocol.SectionBuilder{RootOnly: config.Sign != nil} }
	k.cutter = cutter{archive: config.Archive, turns: config.Turns, rootOnly: config.Sign != nil, sorted: config.Sorted, wake: make(chan struct{}, 1), moved: make(chan struct{})}
	if config.Sign == nil {
		k.serveSelections()
	} else {
		k.signSections()
	}
	return k
}

// queue lets so many work at once. Parties take turns.
func queue(slots int) *spare.Turns {
	return spare.NewTurns(slots, slots, func(float64) float64 { return math.Inf(1) })
}

// Run works until ctx ends, and returns once nothing of the Keeper's reads the archive.
func (k *Keeper) Run(ctx context.Context) {
	k.cutter.run(ctx)
	k.jobs.end()
}

// build gives done the finished section of a first part of r. That is all of r, unless a limit or a failed read ends it.
func (k *Keeper) build(ctx context.Context, party uint32, r archive.Range, done func(*protocol.SectionBuilder, protocol.Section)) error {
	end, err := k.builders.Await(ctx, party)
	if err != nil {
		return err
	}
	defer end()
	b := k.spare.Get().(*protocol.SectionBuilder)
	defer k.spare.Put(b)
	var section protocol.Section
	for b.Reset(r.From); err == nil && section.Leaves == 0; {
		err = k.config.ReadPast(ctx, party, archive.Range{From: b.End(), To: r.To}, func(page *protocol.Proven) {
			if b.Add(page, page.End()); b.End() == r.To || b.Full() {
				section = b.Finish()
			}
		})
	}
	if err != nil && b.End() > r.From {
		section = b.Finish()
	}
	if section.Leaves > 0 {
		k.config.Sorted(float64(section.To - section.From))
		done(b, section)
	}
	return err
}
