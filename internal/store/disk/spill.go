package disk

import (
	"io"
	"sync"
)

// spillFileBytes is when another file begins, so that what is dropped frees its space.
const spillFileBytes = 64 << 20

// Spill puts aside data that does not fit in memory, and that no restart needs. It is safe for concurrent use.
// The collector closes each of its files once no reader refers to it.
type Spill struct {
	// Create returns an empty file with no name.
	Create func() (File, error)

	mu   sync.Mutex
	file File
	size int64
}

// Put returns a reader of a copy of data.
func (s *Spill) Put(data []byte) (io.ReaderAt, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.file == nil || s.size >= spillFileBytes {
		file, err := s.Create()
		if err != nil {
			return nil, err
		}
		s.file, s.size = file, 0
	}
	if _, err := s.file.WriteAt(data, s.size); err != nil {
		return nil, err
	}
	from := s.size
	s.size += int64(len(data))
	return io.NewSectionReader(s.file, from, int64(len(data))), nil
}
