package bucket

import (
	"context"
	"errors"
	"slices"
	"time"

	"tidewater/internal/store/catchup"
)

// Status is what a bucket has done since the start, and what waits for it.
type Status struct {
	// Lag is the time since there was last no volume to upload.
	Lag time.Duration
	// OverdueBytes are beyond the retained size, and wait to be confirmed.
	OverdueBytes             int64
	SentBytes, ReceivedBytes uint64
	// Failures counts jobs and reads that failed. Falsehoods counts the times that a volume proved lost, damaged or false.
	Failures, Falsehoods uint64
	// These count what the place ought to have and lacks, and the disk lacks too.
	LackingPositions, LackingBlocks uint64
}

// Status never waits for the place.
func (b *Bucket) Status() Status {
	overdue := max(b.unconfirmedExcess(), 0)
	gaps, _ := b.gaps()
	b.mu.Lock()
	defer b.mu.Unlock()
	return Status{Lag: time.Since(b.caughtUpAt), OverdueBytes: overdue, SentBytes: b.sent.Load(), ReceivedBytes: b.chunks.received.Load(),
		Failures: b.failures.Load(), Falsehoods: b.falsehoods.Load(), LackingPositions: gaps.positions.Count(), LackingBlocks: gaps.blocks.Count()}
}

func (b *Bucket) failed(ctx context.Context, job string, err error) {
	if !errors.Is(ctx.Err(), context.Canceled) {
		b.failures.Add(1)
		b.complaints.Do(func() { b.Logger.Warn("the bucket failed", "job", job, "error", err) })
	}
}

func (b *Bucket) foundLost(lost cover) {
	for _, by := range axes {
		if r := by.in(&lost).Hull(); !empty(r) {
			b.falsehoods.Add(1)
			b.index.pages.Purge()
			b.Logger.Error("the bucket has lost history, which this node will put back if any copy is left", "of", by.name, "first", r.From, "last", r.To-1)
		}
	}
	b.doubt(lost)
}

func (b *Bucket) foundFalse(v volume, err error) {
	name := b.index.nameOf(v)
	b.chunks.forget(name)
	if known, _ := b.index.spoilt.ContainsOrAdd(name, struct{}{}); !known {
		b.falsehoods.Add(1)
		b.Logger.Error("a volume in the bucket is lost, damaged or false", "name", name, "error", err)
	}
	b.doubt(cover{}.with(v))
}

// foundUnreadable has Upload or Mend make a spare copy of a volume. It does not count as lost.
func (b *Bucket) foundUnreadable(v volume, err error) {
	if known, _ := b.index.unreadable.ContainsOrAdd(b.index.nameOf(v), struct{}{}); !known {
		b.Logger.Warn("the bucket gives other volumes but not this one, so this node will make a spare copy if it can; keep the volume", "error", err)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.listed, b.unread = b.listed.without(cover{}.with(v)), b.unread.with(v)
}

// Served returns the positions that the place or the disk is known to have.
func (b *Bucket) Served() catchup.Ranges { return b.served().positions }

// ServedBlocks is Served for reports.
func (b *Bucket) ServedBlocks() catchup.Ranges { return b.served().blocks }

func (b *Bucket) served() cover {
	held := b.held()
	b.mu.Lock()
	defer b.mu.Unlock()
	sure := cover{positions: b.entrusted[byPosition.name], blocks: b.entrusted[byBlock.name]}.without(b.doubted)
	return cover{positions: catchup.Union(slices.Concat(held.positions, sure.positions)), blocks: catchup.Union(slices.Concat(held.blocks, sure.blocks))}
}
