package bucket

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"tidewater/internal/ahead"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/catchup"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

const (
	// shareBytes is about how much of a volume one core verifies at a time.
	shareBytes = 4 << 20
	// crowdedRest is how long a refill rests while traders need the processors, for the time that it worked.
	crowdedRest = 7
)

// Refill stores what the place has of the node's holes, newest first. Peers are asked for them meanwhile, as if there were no bucket.
func (b *Bucket) Refill(ctx context.Context, crowded func() bool) error {
	defer b.setUnfilled(b.holes())
	began := time.Now()
	rest := func() {
		if crowded() {
			wait.Sleep(ctx, crowdedRest*min(time.Since(began), time.Second))
		}
		began = time.Now()
	}
	err := b.fillHoles(ctx, byPosition, b.feed.Missing, func(hole archive.Range, v volume, opened *catchup.Volume) error {
		return readPages(v, opened, hole, func(page *protocol.Proven) error {
			rest()
			return b.feed.ImportVerified(page)
		})
	})
	if b.reports == nil {
		return err
	}
	return cmp.Or(err, b.fillHoles(ctx, byBlock, b.missingBlocks, func(hole archive.Range, v volume, opened *catchup.Volume) error {
		rest()
		err := b.reports.Fill(opened)
		if last := min(hole.To, v.blocks.To) - 1; err == nil && slices.ContainsFunc(b.reports.Missing(), func(r archive.Range) bool { return has(r, last) }) {
			err = errShort
		} else if err == nil {
			return nil
		}
		return cmp.Or(checkBlocks(v, opened), refuse(err)) // The node's own disk may have failed.
	}))
}

func (b *Bucket) setUnfilled(holes cover) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.unfilled = holes
}

// Refilling reports whether the place may yet fill some holes in the feed, and in the reports. One that fails counts as having none of them.
func (b *Bucket) Refilling() (positions, blocks bool) {
	if b == nil {
		return false, false
	}
	holes := b.holes()
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(holes.positions.Without(b.unfilled.positions)) > 0, len(holes.blocks.Without(b.unfilled.blocks)) > 0
}

// missingBlocks leaves out those before a follower's start.
func (b *Bucket) missingBlocks() []archive.Range {
	return catchup.Ranges(b.reports.Missing()).Without(catchup.Ranges{{To: b.firstBlock.Load()}})
}

// StartAt says that the node wants no reports before a block.
func (b *Bucket) StartAt(height uint64) {
	if b != nil {
		b.firstBlock.Store(height)
	}
}

// fillHoles goes down the holes once, a volume at a time. It looks at them anew each time, since retention may have enough.
func (b *Bucket) fillHoles(ctx context.Context, by axis, missing func() []archive.Range, fill func(archive.Range, volume, *catchup.Volume) error) (failure error) {
	for end := ^uint64(0); ctx.Err() == nil; {
		holes := slices.DeleteFunc(missing(), func(hole archive.Range) bool { return hole.From >= end })
		if len(holes) == 0 {
			break
		}
		hole := below(holes[len(holes)-1], end)
		before, _, err := b.index.seek(ctx, func(v volume) bool { return by.end(v) >= hole.To })
		if err != nil {
			return err
		}
		err = b.tryHolding(ctx, by, hole.To-1, largeChunk, func(v volume, opened *catchup.Volume) error { return fill(hole, v, opened) })
		if err == nil {
			b.setUnfilled(cover{})
		} else if !errors.Is(err, errAbsent) {
			failure = cmp.Or(failure, err)
		}
		if end = hole.From; len(before) > 0 {
			end = max(end, by.end(before[len(before)-1]))
		}
	}
	return failure
}

// Follow gives take the pages of one volume, from a position on, each under the certificate that it was stored with.
func (b *Bucket) Follow(ctx context.Context, from uint64, take func(*protocol.Proven) error) error {
	return b.tryHolding(ctx, byPosition, from, largeChunk, func(v volume, opened *catchup.Volume) error {
		return readPages(v, opened, archive.Range{From: from, To: v.positions.To}, func(page *protocol.Proven) error {
			from = page.End()
			return take(page)
		})
	})
}

// readPages verifies what a volume has of r on several cores, and gives it to take in order.
func readPages(v volume, opened *catchup.Volume, r archive.Range, take func(*protocol.Proven) error) error {
	r = archive.Range{From: max(r.From, v.positions.From), To: min(r.To, v.positions.To)}
	stride := min(1+(v.positions.To-v.positions.From)/uint64(1+v.bytes/shareBytes), uint64(protocol.MaxProvenEntries))
	shares := func(yield func(archive.Range) bool) {
		for from := r.From; from < r.To && yield(archive.Range{From: from, To: min(from+stride, r.To)}); {
			from += stride
		}
	}
	read := func(share archive.Range) (pages result[[]*protocol.Proven]) {
		for !empty(share) {
			page, err := opened.ReadAsStored(share, archive.FeedBytes)
			if pages.err = err; err != nil {
				break
			}
			pages.value, share.From = append(pages.value, page), page.End()
		}
		return pages
	}
	for pages := range ahead.Map(shares, read) {
		for _, page := range pages.value {
			if err := take(page); err != nil {
				return refuse(err)
			}
		}
		if pages.err != nil {
			return pages.err
		}
	}
	return nil
}
