package bucket

import (
	"context"
	"fmt"
	"io"
	"math"
	"time"

	"tidewater/internal/store/archive"
	"tidewater/internal/store/catchup"
)

// The place's origin says from which position and block on it ought to have all. A new disk takes that
// over. Going by the names alone, it would take the loss of the oldest volumes for the start of history.
const (
	originName   = "origin"
	originFormat = "%016x %016x\n"
	originBytes  = 34
	// heirList is in the record of a new folder until it has read the origin.
	heirList = "heir"
)

// origin has the first of each axis, or the highest number.
type origin [len(axes)]uint64

// dueFrom returns the start of what is due, and whether that is known for all that the node keeps.
func (b *Bucket) dueFrom() (o origin, known bool) {
	given := b.given()
	for i, by := range axes {
		if o[i] = math.MaxUint64; len(given[by.name+dueSuffix]) > 0 {
			o[i] = given[by.name+dueSuffix][0].From
		}
	}
	return o, o[0] < math.MaxUint64 && (o[1] < math.MaxUint64 || b.reports == nil)
}

// keepOrigin comes after a pass that has recalled all that the place lists, or the rest of that would seem lost.
// A folder that has lost only its record makes a new origin: that is how its owner accepts a gap.
func (b *Bucket) keepOrigin(ctx context.Context) error {
	own, _ := b.dueFrom()
	if own == b.patrol.origin && time.Since(b.patrol.originAt) < pageLife {
		return nil
	}
	name := b.index.prefix + originName
	stored, err := b.readOrigin(ctx, name)
	if err != nil {
		return fmt.Errorf("read %s: %w", name, err)
	}
	next := own
	b.mu.Lock()
	for i, by := range axes {
		if b.forgave {
			break
		}
		next[i] = min(own[i], stored[i])
		if due := b.entrusted[by.name+dueSuffix]; len(b.entrusted[heirList]) > 0 && len(due) > 0 {
			b.record(by.name+dueSuffix, catchup.Ranges{archive.Range{From: next[i], To: due[0].To}})
		}
	}
	b.record(heirList, nil)
	b.mu.Unlock()
	if next != stored {
		if err := b.Place.Put(ctx, name, func(w io.Writer) error { _, err := fmt.Fprintf(w, originFormat, next[0], next[1]); return err }); err != nil {
			return fmt.Errorf("upload %s: %w", name, err)
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.forgave, b.patrol.origin, b.patrol.originAt = false, own, time.Now()
	return nil
}

// readOrigin takes one that is absent or malformed for one from which nothing is due.
func (b *Bucket) readOrigin(ctx context.Context, name string) (origin, error) {
	none := origin{math.MaxUint64, math.MaxUint64}
	if listed, err := b.index.has(ctx, Object{name, originBytes}); !listed {
		return none, err
	}
	text, err := b.chunks.fetch(ctx, chunk{name, 0, originBytes})
	var o origin
	if _, malformed := fmt.Sscanf(string(text), originFormat, &o[0], &o[1]); malformed != nil {
		return none, err
	}
	return o, nil
}
