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
