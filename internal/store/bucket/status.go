package bucket

import (
	"context"
	"errors"
	"time"

	"tidewater/internal/store/archive"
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
}

// Status never waits for the place.
func (b *Bucket) Status() Status {
	overdue := max(b.unconfirmedExcess(), 0)
	b.mu.Lock()
	defer b.mu.Unlock()
	return Status{Lag: time.Since(b.caughtUpAt), OverdueBytes: overdue, SentBytes: b.sent.Load(), ReceivedBytes: b.chunks.received.Load(),
		Failures: b.failures.Load(), Falsehoods: b.falsehoods.Load()}
}

func (b *Bucket) failed(ctx context.Context, job string, err error) {
	if !errors.Is(ctx.Err(), context.Canceled) {
		b.failures.Add(1)
		b.complaints.Do(func() { b.Logger.Warn("the bucket failed", "job", job, "error", err) })
	}
}

func (b *Bucket) foundLost(by axis, r archive.Range) {
	b.falsehoods.Add(1)
	b.complaints.Do(func() {
		b.Logger.Error("the bucket has lost history that this disk has pruned", "of", by.name, "first", r.From, "last", r.To-1)
	})
}

func (b *Bucket) foundFalse(v volume, err error) {
	b.falsehoods.Add(1)
	b.chunks.forget(b.index.nameOf(v))
	b.complaints.Do(func() {
		b.Logger.Error("a volume in the bucket is damaged or false", "name", b.index.nameOf(v), "error", err)
	})
}
