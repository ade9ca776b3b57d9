package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"

	"tidewater/internal/store/disk"
)

// Extend appends a span, or joins it to the last if no more than a record's header lies between them.
func Extend(spans []Span, s Span) []Span {
	if n := len(spans) - 1; n >= 0 && spans[n].From <= s.From && s.From <= spans[n].To+headerBytes {
		spans[n].To = max(spans[n].To, s.To)
		return spans
	}
	return append(spans, s)
}

// Hollow punches holes in the whole files that lie below before. It keeps the
// spans in keep, the header of any record that starts such a span, and
// everything from each durable mark on, but for the owners whose needs keep lists. The rest of those files may then
// read as damage. Like Prune, it needs no free space. On a file system
// without holes, it frees only what follows the last span that a file keeps.
func (l *Log) Hollow(before Loc, keep []Span, listed ...Owner) error {
	l.pruning.Lock()
	defer l.pruning.Unlock()
	l.mu.Lock()
	var marked []Span
	for owner, mark := range l.syncedMarks {
		if mark != 0 && !slices.Contains(listed, Owner(owner)) {
			marked = append(marked, Span{mark, math.MaxUint64})
		}
	}
	l.mu.Unlock()
	keep = slices.SortedFunc(slices.Values(slices.Concat(keep, marked)), func(a, b Span) int { return cmp.Compare(a.From, b.From) })
	for i, kept := 0, Loc(0); ; i++ {
		l.mu.Lock()
		file, ok := l.prunable(i, before)
		l.mu.Unlock()
		if !ok {
			return nil
		}
		base, next := file.From, file.To
		var unwanted []Span
		for kept = max(kept, base+fileHeaderBytes); len(keep) > 0 && keep[0].From < next+headerBytes; keep = keep[1:] {
			unwanted = append(unwanted, Span{kept, max(keep[0].From, headerBytes) - headerBytes})
			kept = max(kept, keep[0].To)
		}
		if err := l.punch(base, append(unwanted, Span{kept, next})); err != nil {
			return fmt.Errorf("free a part of the log: %w", err)
		}
	}
}

// punch frees spans of a file, of which the last reaches its end.
func (l *Log) punch(base Loc, spans []Span) error {
	file, err := l.fsys.Open(l.path(base))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	for i, s := range spans {
		if s.From >= s.To {
			continue
		}
		err := file.Punch(int64(s.From-base), int64(s.To-base))
		if errors.Is(err, errors.ErrUnsupported) {
			if err = nil; i == len(spans)-1 {
				err = shorten(file, int64(s.From-base))
			}
		}
		if unlessFull(err) != nil {
			return err
		}
	}
	return unlessFull(file.Sync()) // Until then the space may not count as free.
}

func shorten(file disk.File, to int64) error {
	if size, err := file.Size(); err != nil || size <= to {
		return err
	}
	return file.Truncate(to)
}
