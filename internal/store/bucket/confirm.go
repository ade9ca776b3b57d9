package bucket

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"tidewater/internal/ahead"
)

const (
	// spareFiles is how many files' worth is confirmed before retention asks for it. It deletes whole files.
	spareFiles = 2
	// reliefFiles is the most that a start on a full disk waits for.
	reliefFiles = 16
)

// Keep is the archive's Options.Keep: the first position and block that the node holds or is fetching, and has not confirmed.
func (b *Bucket) Keep() (position, height uint64) {
	if b == nil {
		return math.MaxUint64, math.MaxUint64
	} else if b.feed == nil || !b.surveyed() {
		return 0, 0
	}
	holes := b.holes() // First, since a hole may be filled meanwhile.
	positions, blocks := b.unconfirmed()
	if b.reports == nil {
		blocks.From = math.MaxUint64
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, hole := range holes.positions.Without(b.forgone.positions).Without(b.confirmed.positions) {
		positions.From = min(positions.From, hole.From)
	}
	for _, hole := range holes.blocks.Without(b.forgone.blocks).Without(b.confirmed.blocks) {
		blocks.From = min(blocks.From, hole.From)
	}
	return positions.From, blocks.From
}

func (b *Bucket) holes() (holes cover) {
	if holes.positions = b.feed.Missing(); b.reports != nil {
		holes.blocks = b.missingBlocks()
	}
	return holes
}

// Forgo lets retention pass the node's holes, unless it still hopes to fill some.
func (b *Bucket) Forgo(fetching func() bool) {
	if holes := b.holes(); !fetching() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.forgone = holes
	}
}

func (b *Bucket) unconfirmed() (positions, blocks run) {
	b.mu.Lock()
	confirmed := b.confirmed
	b.mu.Unlock()
	return b.uncovered(confirmed)
}

// unconfirmedExcess returns about how far the disk would be beyond the retained size, if all that is confirmed were deleted.
func (b *Bucket) unconfirmedExcess() int64 {
	if b.feed.RetainBytes() == 0 {
		return math.MinInt64
	}
	excess := b.Log.Size() - b.feed.RetainBytes()
	positions, blocks := b.uncovered(cover{})
	for _, c := range b.standing() {
		if empty(below(c.positions, positions.From)) && empty(below(c.blocks, blocks.From)) { // Retention has deleted none of it.
			excess -= c.bytes
		}
	}
	return excess
}

// Confirm makes sure of one more volume if retention will soon want it gone, and reports whether it did.
// Only one goroutine may call it.
func (b *Bucket) Confirm(ctx context.Context) (more bool, err error) {
	defer func() { _ = b.saveEntrusted() }() // It has said why, and release tries again.
	return b.confirm(ctx, false)
}

func (b *Bucket) confirm(ctx context.Context, hurry bool) (more bool, err error) {
	if b.unconfirmedExcess() < -spareFiles*b.Log.FileBytes() || !b.surveyed() {
		return false, nil
	}
	v, err := b.secureOldest(ctx, hurry)
	if errors.Is(err, errNotFull) {
		return false, nil
	} else if err != nil && !errors.Is(err, errUnproven) {
		return false, err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.confirmed, b.confirmations = b.confirmed.with(v), append(b.confirmations, &confirmation{v, time.Now()})
	if err == nil {
		for _, by := range axes {
			b.entrust(by, by.of(v))
		}
	}
	return true, nil
}

// secureOldest returns a volume of this node's that has the oldest of what is unconfirmed, and that has just been read back whole.
func (b *Bucket) secureOldest(ctx context.Context, hurry bool) (volume, error) {
	positions, blocks := b.unconfirmed()
	b.uploading.Lock() // It may be on its way.
	found, err := b.startingWith(ctx, positions, blocks)
	b.uploading.Unlock()
	if err != nil {
		return volume{}, err
	}
	slices.SortFunc(found, func(x, y volume) int { return cmp.Compare(x.height, y.height) })
	for _, v := range slices.Compact(found) {
		// Skip a volume that leaves out something older, or every volume would be
		// read back before any could be pruned.
		inTurn := empty(below(positions.Range, v.positions.From)) && empty(below(blocks.Range, v.blocks.From))
		if b.writers.owns(v) && inTurn && b.readBack(ctx, v) == nil {
			return v, nil
		}
	}
	b.uploading.Lock()
	v, err := b.upload(ctx, positions, blocks, hurry)
	b.uploading.Unlock()
	if err != nil {
		return v, err
	}
	return v, b.readBack(ctx, v)
}

func (b *Bucket) readBack(ctx context.Context, v volume) error {
	name, size := b.index.nameOf(v), v.bytes-sealBytes
	parts := func(yield func(chunk) bool) {
		for at := int64(0); at < size && yield(chunk{name, at, min(largeChunk, size-at)}); {
			at += largeChunk
		}
	}
	sealer := b.secret.sealer(name)
	for part := range ahead.Map(parts, func(c chunk) result[[]byte] { return resultOf(b.chunks.fetch(ctx, c)) }) {
		if part.err != nil {
			return part.err
		}
		sealer.Write(part.value)
	}
	return b.checkSeal(ctx, v, sealer.Sum(nil))
}

// relieve confirms what retention is waiting for, if the disk has no room for the node to run meanwhile.
func (b *Bucket) relieve(ctx context.Context) error {
	if free, err := b.Log.Free(); err != nil || free > spareFiles*b.Log.FileBytes() || b.unconfirmedExcess() <= 0 {
		return err
	}
	b.Logger.Warn("the disk is nearly full, so the start waits until the bucket has its oldest history")
	if b.reports != nil {
		if err := b.reports.SurveyAll(); err != nil {
			return err
		}
	}
	for enough := b.unconfirmedExcess() - reliefFiles*b.Log.FileBytes(); b.unconfirmedExcess() > enough; {
		if more, err := b.confirm(ctx, true); !more {
			return err
		}
	}
	return nil
}
