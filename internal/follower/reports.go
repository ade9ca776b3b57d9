package follower

import (
	"cmp"
	"context"
	"io"
	"math"
	"time"

	"tidewater/internal/store/archive"
	"tidewater/internal/store/catchup"
	"tidewater/internal/store/wal"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

const (
	// reportsInterval is the pause between rounds. For each request an operator reads some seconds of its log again.
	reportsInterval = 5 * time.Second
	// reportsLag lets the feed catch up first, because stored reports leave out
	// what the feed already has.
	reportsLag = time.Second
	// sealReportsEvery bounds what the scrub and the inventory leave out, and the summary that each bundle rewrites.
	sealReportsEvery = 10 * time.Minute
	// stepBlocks is to reports what stepPositions is to the feed.
	stepBlocks = 1024
)

// reportKeeper fetches the reports of the blocks whose feed the follower has.
type reportKeeper struct {
	*follower
	start  *protocol.Proven // the oldest page, once there is one
	first  uint64
	absent catchup.Ranges // what no upstream node gave, lately
	// heard is when reports last came, or their lack was last logged.
	heard time.Duration
}

func (f *follower) openReports() {
	if f.config.Reports {
		f.bucket.StartAt(math.MaxUint64) // until firstBlock knows
		f.reports = catchup.OpenFollowed(f.log, f.archive, f.config.Genesis, func(from, to uint64) {
			f.config.Logger.Error("stored reports are damaged; fetching them again", "first_block", from, "last_block", to)
		})
		f.reports.Memory = f.config.Memory
	}
}

// keepReports fails only if the disk does.
func (f *follower) keepReports(ctx context.Context) error {
	k := reportKeeper{follower: f, heard: f.now()}
	for sealed, asked := f.now(), f.now(); ; {
		head := f.archive.Head()
		if !wait.Sleep(ctx, reportsLag) {
			return nil
		}
		first := k.firstBlock()
		if head == nil || first == 0 {
			continue
		}
		if err := cmp.Or(f.reports.SurveyAll(), f.reports.Recheck()); err != nil {
			f.config.Logger.Error("cannot read the stored reports", "error", err)
		}
		if f.now()-asked > holePatience {
			k.absent, asked = nil, f.now()
		}
		mending := f.reports.Mending().Count()
		done := k.round(ctx, archive.Range{From: first, To: head.Result.Height + 1})
		if f.now()-sealed > sealReportsEvery || f.reports.Mending().Count() < mending || f.reports.Overdue() {
			sealed = f.now()
			if err := f.archive.Seal(); err != nil {
				return err
			}
		}
		if done && k.firstBlock() == first {
			f.noteFetched(head.Result.Time)
			wait.Sleep(ctx, reportsInterval-reportsLag)
		}
	}
}

// firstBlock returns that of the oldest position, as far as that is known, or else 0. It goes back as reports come.
func (k *reportKeeper) firstBlock() uint64 {
	first := uint64(1)
	if k.config.From > 0 {
		if k.start == nil {
			if k.start, _ = k.archive.ReadAsStored(archive.Range{From: k.firstHeld(), To: k.archive.Size()}, 0); k.start == nil {
				return 0
			}
		}
		first = k.reports.Earlier(cmp.Or(k.first, k.start.Certificate.Result.Height), k.start.Entries[0])
	}
	k.bucket.StartAt(first)
	k.lack.mu.Lock()
	defer k.lack.mu.Unlock()
	k.first, k.lack.due.From = first, first
	return first
}

// round fills holes, the newest first, and reports whether none is left to ask for. It ends in time for the next blocks.
func (k *reportKeeper) round(ctx context.Context, blocks archive.Range) (done bool) {
	var early catchup.Ranges // Upstream nodes may have yet to get the newest blocks, so those wait only for the next round.
	for began := k.now(); k.now()-began < reportsInterval && ctx.Err() == nil; {
		holes := catchup.Ranges(k.reports.Want(blocks)).Without(k.absent).Without(early)
		if len(holes) == 0 {
			return true
		}
		hole := holes[len(holes)-1]
		asked := hole
		if k.config.RetainBytes > 0 {
			asked.From = hole.To - min(hole.To-hole.From, stepBlocks)
		}
		stored, err := k.ask(ctx, asked)
		if k.noteAsked(hole, stored || ctx.Err() != nil); stored || ctx.Err() != nil {
			k.heard = k.now()
			continue
		}
		if hole.To != blocks.To {
			k.absent = k.absent.With(hole)
		} else if early = early.With(hole); k.now()-k.heard < holePatience {
			continue
		}
		k.heard = k.now()
		k.config.Logger.Warn("no upstream node gives some reports; asking again within a minute", "first_block", asked.From, "last_block", asked.To-1, "error", err)
	}
	return false
}

func (k *reportKeeper) ask(ctx context.Context, blocks archive.Range) (stored bool, err error) {
	last := blocks.To - 1
	if k.reports.Lacks(blocks.To, blocks.To) != nil { // otherwise the stored block at blocks.To proves them
		last += catchup.ProvingBlocks
	}
	return k.upstream.Reports(ctx, blocks.From, last, func(source io.Reader, strict bool) (bool, error) { return k.reports.Import(source, blocks, strict) })
}

// recheckReports makes holes of the reports in damage that the scrubber found before this start.
func (f *follower) recheckReports() error {
	if f.reports == nil {
		return nil
	}
	for _, damage := range f.scrubber.Damage() {
		f.reports.Damaged(damage.From, damage.To)
	}
	return f.reports.Recheck()
}

// scrubbed is told of each damaged stretch. The scrubber sees to the feed.
func (f *follower) scrubbed(damage *wal.DamageError, _ bool) {
	if f.reports != nil {
		f.reports.Damaged(damage.At, damage.Resume)
	}
}
