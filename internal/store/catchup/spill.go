package catchup

import (
	"fmt"
	"hash/crc32"

	"tidewater/internal/store/disk"
	"tidewater/protocol"
)

const (
	// maxHeadsInMemory is 11 MiB. A window's further runs wait on disk.
	maxHeadsInMemory = 1 << 17
	// spillFileBytes is when another file begins, so that dropped runs free their space.
	spillFileBytes = 64 << 20
)

// spill writes runs to scratch files. The collector closes each once no run refers to it, since a Joined has no end.
type spill struct {
	create func() (disk.File, error)
	file   disk.File
	size   int64
}

// spilt is where a run's heads are on disk.
type spilt struct {
	file   disk.File
	offset int64
	count  int
	sum    uint32
}

// take moves a run's heads to disk.
func (s *spill) take(r *run) error {
	if s.file == nil || s.size >= spillFileBytes {
		file, err := s.create()
		if err != nil {
			return err
		}
		s.file, s.size = file, 0
	}
	data := make([]byte, 0, len(r.heads)*protocol.EntrySize)
	for _, e := range r.heads {
		data = e.Append(data)
	}
	if _, err := s.file.WriteAt(data, s.size); err != nil {
		return err
	}
	r.heads, r.spilt = nil, &spilt{s.file, s.size, len(r.heads), crc32.ChecksumIEEE(data)}
	s.size += int64(len(data))
	return nil
}

// inMemory returns the run with its heads.
func (r *run) inMemory() (run, error) {
	if r.spilt == nil {
		return *r, nil
	}
	data := make([]byte, r.spilt.count*protocol.EntrySize)
	if _, err := r.spilt.file.ReadAt(data, r.spilt.offset); err != nil {
		return run{}, err
	} else if crc32.ChecksumIEEE(data) != r.spilt.sum {
		return run{}, fmt.Errorf("the disk has changed the entries from position %d", r.From)
	}
	reader, heads := protocol.NewReader(data), make([]protocol.Entry, r.spilt.count)
	for i := range heads {
		heads[i] = reader.Entry()
	}
	return run{span: r.span, heads: heads}, nil
}
