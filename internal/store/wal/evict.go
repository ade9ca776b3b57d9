package wal

import (
	"cmp"

	"tidewater/internal/store/disk"
)

// Short writes and reads go through the page cache, as all do where a file system has no direct writes.
// The log keeps only its newest bytes there, so that the same pages are used again. On a virtual
// machine, pages that are touched for the first time make writing five times slower.
const (
	cachedBytes = 64 << 20
	evictSteps  = 16 // in that many bytes
)

// evictor belongs to whoever holds Log.writing.
type evictor struct {
	cached Loc // replaces cachedBytes in tests
	below  Loc // what has been evicted
}

// evict is told of each stretch that has been synced.
func (l *Log) evict(from, to Loc) {
	e, cached := &l.evictor, cmp.Or(l.evictor.cached, cachedBytes)
	if e.below = max(cmp.Or(e.below, from), l.First()); to < e.below+cached+cached/evictSteps {
		return
	}
	base, limit, err := l.extent(e.below)
	if err != nil {
		return // it has just been pruned
	}
	e.below = min(to-cached, limit)
	// From the file's start, since a large page that the last step split was left in.
	_ = l.readers.use(base, func(file disk.File) error { return file.Evict(int64(e.below - base)) }) // only speed depends on it
}
