package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"tidewater/internal/store/archive"
	"tidewater/internal/store/catchup"
	"tidewater/protocol"
	"tidewater/protocol/seam"
)

// upstreamPatience bounds the wait for one receipt from other nodes.
const upstreamPatience = 10 * time.Second

var errTaken = errors.New("it has its page")

// anchor fails unless verified pages in a row are in the true history, if retired keys could have forged them.
// It refuses them if no source shows the way to their seam, since that says nothing of their volume.
func (b *Bucket) anchor(ctx context.Context, pages ...*protocol.Proven) error {
	for _, doubt := range seam.Doubts(b.Genesis, pages) {
		for _, position := range doubt.Positions() {
			if err := b.step(ctx, &doubt, position); err != nil {
				return refuse(b.unreadable(ctx, fmt.Errorf("retired keys signed position %d, and it takes position %d to check them: %w", pages[0].Start(), position, err)))
			}
		}
		if err := doubt.Verify(nil); err != nil {
			return err
		}
	}
	return nil
}

// step narrows a doubt by the receipt of its next position. That may be on the disk, in the place, or only upstream.
func (b *Bucket) step(ctx context.Context, doubt *protocol.Prefix, position uint64) error {
	if known := b.waymarks.At(position); known != nil {
		return doubt.Step(known)
	}
	take := func(page *protocol.Proven, err error) error {
		if err != nil {
			return err
		}
		receipt, err := page.Receipt(0)
		if err == nil {
			err = doubt.Step(receipt)
		}
		if err == nil {
			b.waymarks.Keep(receipt)
		}
		return err
	}
	at := archive.Range{From: position, To: position + 1}
	if take(b.feed.Read(at, 0, false)) == nil {
		return nil
	}
	err := b.tryHolding(ctx, byPosition, position, smallChunk, func(_ volume, opened *catchup.Volume) error { return take(opened.Read(at, 0, false)) })
	if upstream := b.upstream.Load(); err != nil && upstream != nil && *upstream != nil {
		ctx, cancel := context.WithTimeout(ctx, upstreamPatience)
		defer cancel()
		err = (*upstream).Follow(ctx, position, func(page *protocol.Proven) error { return cmp.Or(take(page, nil), errTaken) })
	}
	if errors.Is(err, errTaken) {
		return nil
	}
	return err
}
