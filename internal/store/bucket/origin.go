package bucket

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"time"

	"tidewater/internal/store/archive"
	"tidewater/internal/store/catchup"
	"tidewater/internal/store/wal"
)

// The place's origin says from which position and block on it ought to have all. A new disk takes that
// over. Going by the names alone, it would take the loss of the oldest volumes for the start of history.
// Each volume has a copy as its label, since whatever took the oldest objects may have taken the origin too.
const (
	originName   = "origin"
	originFormat = "%016x %016x\n"
	originBytes  = 34
	// heirList is in the record of a new folder until it has read the origin.
	heirList = "heir"
	// labelsRead is how many of the oldest volumes stand in for an origin that is gone.
	labelsRead = 4
)

// origin has the first of each axis, or the highest number.
type origin [len(axes)]uint64

var noOrigin = origin{math.MaxUint64, math.MaxUint64}

func (o origin) text() []byte { return fmt.Appendf(nil, originFormat, o[0], o[1]) }

// parseOrigin takes one that is malformed for one from which nothing is due.
func parseOrigin(text []byte) (o origin) {
	if _, err := fmt.Sscanf(string(text), originFormat, &o[0], &o[1]); err != nil {
		return noOrigin
	}
	return o
}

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
	inherited := stored
	if stored == noOrigin && len(b.given()[heirList]) > 0 {
		if inherited, err = b.readLabels(ctx); err != nil {
			return err
		}
	}
	next := own
	b.mu.Lock()
	for i, by := range axes {
		if b.forgave {
			break
		}
		next[i] = min(own[i], inherited[i])
		if due := b.entrusted[by.name+dueSuffix]; len(b.entrusted[heirList]) > 0 && len(due) > 0 {
			b.record(by.name+dueSuffix, catchup.Ranges{archive.Range{From: next[i], To: due[0].To}})
		}
	}
	b.record(heirList, nil)
	b.mu.Unlock()
	if next != stored {
		if err := b.Place.Put(ctx, name, func(w io.Writer) error { _, err := w.Write(next.text()); return err }); err != nil {
			return fmt.Errorf("upload %s: %w", name, err)
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.forgave, b.patrol.origin, b.patrol.originAt = false, own, time.Now()
	return nil
}

// readOrigin gives noOrigin if it is absent.
func (b *Bucket) readOrigin(ctx context.Context, name string) (origin, error) {
	if listed, err := b.index.has(ctx, Object{name, originBytes}); !listed {
		return noOrigin, err
	}
	text, err := b.chunks.fetch(ctx, chunk{name, 0, originBytes})
	return parseOrigin(text), err
}

// readLabels returns the lowest origin that the oldest volumes name. Those of 0.7.0 name none, and nor does one that cannot be read.
func (b *Bucket) readLabels(ctx context.Context) (origin, error) {
	oldest, err := b.index.page(ctx, b.index.nameAt(0))
	o := noOrigin
	for _, v := range oldest.volumes[:min(len(oldest.volumes), labelsRead)] {
		start, _ := b.chunks.fetch(ctx, chunk{b.index.nameOf(v), 0, wal.LabelAt + originBytes})
		for i, first := range parseOrigin(wal.ReadLabel(start)) {
			o[i] = min(o[i], first)
		}
	}
	return o, cmp.Or(err, ctx.Err())
}
