package bucket

import (
	"context"
	"errors"
	"math"

	"tidewater/internal/store/archive"
	"tidewater/internal/store/catchup"
	"tidewater/internal/store/history"
	"tidewater/protocol"
)

// These are all that a reader is told. The log has the rest.
var (
	errAbsent     = protocol.Errorf(protocol.CodePruned, "that part of the history was pruned here, and was not found in this node's bucket")
	errUnreadable = protocol.Errorf(protocol.CodeNotHeld, "that part of the history was pruned here, and this node cannot read it from its bucket now")
	errLost       = protocol.Errorf(protocol.CodeNotHeld, "that part of the history was pruned here, and this node's bucket has lost it")
	errShort      = errors.New("it lacks what its name claims")
)

// refusal is an error of whoever takes what a volume gives. It says nothing of the volume.
type refusal struct{ error }

func refuse(err error) error {
	if err != nil {
		return refusal{err}
	}
	return nil
}

// try gives one volume after another to read, until one serves. Read returns CodePruned to pass on one that is sound.
func (b *Bucket) try(ctx context.Context, volumes []volume, chunk int64, read func(volume, *catchup.Volume) error) error {
	var outcome error = errAbsent
	for _, v := range volumes {
		from := &source{ctx: ctx, chunks: b.chunks, name: b.index.nameOf(v), size: v.bytes - sealBytes, chunk: chunk}
		opened, err := catchup.OpenVolume(from, from.size, b.Genesis)
		if err == nil {
			err = read(v, opened)
		}
		refused, isRefusal := errors.AsType[refusal](err)
		switch {
		case err == nil || isRefusal:
			return refused.error
		case from.failure != nil:
			outcome = b.unreadable(ctx, from.failure)
		case errors.Is(err, protocol.ErrUnknownCommittee):
			outcome = b.unreadable(ctx, err)
		case protocol.CodeOf(err) != protocol.CodePruned:
			outcome = b.blame(ctx, v, err)
		}
	}
	return outcome
}

// blame finds a volume false, unless its writer has replaced it since it was listed.
func (b *Bucket) blame(ctx context.Context, v volume, fault error) error {
	if listed, err := b.index.lists(ctx, v); err != nil {
		return b.unreadable(ctx, err)
	} else if listed {
		b.foundFalse(v, fault)
	} else {
		b.changed(v)
	}
	return errUnreadable
}

func (b *Bucket) unreadable(ctx context.Context, err error) error {
	b.failed(ctx, "read", err)
	return errUnreadable
}

// tryHolding is try for the volumes that claim a position or a block.
func (b *Bucket) tryHolding(ctx context.Context, by axis, n uint64, chunk int64, read func(volume, *catchup.Volume) error) error {
	volumes, err := b.index.holding(ctx, by, n)
	if err != nil {
		return b.unreadable(ctx, err)
	}
	return b.try(ctx, volumes, chunk, read)
}

// serve is tryHolding for a client.
func (b *Bucket) serve(ctx context.Context, by axis, n uint64, chunk int64, read func(volume, *catchup.Volume) error) error {
	owed := func() catchup.Ranges { return b.owed(by, archive.Range{From: n, To: n + 1}) }
	return b.explain(ctx, b.tryHolding(ctx, by, n, chunk, read), by, owed)
}

// Read is the archive's Read with bodies, or its ReadAsStored. Like every read here it returns only what it has verified. It fails
// with CodePruned if the place never had that part, and with CodeNotHeld if it fails, lies or has lost it.
func (b *Bucket) Read(ctx context.Context, r archive.Range, maxBytes int, asStored bool) (page *protocol.Proven, err error) {
	chunk := int64(largeChunk)
	if r.To == r.From+1 {
		chunk = smallChunk
	}
	err = b.serve(ctx, byPosition, r.From, chunk, func(v volume, opened *catchup.Volume) (err error) {
		if asStored {
			page, err = opened.ReadAsStored(below(r, v.positions.To), maxBytes)
		} else {
			page, err = opened.Read(below(r, v.positions.To), maxBytes, true)
		}
		if err != nil {
			return err
		}
		return b.anchor(ctx, page)
	})
	if err != nil {
		return nil, err
	}
	return page, nil
}

// Walk visits a first part of the blocks in [from, to], with no gap: at least one, unless it fails.
func (b *Bucket) Walk(ctx context.Context, from, to uint64, visit func(history.Block) error) error {
	return b.serve(ctx, byBlock, from, largeChunk, func(v volume, opened *catchup.Volume) (err error) {
		from, err = walkBlocks(opened, archive.Range{From: from, To: min(to, v.blocks.To-1) + 1}, visit)
		return err
	})
}

// BlockAfter returns the first block above a height with which a volume begins. It is the highest number if none can be found.
func (b *Bucket) BlockAfter(ctx context.Context, height uint64) uint64 {
	next := uint64(math.MaxUint64)
	_, p, err := b.index.seek(ctx, func(v volume) bool { return v.height > height })
	if err == nil {
		err = b.index.readOn(ctx, p, func(volumes []volume) bool {
			near := true
			for _, v := range volumes {
				if v.blocks.From > height && !empty(v.blocks) {
					next = min(next, v.blocks.From)
				}
				near = v.height-min(v.height, byBlock.reach) < next
			}
			return near
		})
	}
	if err != nil {
		b.failed(ctx, "read", err)
	}
	return next
}

// walkBlocks visits all of some blocks, or fails. It returns the first that it has not visited.
func walkBlocks(opened *catchup.Volume, blocks archive.Range, visit func(history.Block) error) (uint64, error) {
	if empty(blocks) {
		return blocks.From, nil
	}
	err := opened.Walk(blocks.From, blocks.To-1, func(block history.Block) error {
		if block.Block.Height != blocks.From {
			return errShort
		}
		blocks.From++
		return refuse(visit(block))
	})
	if err == nil && !empty(blocks) {
		err = errShort
	}
	return blocks.From, err
}

// checkBlocks fails unless a volume has the blocks that its name claims.
func checkBlocks(v volume, opened *catchup.Volume) error {
	_, err := walkBlocks(opened, v.blocks, func(history.Block) error { return nil })
	return err
}
