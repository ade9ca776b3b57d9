package bucket

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"tidewater/internal/store/archive"
	"tidewater/internal/store/catchup"
	"tidewater/protocol"
)

// lateFiles is how many files' worth of the feed after an ID's expiry is searched for it. One that was
// pending then is ordered however much later, but only behind what was pending too.
const lateFiles = 3

// Lookup returns the entry that has an ID, with its body. It never says that there is none.
func (b *Bucket) Lookup(ctx context.Context, id protocol.ID) (found *protocol.Proven, err error) {
	likely, possible, err := b.mayHave(ctx, id)
	if err != nil {
		return nil, b.unreadable(ctx, err)
	}
	distance := func(v volume) protocol.Stamp { return max(v.time-id.UnitExpiry(), id.UnitExpiry()-v.time) }
	slices.SortFunc(likely, func(x, y volume) int { return cmp.Compare(distance(x), distance(y)) })
	var searched, unread catchup.Ranges
	for _, v := range likely {
		if len(catchup.Ranges{v.positions}.Without(searched)) == 0 { // Another writer's volumes had these.
			continue
		}
		err := b.try(ctx, []volume{v}, smallChunk, func(_ volume, opened *catchup.Volume) (err error) {
			if found, err = opened.Lookup(id); err != nil {
				return err
			}
			return b.anchor(ctx, found)
		})
		switch {
		case err == nil:
			return found, nil
		case errors.Is(err, errAbsent) && !b.index.isSpoilt(v):
			searched = searched.With(v.positions)
		default:
			unread = unread.With(v.positions)
		}
	}
	if len(unread.Without(searched)) > 0 {
		return nil, errUnreadable
	}
	return nil, b.explain(ctx, errAbsent, byPosition, func() catchup.Ranges { return b.owed(byPosition, possible).Without(searched) })
}

// mayHave works out from the names which positions an ID may have, and returns volumes that have all that is listed of those.
func (b *Bucket) mayHave(ctx context.Context, id protocol.ID) (likely []volume, possible archive.Range, err error) {
	earliest := archive.Earliest(b.Genesis, id)
	before, p, err := b.index.seek(ctx, func(v volume) bool { return v.time >= earliest })
	if err != nil {
		return nil, possible, err
	}
	if possible.To = math.MaxUint64; len(before) > 0 {
		possible.From = before[len(before)-1].size
	}
	var claimed catchup.Ranges
	var late float64
	err = b.index.readOn(ctx, p, func(volumes []volume) bool {
		near := true
		for _, v := range volumes {
			near = v.size-min(v.size, byPosition.reach) < possible.To
			part := catchup.Ranges{v.positions}.Within(catchup.Ranges{possible})
			if len(part) == 0 {
				continue
			}
			if v.time > id.UnitExpiry() {
				late += float64(v.bytes) * float64(part.Without(claimed).Count()) / float64(v.positions.To-v.positions.From)
			}
			if likely, claimed = append(likely, v), claimed.With(v.positions); late >= float64(lateFiles*b.Log.FileBytes()) {
				possible.To = min(possible.To, v.size)
			}
		}
		return near && len(catchup.Ranges{possible}.Without(claimed)) > 0
	})
	return likely, possible, err
}
