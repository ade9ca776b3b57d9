package bucket

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"tidewater/internal/store/archive"
	"tidewater/internal/store/catchup"
	"tidewater/internal/store/disk"
)

const (
	entrustedFile     = "entrusted"
	maxEntrustedBytes = 1 << 20

	// The record's lists have the names of the axes, those with dueSuffix or doubtedSuffix, scrubbedList and heirList.
	dueSuffix     = " due"
	doubtedSuffix = " doubted"
	scrubbedList  = "scrubbed"
)

// entrusted is what this data folder knows of its place. For each axis it lists all that was ever confirmed or found
// listed, and what is due there: all from the oldest that the node has held while it had a bucket. Nothing is pruned on its word.
type entrusted map[string]catchup.Ranges

// loadEntrusted adds the file's lists to the record, once. It fails only if the file cannot be read.
func (b *Bucket) loadEntrusted() error {
	if b.loaded {
		return nil
	}
	text, err := disk.ReadFile(b.FS, filepath.Join(b.Dir, entrustedFile), maxEntrustedBytes)
	absent := errors.Is(err, fs.ErrNotExist)
	if err != nil && !absent && !errors.Is(err, disk.ErrTooLong) {
		return err
	}
	var stored entrusted
	if err := json.Unmarshal(text, &stored); err != nil && !absent {
		b.Logger.Warn("the record of what the bucket was given is damaged, so the bucket is taken as it is", "error", err)
		stored = nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for list, ranges := range stored {
		b.entrusted[list] = catchup.Union(slices.Concat(b.entrusted[list], ranges))
	}
	for _, by := range axes {
		*by.in(&b.doubted) = catchup.Union(slices.Concat(*by.in(&b.doubted), stored[by.name+doubtedSuffix]))
	}
	if b.loaded = true; b.newSecret {
		b.record(heirList, catchup.Ranges{{To: 1}})
	} else if absent {
		b.forgave = true
	}
	return nil
}

// record replaces one list. The caller holds mu.
func (b *Bucket) record(list string, ranges catchup.Ranges) {
	if !slices.Equal(ranges, b.entrusted[list]) {
		b.entrusted[list] = ranges
		b.unsaved.Store(true)
	}
}

// entrust adds to what the place is known to have had. The caller holds mu.
func (b *Bucket) entrust(by axis, ranges ...archive.Range) {
	b.record(by.name, catchup.Union(slices.Concat(b.entrusted[by.name], ranges)))
}

// pledge extends what is due, up to the start of the newest run that the node holds.
func (b *Bucket) pledge() {
	surveyed := b.surveyed()
	held := b.held()
	if !surveyed {
		held.blocks = nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, by := range axes {
		if runs := *by.in(&held); len(runs) > 0 {
			due := b.entrusted[by.name+dueSuffix].With(archive.Range{From: runs[0].From, To: runs[len(runs)-1].From + 1})
			b.record(by.name+dueSuffix, catchup.Ranges{due.Hull()})
		}
	}
}

func (b *Bucket) given() entrusted {
	b.mu.Lock()
	defer b.mu.Unlock()
	return maps.Clone(b.entrusted)
}

// saveEntrusted writes the record if it has changed.
func (b *Bucket) saveEntrusted() error {
	b.saving.Lock()
	defer b.saving.Unlock()
	err := b.loadEntrusted()
	b.mu.Lock()
	for _, by := range axes {
		b.record(by.name+doubtedSuffix, *by.in(&b.doubted))
	}
	b.mu.Unlock()
	if b.pledge(); err == nil && b.unsaved.Swap(false) {
		err = disk.Replace(b.FS, filepath.Join(b.Dir, entrustedFile), func(w io.Writer) error { return json.NewEncoder(w).Encode(b.given()) })
	}
	if err != nil {
		b.unsaved.Store(true)
		b.complaints.Do(func() { b.Logger.Warn("cannot record what the bucket has; trying again", "error", err) })
	}
	return err
}

// owed returns the parts of r that the place ought to have, and that the disk has not.
func (b *Bucket) owed(by axis, r archive.Range) catchup.Ranges {
	given := b.given()
	return given[by.name].With(given[by.name+dueSuffix].Hull()).Within(catchup.Ranges{r}).Without(*by.in(new(b.held())))
}

// explain turns errAbsent into errLost if the place lists nothing for the start of any of some ranges that it owes.
func (b *Bucket) explain(ctx context.Context, outcome error, by axis, owed func() catchup.Ranges) error {
	if outcome != error(errAbsent) { //nolint:errorlint // Errors of one code match each other.
		return outcome
	}
	for _, r := range owed() {
		if found, err := b.index.holding(ctx, by, r.From); err != nil {
			return b.unreadable(ctx, err)
		} else if len(found) == 0 {
			return errLost
		}
	}
	return outcome
}
