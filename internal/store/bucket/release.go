package bucket

import (
	"context"
	"errors"
	"slices"
	"time"

	"tidewater/internal/store/disk"
	"tidewater/internal/store/wal"
)

// justRead is for how long a volume that was read back whole needs only to be listed, before retention deletes a part of it.
const justRead = 5 * time.Second

var errUnlisted = errors.New("it is no longer listed")

// confirmation is a volume that the node has read back, and of which the disk still has a part.
type confirmation struct {
	volume
	readAt time.Time // Once the confirmation is shared, only release uses it.
}

// release reports whether the place has, now, all that was confirmed and lies below a
// floor. What it has not is unconfirmed again, so retention does not ask twice of a place that fails.
func (b *Bucket) release(ctx context.Context, floor wal.Floor) bool {
	if err := b.saveEntrusted(); err != nil && !disk.IsFull(err) { // A full disk has no room until something is pruned.
		return false
	}
	for _, c := range b.standing() {
		if c.height == 0 || empty(below(c.positions, floor.Position)) && empty(below(c.blocks, floor.Height)) {
			continue
		}
		if err := b.reconfirm(ctx, c); err != nil {
			b.withdraw(cover{}.with(c.volume))
			b.failed(ctx, "confirm", err)
			return false
		}
	}
	position, height := b.Keep() // The patrol may have withdrawn one meanwhile.
	return floor.Position <= position && floor.Height <= max(height, b.Log.Hollowed().Height)
}

func (b *Bucket) reconfirm(ctx context.Context, c *confirmation) error {
	if listed, err := b.index.lists(ctx, c.volume); err != nil {
		return err
	} else if !listed {
		b.foundFalse(c.volume, errUnlisted)
		return errUnlisted
	} else if time.Since(c.readAt) < justRead {
		return nil
	}
	err := b.readBack(ctx, c.volume)
	c.readAt = time.Now()
	return err
}

// standing forgets the confirmations of what the disk no longer has, and returns the others.
func (b *Bucket) standing() []*confirmation {
	held := b.held()
	b.mu.Lock()
	defer b.mu.Unlock()
	b.unconfirm(func(c *confirmation) bool { return !held.touches(c.volume) })
	return slices.Clone(b.confirmations)
}

// unconfirm drops some confirmations. The caller holds mu.
func (b *Bucket) unconfirm(drop func(*confirmation) bool) {
	if !slices.ContainsFunc(b.confirmations, drop) {
		return
	}
	b.confirmations, b.confirmed = slices.DeleteFunc(b.confirmations, drop), cover{}
	for _, c := range b.confirmations {
		b.confirmed = b.confirmed.with(c.volume)
	}
}

// withdraw takes back the confirmation of each volume that has a part of a cover.
func (b *Bucket) withdraw(doubted cover) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.unconfirm(func(c *confirmation) bool { return doubted.touches(c.volume) })
}

// doubt is told of what the place may have lost. Upload then sees to what the disk has of it, and Mend to the rest.
func (b *Bucket) doubt(doubted cover) {
	b.withdraw(doubted)
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, by := range axes {
		*by.in(&b.listed) = by.in(&b.listed).Without(*by.in(&doubted))
		for _, r := range *by.in(&doubted) {
			*by.in(&b.doubted) = by.in(&b.doubted).With(r)
		}
	}
}

// found is told of a volume that is listed, and not known to be unusable.
func (b *Bucket) found(v volume) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.listed, b.doubted, b.unread = b.listed.with(v), b.doubted.without(cover{}.with(v)), b.unread.without(cover{}.with(v))
}
