package wal

import (
	"sync"

	"tidewater/internal/store/disk"
)

// maxHandles bounds the idle files kept open for reading.
const maxHandles = 64

// handles keeps recently read files open. A long log has more files than a
// process may open.
type handles struct {
	open func(base Loc) (disk.File, error)

	mu     sync.Mutex
	byBase map[Loc]*handle
	clock  uint64
	closed bool
}

type handle struct {
	file  disk.File
	users int // The table counts as one.
	used  uint64
}

func (s *handles) readAt(base Loc, p []byte, offset int64) error {
	return s.use(base, func(file disk.File) error {
		_, err := file.ReadAt(p, offset)
		return err
	})
}

func (s *handles) use(base Loc, action func(disk.File) error) error {
	h, err := s.acquire(base)
	if err != nil {
		return err
	}
	err = action(h.file)
	s.mu.Lock()
	defer s.mu.Unlock()
	h.release()
	return err
}

func (s *handles) acquire(base Loc) (*handle, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return nil, ErrClosed
	}
	h := s.byBase[base]
	if h == nil {
		file, err := s.open(base)
		if err != nil {
			return nil, err
		}
		if len(s.byBase) >= maxHandles {
			s.dropStalest()
		}
		h = &handle{file: file, users: 1}
		s.byBase[base] = h
	}
	s.clock++
	h.users, h.used = h.users+1, s.clock
	return h, nil
}

func (h *handle) release() {
	if h.users--; h.users == 0 {
		_ = h.file.Close() // Nothing was written through it.
	}
}

func (s *handles) dropStalest() {
	stalest, used := Loc(0), s.clock+1
	for base, h := range s.byBase {
		if h.used < used {
			stalest, used = base, h.used
		}
	}
	s.drop(stalest)
}

func (s *handles) drop(base Loc) {
	if h := s.byBase[base]; h != nil {
		delete(s.byBase, base)
		h.release()
	}
}

func (s *handles) forget(base Loc) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.drop(base)
}

func (s *handles) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
	for base := range s.byBase {
		s.drop(base)
	}
}
