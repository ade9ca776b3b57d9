package bucket

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"tidewater/internal/store/archive"
	"tidewater/internal/store/catchup"
	"tidewater/protocol"
)

// mendPatience bounds one fetch, and is how long a gap rests when no node gave any of it.
const mendPatience = time.Minute

// Upstream is the other nodes, as a client sees them. So it has what they keep in their buckets too.
type Upstream interface {
	Offers(ctx context.Context) catchup.Offers
	// Follow gives take verified pages from a position on, each of one block, until it fails.
	Follow(ctx context.Context, from uint64, take func(*protocol.Proven) error) error
	// Reports gives take one node's copy of the blocks in [from, to] after another, until it stores something.
	Reports(ctx context.Context, from, to uint64, take func(source io.Reader, strict bool) (stored bool, err error)) (stored bool, err error)
}

// gaps returns what neither the place nor the disk is known to have, and the node is not fetching for its disk.
// The place ought to have owed. Wanted adds the older gaps, which earlier disks left, and what needs a spare copy.
func (b *Bucket) gaps() (owed, wanted cover) {
	if !b.surveyed() {
		return cover{}, cover{}
	}
	holes := b.holes() // First, since a hole may be filled meanwhile.
	held := b.held()
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.AsksOnlyDisks {
		holes = holes.without(b.forgone)
	}
	for _, by := range axes {
		given, due := b.entrusted[by.name], b.entrusted[by.name+dueSuffix].Hull()
		all, there := given.With(due), given.Without(*by.in(&b.doubted))
		whole := all.Hull()
		if first := b.firstBlock.Load(); by.name == byBlock.name && first > 0 {
			whole.From = min(whole.From, first)
		}
		*by.in(&owed), *by.in(&wanted) = all.Without(there), all.With(whole).Without(there.Without(*by.in(&b.unread)))
	}
	return owed.without(holes).without(held), wanted.without(holes).without(held)
}

// Mend puts into the place one volume of its oldest gap, which it fetches from other nodes.
// It reports whether there may be more to do. Only one goroutine may call it.
func (b *Bucket) Mend(ctx context.Context, upstream Upstream) (more bool, err error) {
	b.pledge()
	owed, wanted := b.gaps()
	for _, by := range axes {
		gaps := *by.in(new(wanted.without(b.unoffered)))
		if len(gaps) == 0 {
			continue
		}
		gap := gaps[0]
		listed, err := b.index.holding(ctx, by, gap.From)
		listed, unjudged := b.credible(ctx, listed)
		if err = cmp.Or(err, unjudged); err == nil && len(listed) == 0 {
			listed, err = b.mendGap(ctx, upstream, by, &gap)
		}
		if refused, ok := errors.AsType[refusal](err); ok && ctx.Err() == nil {
			*by.in(&b.unoffered), b.unofferedAt = by.in(&b.unoffered).With(gap), time.Now()
			if len(by.in(&owed).Within(catchup.Ranges{gap})) > 0 {
				b.Logger.Error("the bucket lacks history that no node offers", "of", by.name, "first", gap.From, "last", gap.To-1, "error", refused.error)
			}
		} else if err != nil {
			return false, err
		}
		for _, v := range listed {
			b.found(v)
		}
		b.recall(listed)
		more = true
	}
	if time.Since(b.unofferedAt) >= mendPatience {
		b.unoffered = cover{}
	}
	return more, nil
}

// credible returns the usable volumes among some. It first reads those that would end a doubt, since
// a restart forgets which of them caused it. It leaves out any that it cannot read, and says why.
func (b *Bucket) credible(ctx context.Context, listed []volume) (kept []volume, unjudged error) {
	b.mu.Lock()
	doubted := b.doubted
	b.mu.Unlock()
	for _, v := range b.index.usable(listed) {
		if doubted.touches(v) {
			if err := b.judge(ctx, v); err != nil {
				unjudged = err
				continue
			}
		}
		kept = append(kept, v)
	}
	return b.index.usable(kept), unjudged
}

// mendGap cuts a gap short where a name claims the rest, and uploads a part of it. It returns a refusal if no node gives any.
func (b *Bucket) mendGap(ctx context.Context, upstream Upstream, by axis, gap *archive.Range) ([]volume, error) {
	_, p, err := b.index.seek(ctx, func(v volume) bool { return by.end(v) > gap.From })
	if err != nil {
		return nil, err
	}
	if rest := (catchup.Ranges{*gap}).Without(by.claimed(b.index.usable(p.volumes))); len(rest) > 0 {
		gap.To = rest[0].To
	}
	parcel, fetch := &catchup.Parcel{Genesis: b.Genesis, Memory: b.Memory, Room: min(int(b.volumeBytes()), catchup.MaxParcelBytes)}, fetchPositions
	if by.name == byBlock.name {
		fetch = fetchBlocks
	}
	if err := fetch(ctx, upstream, *gap, parcel); parcel.Last == nil {
		return nil, refusal{cmp.Or(err, errors.New("the nodes that answered have none of it"))}
	}
	b.uploading.Lock()
	v, err := b.put(ctx, b.volumeOf(parcel.Last, parcel.Positions, parcel.Blocks), parcel.WriteVolume)
	b.uploading.Unlock()
	if err == nil {
		err = b.readBack(ctx, v)
	}
	if err != nil {
		return nil, err
	}
	b.Logger.Info("mended a gap in the bucket", "name", b.index.nameOf(v))
	return []volume{v}, nil
}

// fetchPositions takes the first piece of a gap of which a node gives anything.
func fetchPositions(ctx context.Context, upstream Upstream, gap archive.Range, parcel *catchup.Parcel) (err error) {
	offers := upstream.Offers(ctx)
	for _, piece := range offers.Split(gap) {
		if err = fetchPiece(ctx, upstream, piece, offers.Patience(piece, mendPatience), parcel); parcel.Last != nil {
			break
		}
	}
	return err
}

// fetchPiece tries ever later halves, since a node may not have said up to where it has pruned.
func fetchPiece(ctx context.Context, upstream Upstream, gap archive.Range, patience time.Duration, parcel *catchup.Parcel) error {
	follow := func(from uint64, into *catchup.Parcel) error {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		return upstream.Follow(ctx, from, func(page *protocol.Proven) error { return into.AddPage(page, gap.To) })
	}
	err := follow(gap.From, parcel)
	if parcel.Last != nil {
		return err
	}
	var newest catchup.Parcel
	if err := follow(gap.To-1, &newest); newest.Last == nil {
		return err
	}
	for parcel.Last == nil && gap.From < gap.To-1 {
		gap.From += (gap.To - gap.From) / 2
		err = follow(gap.From, parcel)
	}
	return err
}

func fetchBlocks(ctx context.Context, upstream Upstream, gap archive.Range, parcel *catchup.Parcel) error {
	_, err := upstream.Reports(ctx, gap.From, gap.To-1+catchup.ProvingBlocks, func(source io.Reader, strict bool) (bool, error) {
		err := parcel.AddCopy(source, gap, strict)
		return parcel.Last != nil, err
	})
	return err
}
