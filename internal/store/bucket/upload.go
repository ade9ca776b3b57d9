package bucket

import (
	"context"
	"crypto/hmac"
	"errors"
	"fmt"
	"io"
	"time"

	"tidewater/internal/store/catchup"
)

var errChanged = errors.New("it is not what this node uploaded")

// Upload takes one step towards the place listing all that the node holds, and reports whether there may be another.
// It believes the listing, since nothing is deleted on that ground.
func (b *Bucket) Upload(ctx context.Context) (more bool, err error) {
	if !b.surveyed() {
		return false, nil
	}
	b.uploading.Lock()
	defer b.uploading.Unlock()
	b.mu.Lock()
	listed := b.listed
	b.mu.Unlock()
	positions, blocks := b.uncovered(listed)
	found, err := b.startingWith(ctx, positions, blocks)
	if err == nil && len(found) == 0 {
		_, err = b.upload(ctx, positions, blocks, false)
	}
	if errors.Is(err, errNotFull) {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.caughtUpAt = time.Now()
		return false, nil
	} else if err != nil && !errors.Is(err, errUnproven) {
		return false, err
	}
	return true, nil
}

// startingWith returns the listed volumes that have the start of either run. The caller holds uploading.
func (b *Bucket) startingWith(ctx context.Context, positions, blocks run) (found []volume, err error) {
	if !empty(positions.Range) {
		found, err = b.index.holding(ctx, byPosition, positions.From)
	}
	if err == nil && !empty(blocks.Range) {
		var more []volume
		more, err = b.index.holding(ctx, byBlock, blocks.From)
		found = append(found, more...)
	}
	found, _ = b.credible(ctx, found) // The disk has what an unreadable one would give.
	for _, v := range found {
		b.found(v)
	}
	return found, err
}

// upload writes the next volume of two runs. The caller holds uploading.
func (b *Bucket) upload(ctx context.Context, positions, blocks run, hurry bool) (volume, error) {
	v, err := b.plan(positions, blocks, hurry)
	if errors.Is(err, errUnproven) {
		b.found(v)
	}
	if err != nil {
		return v, err
	}
	return b.put(ctx, v, func(w io.Writer, label []byte) error {
		return catchup.WriteVolume(w, label, b.feed, v.positions, b.reports, v.blocks)
	})
}

// put stores a volume under a name that no other upload may be writing to. The caller holds uploading.
func (b *Bucket) put(ctx context.Context, v volume, write func(w io.Writer, label []byte) error) (volume, error) {
	stored, err := b.send(ctx, v, write)
	if err != nil {
		return stored, err
	}
	b.index.acquit(stored)
	b.found(stored)
	// A false volume of an earlier writer would raise the alarm again after each start. Nothing depends on its replacement.
	for _, v.writer = range b.writers.all() {
		if !b.index.isSpoilt(v) {
			continue
		} else if _, err := b.send(ctx, v, write); err != nil {
			b.failed(ctx, "replace a false volume", err)
		} else {
			b.index.acquit(v)
		}
	}
	return stored, nil
}

// changed forgets what is cached of a volume.
func (b *Bucket) changed(v volume) {
	b.index.changed(v)
	b.chunks.forget(b.index.nameOf(v))
}

// send seals and stores a volume. It reads only the seal back, which shows at once a place that keeps nothing.
func (b *Bucket) send(ctx context.Context, v volume, write func(w io.Writer, label []byte) error) (volume, error) {
	name := b.index.nameOf(v)
	sealer := b.secret.sealer(name)
	origin, _ := b.dueFrom()
	err := b.Place.Put(ctx, name, func(w io.Writer) error {
		out := io.MultiWriter(w, (*counter)(&v.bytes))
		if err := write(io.MultiWriter(out, sealer), origin.text()); err != nil {
			return err
		}
		_, err := out.Write(sealer.Sum(nil))
		return err
	})
	b.sent.Add(uint64(v.bytes))
	b.changed(v)
	if err != nil {
		b.writers.failed()
	} else {
		if err := b.writers.succeeded(); err != nil {
			b.Logger.Warn("cannot record which volumes are this node's, so some may be uploaded twice", "error", err)
		}
		err = b.checkSeal(ctx, v, sealer.Sum(nil))
	}
	if err != nil {
		return v, fmt.Errorf("upload %s: %w", name, err)
	}
	b.Logger.Debug("uploaded a volume", "name", name, "bytes", v.bytes)
	return v, nil
}

func (b *Bucket) checkSeal(ctx context.Context, v volume, want []byte) error {
	seal, err := b.chunks.fetch(ctx, chunk{b.index.nameOf(v), v.bytes - sealBytes, sealBytes})
	if err == nil && !hmac.Equal(seal, want) {
		b.foundFalse(v, errChanged)
		return errChanged
	}
	return err
}

type counter int64

func (c *counter) Write(p []byte) (int, error) {
	*c += counter(len(p))
	return len(p), nil
}
