package catchup

import (
	"errors"
	"testing"

	"tidewater/internal/store/disk"
	"tidewater/internal/store/wal"
)

// metered counts the bytes that are read from its files.
type metered struct {
	disk.FS
	bytes *int
}

type meteredFile struct {
	disk.File
	bytes *int
}

func (m metered) Open(name string) (disk.File, error) {
	file, err := m.FS.Open(name)
	return meteredFile{file, m.bytes}, err
}

func (f meteredFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	*f.bytes += n
	return n, err
}

func TestALogWithManyMendedSpotsIsReadOnce(t *testing.T) {
	g, blocks := certifiedChain(t, 400, 3)
	h, peer := newHolder(t, g, 0, blocks), newHolder(t, g, 0, blocks)
	read := 0
	check(t, h.log.Close())
	log, err := wal.Open(metered{h.disk, &read}, "log", wal.Options{FileBytes: 1 << 20})
	check(t, errors.Join(err, h.open(log, g, 0, func(_, _ uint64) {})))
	h.survey()
	walk := func() int {
		read = 0
		h.holds(blocks)
		return read
	}
	sound := walk()
	for height := uint64(5); height < 400; height += 4 {
		spot := span{From: height, To: height + 2}
		h.lose(spot)
		copyReports(t, peer.Reports, h.Reports, spot)
	}
	if mended := walk(); mended > 3*sound {
		t.Errorf("a walk reads %d bytes, and read %d before the damage", mended, sound)
	}
}
