package config

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"tidewater/internal/store/disk"
)

// behindLinks returns the file that path leads to, or path if it leads nowhere.
func behindLinks(path string) string {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		return target
	}
	return path
}

// replaceFile writes the file that path leads to, atomically and durably. Links stay.
func replaceFile(path string, text []byte) error {
	return disk.Replace(disk.OS{}, behindLinks(path), func(w io.Writer) error {
		_, err := w.Write(text)
		return err
	})
}

// removeFile removes a name durably, if it is there.
func removeFile(path string) error {
	if err := os.Remove(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return disk.OS{}.SyncDir(filepath.Dir(path))
}

// moveFile moves a small file durably, also to another volume.
func moveFile(from, to string) error {
	err := os.Rename(from, to)
	if err == nil {
		return errors.Join(disk.OS{}.SyncDir(filepath.Dir(to)), disk.OS{}.SyncDir(filepath.Dir(from)))
	}
	if !errors.Is(err, syscall.EXDEV) {
		return err
	}
	text, err := ReadText(from)
	if err != nil {
		return err
	}
	if err := replaceFile(to, text); err != nil {
		return err
	}
	return removeFile(from)
}

// openIfHardLinked returns the file at path, open for writing, if it has other names too, and else nil.
func openIfHardLinked(path string) (*os.File, error) {
	var info syscall.Stat_t
	if err := syscall.Stat(path, &info); err != nil || info.Nlink == 1 {
		return nil, err
	}
	if err := os.Chmod(path, 0o600); err != nil {
		return nil, err
	}
	return os.OpenFile(path, os.O_WRONLY, 0)
}
