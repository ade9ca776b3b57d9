package catchup

import (
	"fmt"
	"hash/crc32"
	"io"

	"tidewater/internal/store/disk"
	"tidewater/protocol"
)

// maxHeadsInMemory is 11 MiB. A window's further runs wait on disk.
const maxHeadsInMemory = 1 << 17

// spilt is a run's heads on disk.
type spilt struct {
	data  io.ReaderAt
	count int
	sum   uint32
}

// moveTo moves a run's heads to disk.
func (r *run) moveTo(spill *disk.Spill) error {
	data := make([]byte, 0, len(r.heads)*protocol.EntrySize)
	for _, e := range r.heads {
		data = e.Append(data)
	}
	stored, err := spill.Put(data)
	if err == nil {
		r.heads, r.spilt = nil, &spilt{stored, len(r.heads), crc32.ChecksumIEEE(data)}
	}
	return err
}

// inMemory returns the run with its heads.
func (r *run) inMemory() (run, error) {
	if r.spilt == nil {
		return *r, nil
	}
	data := make([]byte, r.spilt.count*protocol.EntrySize)
	if _, err := r.spilt.data.ReadAt(data, 0); err != nil {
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
