package bucket

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"maps"
	"math"
	"path/filepath"
	"slices"

	"tidewater/internal/store/archive"
	"tidewater/internal/store/catchup"
	"tidewater/internal/store/disk"
)

const (
	entrustedFile     = "entrusted"
	maxEntrustedBytes = 1 << 20
)

// entrusted is all that this data folder has ever confirmed, or found listed after pruning it, by the name of its axis.
// It tells what the place has lost from what it never had. Nothing is pruned on its word.
type entrusted map[string]catchup.Ranges

// loadEntrusted returns an empty record with any error.
func loadEntrusted(fsys disk.FS, dir string) (entrusted, error) {
	var stored entrusted
	text, err := disk.ReadFile(fsys, filepath.Join(dir, entrustedFile), maxEntrustedBytes)
	if err == nil {
		err = json.Unmarshal(text, &stored)
	}
	sorted := entrusted{}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return sorted, err
	}
	for _, by := range axes {
		sorted[by.name] = catchup.Union(stored[by.name])
	}
	return sorted, nil
}

// entrust adds to the record. The caller holds mu.
func (b *Bucket) entrust(by axis, ranges ...archive.Range) {
	if all := catchup.Union(slices.Concat(b.entrusted[by.name], ranges)); !slices.Equal(all, b.entrusted[by.name]) {
		b.entrusted[by.name] = all
		b.unsaved.Store(true)
	}
}

func (b *Bucket) given() entrusted {
	b.mu.Lock()
	defer b.mu.Unlock()
	return maps.Clone(b.entrusted)
}

// saveEntrusted writes the record if it has changed. Pruning does not wait for that, since a full disk
// has no room for it until something is pruned.
func (b *Bucket) saveEntrusted() {
	if !b.unsaved.Swap(false) {
		return
	}
	err := disk.Replace(b.FS, filepath.Join(b.Dir, entrustedFile), func(w io.Writer) error { return json.NewEncoder(w).Encode(b.given()) })
	if err != nil {
		b.unsaved.Store(true)
		b.complaints.Do(func() { b.Logger.Warn("cannot record what the bucket has; trying again", "error", err) })
	}
}

// owed returns the parts of r that the place was given, and that the disk no longer has.
func (b *Bucket) owed(by axis, r archive.Range) catchup.Ranges {
	return b.given()[by.name].Without(catchup.Ranges{{To: r.From}, {From: r.To, To: math.MaxUint64}}).Without(by.in(b.held()))
}

// unlisted returns the first part of what is owed that no name claims, or an empty range at the point where it stopped looking.
func (b *Bucket) unlisted(ctx context.Context, by axis, owed archive.Range) (archive.Range, error) {
	_, rest, err := b.index.seek(ctx, func(v volume) bool { return by.end(v) > owed.From })
	if err != nil {
		return archive.Range{}, err
	}
	switch gaps := (catchup.Ranges{owed}).Without(by.claimed(rest)); {
	case len(gaps) == 0:
		return archive.Range{From: owed.To, To: owed.To}, nil
	case gaps[0].From > owed.From: // The next page may have it.
		return archive.Range{From: gaps[0].From, To: gaps[0].From}, nil
	default:
		return gaps[0], nil
	}
}

// explain turns errAbsent into errLost if the place has lost the start of any of some ranges that it owes.
func (b *Bucket) explain(ctx context.Context, outcome error, by axis, owed func() catchup.Ranges) error {
	if outcome != error(errAbsent) { //nolint:errorlint // Errors of one code match each other.
		return outcome
	}
	for _, r := range owed() {
		if gap, err := b.unlisted(ctx, by, r); err != nil {
			return b.unreadable(ctx, err)
		} else if !empty(gap) {
			b.foundLost(by, gap)
			return errLost
		}
	}
	return outcome
}

// recall records what the next page of names has of the pruned history that the record lacks, as it does after a kill
// on a full disk. It returns where to go on.
func (b *Bucket) recall(ctx context.Context, by axis, from uint64) (next uint64, err error) {
	held := by.in(b.held())
	if len(held) == 0 || held[0].From <= from || !b.surveyed() {
		return from, nil
	}
	end := held[0].From
	unknown := catchup.Ranges{{From: from, To: end}}.Without(b.given()[by.name])
	if len(unknown) == 0 {
		return end, nil
	}
	_, rest, err := b.index.seek(ctx, func(v volume) bool { return by.end(v) > unknown[0].From })
	if err != nil {
		return from, err
	} else if len(rest) == 0 {
		return end, nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.entrust(by, by.claimed(rest).Without(catchup.Ranges{{From: end, To: math.MaxUint64}})...)
	return min(end, max(by.end(rest[0]), by.end(rest[len(rest)-1]))), nil
}

// Patrol looks through the next page of names for what the place has lost, so that the loss shows before
// a reader meets it. It starts again after the last page. Only one goroutine may call it.
func (b *Bucket) Patrol(ctx context.Context) (err error) {
	for i, by := range axes {
		if b.recalled[i], err = b.recall(ctx, by, b.recalled[i]); err != nil {
			return err
		}
		var gap archive.Range
		if owed := b.owed(by, archive.Range{From: b.patrolled[i], To: math.MaxUint64}); len(owed) > 0 {
			if gap, err = b.unlisted(ctx, by, owed[0]); err != nil {
				return err
			} else if !empty(gap) {
				b.foundLost(by, gap)
			}
			if gap.To == owed[len(owed)-1].To {
				gap.To = 0
			}
		}
		b.patrolled[i] = gap.To
	}
	return nil
}
