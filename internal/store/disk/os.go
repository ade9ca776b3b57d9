package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
	"golang.org/x/sys/unix"
)

// OS is the real file system. What it makes is readable by its owner only.
type OS struct{}

// Create implements FS.
func (OS) Create(name string) (File, error) { return openFile(name, os.O_CREATE|os.O_TRUNC) }

// Open implements FS.
func (OS) Open(name string) (File, error) { return openFile(name, 0) }

func openFile(name string, flags int) (File, error) {
	file, err := os.OpenFile(name, os.O_RDWR|flags, 0o600)
	if err != nil {
		return nil, err
	}
	opened, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &osFile{File: file, opened: opened}, nil
}

// Remove implements FS.
func (OS) Remove(name string) error { return os.Remove(name) }

// Rename implements FS.
func (OS) Rename(from, to string) error { return os.Rename(from, to) }

// MkdirAll implements FS.
func (o OS) MkdirAll(dir string) error {
	dir = filepath.Clean(dir)
	parent := filepath.Dir(dir)
	if _, err := os.Stat(dir); err == nil {
		// Whoever made it may not have synced its name. The parent need not be
		// ours to read, and a mount point's may be read-only.
		_ = o.SyncDir(parent)
		return nil
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if parent != dir {
		if err := o.MkdirAll(parent); err != nil {
			return err
		}
	}
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return o.SyncDir(parent)
}

// List implements FS.
func (OS) List(dir string) ([]string, error) {
	entries, err := os.ReadDir(dir)
	var names []string
	for _, entry := range entries {
		if !entry.IsDir() {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// SyncDir implements FS.
func (OS) SyncDir(dir string) error {
	file, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// Free implements FS. It leaves out what is reserved for the superuser, and what a quota forbids.
func (OS) Free(dir string) (int64, error) {
	var stat unix.Statfs_t
	if err := unix.Statfs(dir, &stat); err != nil {
		return 0, &fs.PathError{Op: "statfs", Path: dir, Err: err}
	}
	return min(int64(stat.Bavail)*blockSize(&stat), quotaRoom(dir)), nil
}

// Lock implements FS.
func (OS) Lock(dir string) (io.Closer, error) {
	lock := flock.New(filepath.Join(dir, "lock"))
	taken, err := lock.TryLock()
	if err == nil && !taken {
		err = ErrLocked
	}
	if err != nil {
		return nil, fmt.Errorf("lock %s: %w", dir, err)
	}
	return lock, nil
}

type osFile struct {
	*os.File
	opened fs.FileInfo
	direct *os.File // The same file, or nil: see BypassCache.
}

func (f *osFile) CheckName() error {
	named, err := os.Stat(f.Name())
	if errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(f.opened, named) {
		return fmt.Errorf("%s: %w", f.Name(), ErrDetached)
	}
	return err
}

func (f *osFile) hasOneName() (bool, error) {
	var name unix.Stat_t
	err := unix.Lstat(f.Name(), &name)
	return err == nil && name.Mode&unix.S_IFMT == unix.S_IFREG && name.Nlink == 1, err
}

func (f *osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
