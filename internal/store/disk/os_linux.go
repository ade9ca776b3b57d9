package disk

import (
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// Sync uses fdatasync, which skips the journal when only times have changed.
// Other systems keep os.File's Sync, which on macOS is F_FULLFSYNC.
func (f *osFile) Sync() error {
	raw, err := f.SyscallConn()
	if err != nil {
		return err
	}
	var failure error
	err = raw.Control(func(descriptor uintptr) {
		for failure = unix.EINTR; errors.Is(failure, unix.EINTR); {
			failure = unix.Fdatasync(int(descriptor))
		}
	})
	if failure != nil {
		return &fs.PathError{Op: "fdatasync", Path: f.Name(), Err: failure}
	}
	return err
}

func (f *osFile) Punch(from, to int64) error {
	// A part of a block would be overwritten with zeros, which frees nothing.
	const block = 4096
	if from, to = (from+block-1)&^(block-1), to&^(block-1); from >= to {
		return nil
	}
	sole, err := f.hasOneName()
	if sole {
		for err = unix.EINTR; errors.Is(err, unix.EINTR); {
			err = unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, from, to-from)
		}
	}
	if err != nil {
		return &fs.PathError{Op: "fallocate", Path: f.Name(), Err: err}
	}
	return nil
}

func (f *osFile) Evict(below int64) error {
	return unix.Fadvise(int(f.Fd()), 0, below, unix.FADV_DONTNEED)
}

// makeDirect reports whether the file system lets a file pass by the page cache.
func makeDirect(file *os.File) bool {
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
	return err == nil
}

// blockSize is the unit of the counts. Bsize is only the best size for a transfer,
// which on a volume that a container shares with its host can be 256 times that.
func blockSize(stat *unix.Statfs_t) int64 { return int64(stat.Frsize) } //nolint:unconvert // 32 bits on some processors
