// Package disk is the file system as storage code sees it: the real one, and a
// seeded one in memory that fails in every way that a real one may.
//
// The contract is that of POSIX at its weakest. A write is durable only after
// File.Sync, and a new, renamed or removed name only after SyncDir. Whatever
// is not durable may be lost in a crash wholly, partly or out of order.
package disk

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
)

// ErrLocked means that another process holds a directory.
var ErrLocked = errors.New("another process is using this data directory")

// ErrDetached means that an open file, or a directory above it, has been taken away.
var ErrDetached = errors.New("it was deleted, replaced or unmounted while in use")

// ErrTooLong means that ReadFile refused a file.
var ErrTooLong = errors.New("is too long")

// FS is a file system. It is safe for concurrent use. Errors about a missing
// name match fs.ErrNotExist.
type FS interface {
	// Create opens a file for reading and writing, emptying it if it exists.
	Create(name string) (File, error)
	// Open opens an existing file for reading and writing.
	Open(name string) (File, error)
	// ReadUncached is File.ReadAt on the file that has a name now. It reads the disk
	// itself where it can, and neither uses nor fills the page cache.
	ReadUncached(name string, p []byte, offset int64) (int, error)
	// Remove deletes a name. Open handles keep working.
	Remove(name string) error
	// Rename atomically replaces to, which is in the same directory as from.
	Rename(from, to string) error
	// MkdirAll makes a directory and its parents, durably.
	MkdirAll(dir string) error
	// List returns the sorted base names of a directory's files.
	List(dir string) ([]string, error)
	// SyncDir makes the directory's names durable.
	SyncDir(dir string) error
	// Free returns how many more bytes the directory's disk has room for.
	Free(dir string) (int64, error)
	// Lock takes a directory until Close or the end of the process. It
	// returns ErrLocked at once if the directory is taken.
	Lock(dir string) (io.Closer, error)
}

// File is an open file. It is safe for concurrent use.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Truncate(size int64) error
	// Sync makes the contents and the size durable. After a failure, nothing
	// is known about earlier writes, even if a later Sync succeeds.
	Sync() error
	// Punch frees the whole blocks from one offset up to another, which then read as zeros. It does nothing
	// to a file that has another name, which may be a backup. A file system that cannot gives errors.ErrUnsupported.
	Punch(from, to int64) error
	// Evict asks that the synced bytes below an offset above 0 be dropped from the
	// page cache. It changes no contents.
	Evict(below int64) error
	// BypassCache lets later calls of WriteAt pass by the page cache, where they are long and their memory is aligned
	// as their offset is: see Aligned. They need Sync all the same. Calls of it, WriteAt and Close must not overlap.
	BypassCache()
	// CheckName fails with ErrDetached unless the name by which the file was opened
	// still leads to it. Writes and syncs succeed on a file that nobody can find again.
	CheckName() error
}

// temporarySuffix ends the name of a file that Replace has not finished.
const temporarySuffix = ".tmp"

// Replace durably gives a file the contents that write produces. A crash
// leaves the old contents or the new, and perhaps a temporary file.
func Replace(fsys FS, name string, write func(io.Writer) error) error {
	temporary := name + temporarySuffix
	file, err := fsys.Create(temporary)
	if err != nil {
		return err
	}
	if err = write(io.NewOffsetWriter(file, 0)); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		_ = fsys.Remove(temporary) // Gives the space back; a leftover is harmless.
		return fmt.Errorf("write %s: %w", name, err)
	}
	if err := fsys.Rename(temporary, name); err != nil {
		return err
	}
	return fsys.SyncDir(filepath.Dir(name))
}

// ReadFile returns a whole file, and refuses one longer than limit.
func ReadFile(fsys FS, name string, limit int64) ([]byte, error) {
	file, err := fsys.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	if size > limit {
		return nil, fmt.Errorf("%s %w: it has %d bytes, over the limit of %d", name, ErrTooLong, size, limit)
	}
	data := make([]byte, size)
	_, err = io.ReadFull(io.NewSectionReader(file, 0, size), data)
	return data, err
}
