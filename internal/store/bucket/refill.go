package bucket

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"

	"tidewater/internal/ahead"
	"tidewater/internal/spare"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/catchup"
	"tidewater/protocol"
)

// shareBytes is about how much of a volume one core verifies at a time.
const shareBytes = 4 << 20

// TurnsPerCore allows for the part of a refill's turn that waits for the place.
const TurnsPerCore = 2

// Refill stores what the place has of the node's holes, newest first. Peers are asked for them meanwhile, and each passes over what the other has brought.
func (b *Bucket) Refill(ctx context.Context, turns *spare.Turns) error {
	defer b.setUnfilled(b.holes())
	err := b.fillHoles(ctx, byPosition, b.feed.Missing, func(hole archive.Range, v volume, opened *catchup.Volume) error {
		fill := func(share archive.Range) error {
			return turns.Do(ctx, 0, func() error {
				for _, lacking := range b.feed.Holes(share) {
					if err := b.readPages(ctx, opened, lacking, b.feed.ImportVerified); err != nil {
						return err
					}
				}
				return nil
			})
		}
		for err := range ahead.Map(v.shares(hole), fill) {
			if err != nil {
				return err
			}
		}
		return nil
	})
	if b.reports == nil {
		return err
	}
	return cmp.Or(err, b.fillHoles(ctx, byBlock, b.missingBlocks, func(hole archive.Range, v volume, opened *catchup.Volume) error {
		err := b.reports.Fill(ctx, opened, turns)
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
		read := func(share archive.Range) (pages result[[]*protocol.Proven]) {
			pages.err = b.readPages(ctx, opened, share, func(page *protocol.Proven) error {
				pages.value = append(pages.value, page)
				return nil
			})
			return pages
		}
		for pages := range ahead.Map(v.shares(archive.Range{From: from, To: v.positions.To}), read) {
			for _, page := range pages.value {
				from = page.End()
				if err := take(page); err != nil {
					return refuse(err)
				}
			}
			if pages.err != nil {
				return pages.err
			}
		}
		return nil
	})
}

// shares cuts what a volume has of r into parts for one core each.
func (v volume) shares(r archive.Range) iter.Seq[archive.Range] {
	r = archive.Range{From: max(r.From, v.positions.From), To: min(r.To, v.positions.To)}
	stride := min(1+(v.positions.To-v.positions.From)/uint64(1+v.bytes/shareBytes), uint64(protocol.MaxProvenEntries))
	return func(yield func(archive.Range) bool) {
		for from := r.From; from < r.To && yield(archive.Range{From: from, To: min(from+stride, r.To)}); {
			from += stride
		}
	}
}

// readPages verifies some positions of a volume, and gives them to take in order.
func (b *Bucket) readPages(ctx context.Context, opened *catchup.Volume, r archive.Range, take func(*protocol.Proven) error) error {
	for !empty(r) {
		var pages []*protocol.Proven
		var failure error
		for bytes := 0; !empty(r) && bytes < shareBytes; {
			var page *protocol.Proven
			if page, failure = opened.ReadAsStored(r, archive.FeedBytes); failure != nil {
				break
			}
			pages, bytes, r.From = append(pages, page), bytes+len(page.Entries)*protocol.EntrySize+page.Bodies().Size(), page.End()
		}
		if err := b.anchor(ctx, pages...); err != nil {
			return err
		}
		for _, page := range pages {
			if err := take(page); err != nil {
				return refuse(err)
			}
		}
		if failure != nil {
			return failure
		}
	}
	return nil
}
