// Package faultdisk wraps a real file system so that a test run can slow it
// down and cut its power.
//
// Writes stay in the process's memory until their file is synced, so killing
// the process loses them as a power cut would, and a kill during a sync tears
// them. Changes of names take effect at once, which is one of the outcomes
// that a power cut allows; disk.Memory tries the others.
package faultdisk

import (
	"errors"
	"io"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"tidewater/internal/store/disk"
)

// FS is a disk.FS whose unsynced writes die with the process.
type FS struct {
	disk.FS

	mu       sync.Mutex
	unsynced map[string]*contents
	iops     float64
	mibPerS  float64
	freeAt   time.Time // When the disk finishes the work already given to it.
}

// New wraps a file system, with no caps.
func New(inner disk.FS) *FS {
	return &FS{FS: inner, unsynced: map[string]*contents{}}
}

// SetLimits caps operations and MiB a second, from the next operation on. Zero
// lifts a cap. A sync of a file costs two operations, its data and the flush,
// and one of a directory costs one. Reads are free, as if they were cached.
func (f *FS) SetLimits(iops, mibPerSecond float64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.iops, f.mibPerS = iops, mibPerSecond
}

// wait blocks for as long as the capped disk would take.
func (f *FS) wait(operations, bytes int) {
	f.mu.Lock()
	seconds := 0.0
	if f.iops > 0 {
		seconds = float64(operations) / f.iops
	}
	if f.mibPerS > 0 {
		seconds = max(seconds, float64(bytes)/(f.mibPerS*(1<<20)))
	}
	now := time.Now()
	delay := max(0, f.freeAt.Sub(now)) + time.Duration(seconds*float64(time.Second))
	f.freeAt = now.Add(delay)
	f.mu.Unlock()
	time.Sleep(delay)
}

// Create implements disk.FS.
func (f *FS) Create(name string) (disk.File, error) { return f.open(name, f.FS.Create, true) }

// Open implements disk.FS.
func (f *FS) Open(name string) (disk.File, error) { return f.open(name, f.FS.Open, false) }

func (f *FS) open(name string, open func(string) (disk.File, error), fresh bool) (disk.File, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	inner, err := open(name)
	if err != nil {
		return nil, err
	}
	name = filepath.Clean(name)
	if fresh || f.unsynced[name] == nil {
		f.unsynced[name] = &contents{}
	}
	return &file{File: inner, fsys: f, contents: f.unsynced[name]}, nil
}

// Remove implements disk.FS.
func (f *FS) Remove(name string) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.unsynced, filepath.Clean(name))
	return f.FS.Remove(name)
}

// Rename implements disk.FS.
func (f *FS) Rename(from, to string) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err := f.FS.Rename(from, to); err != nil {
		return err
	}
	moved := f.unsynced[filepath.Clean(from)]
	delete(f.unsynced, filepath.Clean(from))
	f.unsynced[filepath.Clean(to)] = moved
	return nil
}

// SyncDir implements disk.FS.
func (f *FS) SyncDir(dir string) error {
	f.wait(1, 0)
	return f.FS.SyncDir(dir)
}

// contents is what all handles of one file see on top of the real file.
type contents struct {
	syncing sync.Mutex // Orders Sync and Truncate.
	mu      sync.RWMutex
	writes  []*write
}

type write struct {
	offset int64
	data   []byte
	taken  bool // A sync is writing it.
}

func (w *write) end() int64 { return w.offset + int64(len(w.data)) }

type file struct {
	disk.File
	*contents
	fsys *FS
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	// A file that is overwritten often and never synced must not grow in memory.
	if n := len(f.writes); n > 0 {
		if last := f.writes[n-1]; !last.taken && last.offset == offset && len(last.data) == len(p) {
			return copy(last.data, p), nil
		}
	}
	f.writes = append(f.writes, &write{offset: offset, data: slices.Clone(p)})
	return len(p), nil
}

func (f *file) Size() (int64, error) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.size()
}

func (f *file) size() (int64, error) {
	size, err := f.File.Size()
	for _, w := range f.writes {
		size = max(size, w.end())
	}
	return size, err
}

func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	n, err := f.File.ReadAt(p, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return n, err
	}
	clear(p[n:])
	for _, w := range f.writes {
		if from := max(w.offset, offset); from < min(w.end(), offset+int64(len(p))) {
			copy(p[from-offset:], w.data[from-w.offset:])
		}
		n = max(n, int(min(w.end()-offset, int64(len(p)))))
	}
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

func (f *file) Truncate(size int64) error {
	f.syncing.Lock()
	defer f.syncing.Unlock()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.writes = slices.DeleteFunc(f.writes, func(w *write) bool { return w.offset >= size })
	for _, w := range f.writes {
		w.data = w.data[:min(w.end(), size)-w.offset]
	}
	return f.File.Truncate(size)
}

func (f *file) Sync() error {
	f.syncing.Lock()
	defer f.syncing.Unlock()
	f.mu.Lock()
	taken, bytes := slices.Clone(f.writes), 0
	for _, w := range taken {
		w.taken, bytes = true, bytes+len(w.data)
	}
	f.mu.Unlock()

	f.fsys.wait(2, bytes)
	for _, w := range taken {
		if _, err := f.File.WriteAt(w.data, w.offset); err != nil {
			return err
		}
	}
	f.mu.Lock()
	f.writes = slices.Delete(f.writes, 0, len(taken))
	f.mu.Unlock()
	return f.File.Sync()
}
