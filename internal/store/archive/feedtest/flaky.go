package feedtest

import (
	"syscall"

	"tidewater/internal/store/disk"
)

// Flaky is a disk whose reads fail whenever Fails says so. It changes no byte.
type Flaky struct {
	disk.FS
	Fails func() bool
}

type flakyFile struct {
	disk.File
	fails func() bool
}

// Open implements disk.FS.
func (f Flaky) Open(name string) (disk.File, error) {
	file, err := f.FS.Open(name)
	if err != nil {
		return nil, err
	}
	return flakyFile{file, f.Fails}, nil
}

func (f flakyFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.fails() {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(p, offset)
}

// BadSector is a disk on which 4 KiB of one file can never be read, or all of it if Whole is set.
type BadSector struct {
	disk.FS
	Name   string
	Offset int64
	Whole  bool
}

type badFile struct {
	disk.File
	sector BadSector
}

func (b BadSector) hits(p []byte, offset int64) bool {
	return b.Whole || offset < b.Offset+4096 && b.Offset < offset+int64(len(p))
}

// Open implements disk.FS.
func (b BadSector) Open(name string) (disk.File, error) {
	file, err := b.FS.Open(name)
	if err == nil && name == b.Name {
		file = badFile{file, b}
	}
	return file, err
}

// ReadUncached implements disk.FS.
func (b BadSector) ReadUncached(name string, p []byte, offset int64) (int, error) {
	if name == b.Name && b.hits(p, offset) {
		return 0, syscall.ENODATA
	}
	return b.FS.ReadUncached(name, p, offset)
}

func (f badFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.sector.hits(p, offset) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(p, offset)
}

// WriteAt fails in a file that has only that sector, since the kernel must first read the rest.
func (f badFile) WriteAt(p []byte, offset int64) (int, error) {
	if size, _ := f.Size(); size > 0 && size <= 4096 && f.sector.hits(p, offset) {
		return 0, syscall.EIO
	}
	return f.File.WriteAt(p, offset)
}
