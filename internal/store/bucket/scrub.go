package bucket

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater/internal/store/catchup"
	"tidewater/internal/store/scrub"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

const (
	// unreadableTries is how often a volume must fail just after another was read whole, before a spare copy is made.
	unreadableTries = 3
	// scrubSaveInterval bounds the progress that a restart loses.
	scrubSaveInterval = time.Minute
)

// scrubbing is one pass over the bytes.
type scrubbing struct {
	after   string  // The last name that is done with, or empty after a start.
	retries []retry // At most maxSpoilt. The next pass comes to any others.
	working bool    // The place gave all of the last volume.
	savedAt time.Time
}

// retry is a volume that the place failed to give. That says nothing of its bytes.
type retry struct {
	volume
	failures int
}

// Scrub reads a volume whole, so that rot is found while another copy is left. It returns
// the volume's size, and starts again after the last. Only one goroutine may call it.
func (b *Bucket) Scrub(ctx context.Context) (bytes int64, err error) {
	pass := &b.scrubbing
	if pass.working && len(pass.retries) > 0 {
		pass.working = false
		return b.scrubAgain(ctx)
	} else if pass.after == "" {
		pass.after = b.index.nameAt(b.given()[scrubbedList].Hull().To)
	}
	p, err := b.index.list(ctx, pass.after)
	if err != nil {
		return 0, err
	} else if len(p.volumes) == 0 {
		if pass.after = p.end; p.last {
			pass.after = b.index.prefix
		}
		return 0, nil
	}
	v := p.volumes[0]
	err = b.judge(ctx, v)
	pass.working = err == nil
	if err != nil && len(pass.retries) < maxSpoilt && !slices.ContainsFunc(pass.retries, func(r retry) bool { return r.volume == v }) {
		pass.retries = append(pass.retries, retry{volume: v})
	}
	if pass.after = b.index.nameOf(v); time.Since(pass.savedAt) >= scrubSaveInterval {
		pass.savedAt = time.Now()
		b.mu.Lock()
		defer b.mu.Unlock()
		b.record(scrubbedList, catchup.Ranges{{To: v.height}})
	}
	return v.bytes, err
}

// scrubAgain takes the oldest retry. That stays one until the volume is read, unlisted or has a spare copy.
func (b *Bucket) scrubAgain(ctx context.Context) (bytes int64, err error) {
	pass := &b.scrubbing
	r := pass.retries[0]
	listed, err := b.index.lists(ctx, r.volume)
	if err != nil {
		return 0, err
	}
	if pass.retries = pass.retries[1:]; !listed {
		return 0, nil
	} else if err = b.judge(ctx, r.volume); err == nil {
		return r.bytes, nil
	}
	if r.failures++; r.failures == unreadableTries {
		b.foundUnreadable(r.volume, err)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if r.failures < unreadableTries || b.unread.touches(r.volume) {
		pass.retries = append(pass.retries, r)
	}
	return r.bytes, err
}

// judge finds a volume sound or false. It fails if the place does, and then has found neither.
func (b *Bucket) judge(ctx context.Context, v volume) error {
	if err := b.verify(ctx, v); err == nil {
		b.index.acquit(v)
	} else if !b.index.isSpoilt(v) {
		return fmt.Errorf("read %s: %w", b.index.nameOf(v), err)
	}
	return nil
}

// scrubInTime is Scrub at the pace of the disk's.
func (b *Bucket) scrubInTime(ctx context.Context) (more bool, err error) {
	began := time.Now()
	bytes, err := b.Scrub(ctx)
	wait.Sleep(ctx, time.Duration(float64(bytes)/float64(scrub.RateFor(b.stored.Load(), bytes, time.Since(began)))*float64(time.Second))-time.Since(began))
	return bytes >= largeChunk, err
}

// verify checks this node's volume by its seal, and another's by its certificates.
func (b *Bucket) verify(ctx context.Context, v volume) error {
	if b.writers.owns(v) {
		return b.readBack(ctx, v)
	}
	b.chunks.forget(b.index.nameOf(v))
	return b.try(ctx, []volume{v}, largeChunk, func(v volume, opened *catchup.Volume) error {
		return errors.Join(checkBlocks(v, opened), b.readPages(ctx, opened, v.positions, func(*protocol.Proven) error { return nil }))
	})
}
