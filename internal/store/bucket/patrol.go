package bucket

import (
	"context"
	"errors"
	"time"

	"tidewater/internal/store/catchup"
	"tidewater/internal/store/history"
	"tidewater/internal/store/scrub"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

const (
	// unreadableTries is after how many failures in a row a volume that is still listed counts as lost.
	unreadableTries = 3
	// scrubSaveInterval bounds the progress that a restart loses.
	scrubSaveInterval = time.Minute
)

// patrol is one pass over the names.
type patrol struct {
	after    string // Empty before the first page.
	expected cover  // What the place had when the pass began, and no name has claimed since.
	bytes    int64
}

// Patrol looks through the next page of names, and after the last knows what the place has lost.
// It then starts again. Only one goroutine may call it.
func (b *Bucket) Patrol(ctx context.Context) error {
	pass := &b.patrol
	if b.pledge(); pass.after == "" {
		b.mu.Lock()
		*pass = patrol{after: b.index.prefix, expected: b.listed}
		for _, by := range axes {
			for _, r := range b.entrusted[by.name].Without(*by.in(&b.doubted)) {
				*by.in(&pass.expected) = by.in(&pass.expected).With(r)
			}
		}
		b.mu.Unlock()
	}
	p, err := b.index.list(ctx, pass.after)
	if err != nil {
		return err
	}
	sound := b.index.sound(p.volumes)
	for _, v := range sound {
		pass.expected, pass.bytes = pass.expected.without(cover{}.with(v)), pass.bytes+v.bytes
	}
	b.recall(sound)
	if pass.after = p.end; p.last {
		pass.after = ""
		b.stored.Store(pass.bytes)
		b.foundLost(pass.expected)
	}
	return nil
}

// recall records what some listed volumes have of the node's past. An earlier disk or another node may have written them.
func (b *Bucket) recall(volumes []volume) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, by := range axes {
		b.entrust(by, by.claimed(volumes).Within(catchup.Ranges{{To: b.entrusted[by.name+dueSuffix].Hull().To}})...)
	}
}

// scrubbing is one pass over the bytes.
type scrubbing struct {
	after    string // The last name that is done with, or empty after a start.
	failures int
	savedAt  time.Time
}

// Scrub reads the next volume whole, so that rot is found while another copy is left. It returns
// the volume's size, and starts again after the last. Only one goroutine may call it.
func (b *Bucket) Scrub(ctx context.Context) (bytes int64, err error) {
	pass := &b.scrubbing
	if pass.after == "" {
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
	switch err = b.verify(ctx, v); {
	case ctx.Err() != nil:
		return 0, ctx.Err()
	case err == nil:
		b.index.spoilt.Remove(b.index.nameOf(v))
	case !b.index.isSpoilt(v):
		if pass.failures++; pass.failures < unreadableTries {
			return 0, err
		}
		b.foundFalse(v, err)
	}
	if pass.after, pass.failures = b.index.nameOf(v), 0; time.Since(pass.savedAt) >= scrubSaveInterval {
		pass.savedAt = time.Now()
		b.mu.Lock()
		defer b.mu.Unlock()
		b.record(scrubbedList, catchup.Ranges{{To: v.height}})
	}
	return v.bytes, nil
}

// scrubInTime is Scrub at the pace of the disk's.
func (b *Bucket) scrubInTime(ctx context.Context) (more bool, err error) {
	began := time.Now()
	bytes, err := b.Scrub(ctx)
	wait.Sleep(ctx, time.Duration(float64(bytes)/float64(scrub.RateFor(b.stored.Load()))*float64(time.Second))-time.Since(began))
	return bytes >= largeChunk, err
}

// verify checks this node's volume by its seal, and another's by its certificates.
func (b *Bucket) verify(ctx context.Context, v volume) error {
	if v.writer == b.secret.writer() {
		return b.readBack(ctx, v)
	}
	b.chunks.forget(b.index.nameOf(v))
	return b.try(ctx, []volume{v}, largeChunk, func(v volume, opened *catchup.Volume) error {
		_, err := walkBlocks(opened, v.blocks, func(history.Block) error { return nil })
		return errors.Join(err, readPages(v, opened, v.positions, func(*protocol.Proven) error { return nil }))
	})
}
