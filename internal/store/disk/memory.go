package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
)

// ErrInjected is what a Memory returns from the step that FailAt chose.
var ErrInjected = errors.New("injected input/output error")

// Memory is a file system for tests and simulators. The same seed and calls
// give the same faults. Directories exist as soon as they are named.
type Memory struct {
	mu       sync.Mutex
	random   *rand.Rand
	names    map[string]*inode // As a running process sees them.
	durable  map[string]*inode // As of each directory's last sync.
	renames  []nameChange      // What lies between the two.
	locks    map[string]bool
	process  int // Handles of an earlier process are dead.
	steps    int
	failFrom int // The first failing step; 0 for none.
	capacity int64
}

// nameChange is a creation (no from), a removal (no to) or a rename.
type nameChange struct {
	dir, from, to string
	file          *inode
}

// NewMemory returns an empty, healthy file system.
func NewMemory(seed uint64) *Memory {
	return &Memory{
		random:  rand.New(rand.NewPCG(seed, 0x6469736b)),
		names:   map[string]*inode{},
		durable: map[string]*inode{},
		locks:   map[string]bool{},
	}
}

// Steps counts the changes attempted so far: creations, writes, truncations,
// syncs, renames and removals.
func (m *Memory) Steps() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.steps
}

// FailAt makes the n-th change from now fail, counting from 1, and every
// later one until Kill, Crash or FailAt(0). The first to fail takes effect
// nevertheless, takes part of it or takes none, as the seed decides.
func (m *Memory) FailAt(n int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.failFrom = 0
	if n > 0 {
		m.failFrom = m.steps + n
	}
}

// SetCapacity makes writes fail with ENOSPC once the files would hold more
// than this many bytes. Zero lifts the limit.
func (m *Memory) SetCapacity(bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.capacity = bytes
}

// Free implements FS.
func (m *Memory) Free(string) (int64, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.capacity == 0 {
		return math.MaxInt64, nil
	}
	return max(m.capacity-m.used(), 0), nil
}

// Used returns the bytes in all files.
func (m *Memory) Used() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.used()
}

func (m *Memory) used() (total int64) {
	for _, file := range m.names {
		total += int64(len(file.data) - len(file.holes)*sectorBytes)
	}
	return total
}

// Kill ends the process but not the machine: handles die and locks are freed,
// while unsynced changes stay, and stay unsynced.
func (m *Memory) Kill() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.kill()
}

func (m *Memory) kill() {
	m.process++
	m.failFrom = 0
	clear(m.locks)
}

// Crash cuts the power. As the seed decides, each file loses all of its
// unsynced writes, a tail of them, or scattered sectors; and each unsynced
// change of a name is kept or lost.
func (m *Memory) Crash() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.kill()
	for _, change := range m.renames {
		if m.random.IntN(2) == 0 {
			change.apply(m.durable)
		}
	}
	m.renames = nil
	for _, name := range slices.Sorted(maps.Keys(m.durable)) {
		m.durable[name].crash(m.random)
	}
	m.names = maps.Clone(m.durable)
}

// Copy returns an independent file system that holds, durably, what a process
// would read now: a backup, to be restored later as an old disk.
func (m *Memory) Copy() *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	other := NewMemory(m.random.Uint64())
	for name, file := range m.names {
		other.names[name] = &inode{data: slices.Clone(file.data), holes: maps.Clone(file.holes)}
	}
	other.durable = maps.Clone(other.names)
	return other
}

// Names returns the full names of all files, sorted.
func (m *Memory) Names() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Sorted(maps.Keys(m.names))
}

// Corrupt flips one bit of a file, as a rotting disk would. It reports
// whether the file has a byte at that offset.
func (m *Memory) Corrupt(name string, offset int64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	file := m.names[filepath.Clean(name)]
	if file == nil || offset < 0 || offset >= int64(len(file.data)) {
		return false
	}
	file.data[offset] ^= 1 << m.random.IntN(8)
	return true
}

// step counts one change, and says whether it takes effect and how it ends.
func (m *Memory) step(action, name string) (takesEffect bool, err error) {
	m.steps++
	if m.failFrom == 0 || m.steps < m.failFrom {
		return true, nil
	}
	return m.steps == m.failFrom && m.random.IntN(2) == 0, &fs.PathError{Op: action, Path: name, Err: ErrInjected}
}

func (c nameChange) apply(names map[string]*inode) {
	if names[c.from] == c.file {
		delete(names, c.from)
	}
	if c.to != "" {
		names[c.to] = c.file
	}
}

func (m *Memory) change(action string, change nameChange) error {
	name := max(change.from, change.to)
	if change.file == nil {
		return &fs.PathError{Op: action, Path: change.from, Err: fs.ErrNotExist}
	}
	takesEffect, err := m.step(action, name)
	if takesEffect {
		change.dir = filepath.Dir(name)
		change.apply(m.names)
		m.renames = append(m.renames, change)
	}
	return err
}

// Create implements FS.
func (m *Memory) Create(name string) (File, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	name = filepath.Clean(name)
	file := &inode{}
	if err := m.change("create", nameChange{to: name, file: file}); err != nil {
		return nil, err
	}
	return &handle{memory: m, name: name, file: file, process: m.process}, nil
}

// Open implements FS.
func (m *Memory) Open(name string) (File, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	file := m.names[filepath.Clean(name)]
	if file == nil {
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
	}
	return &handle{memory: m, name: name, file: file, process: m.process}, nil
}

// ReadUncached implements FS.
func (m *Memory) ReadUncached(name string, p []byte, offset int64) (int, error) {
	file, err := m.Open(name)
	if err != nil {
		return 0, err
	}
	return file.ReadAt(p, offset)
}

// Remove implements FS.
func (m *Memory) Remove(name string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	name = filepath.Clean(name)
	return m.change("remove", nameChange{from: name, file: m.names[name]})
}

// Rename implements FS.
func (m *Memory) Rename(from, to string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	from = filepath.Clean(from)
	return m.change("rename", nameChange{from: from, to: filepath.Clean(to), file: m.names[from]})
}

// MkdirAll implements FS.
func (m *Memory) MkdirAll(string) error { return nil }

// List implements FS.
func (m *Memory) List(dir string) ([]string, error) {
	var names []string
	for _, name := range m.Names() {
		if filepath.Dir(name) == filepath.Clean(dir) {
			names = append(names, filepath.Base(name))
		}
	}
	return names, nil
}

// SyncDir implements FS.
func (m *Memory) SyncDir(dir string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	takesEffect, err := m.step("sync", dir)
	m.renames = slices.DeleteFunc(m.renames, func(change nameChange) bool {
		if !takesEffect || change.dir != filepath.Clean(dir) {
			return false
		}
		change.apply(m.durable)
		return true
	})
	return err
}

// Lock implements FS.
func (m *Memory) Lock(dir string) (io.Closer, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	dir = filepath.Clean(dir)
	if m.locks[dir] {
		return nil, fmt.Errorf("lock %s: %w", dir, ErrLocked)
	}
	m.locks[dir] = true
	return &memoryLock{m, dir, m.process}, nil
}

type memoryLock struct {
	memory  *Memory
	dir     string
	process int
}

func (l *memoryLock) Close() error {
	l.memory.mu.Lock()
	defer l.memory.mu.Unlock()
	if l.process == l.memory.process {
		delete(l.memory.locks, l.dir)
	}
	l.process = -1
	return nil
}
