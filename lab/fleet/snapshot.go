package fleet

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// Files up to this size may be rewritten in place, so they are copied at once. Larger ones are logs that only grow.
const smallFile = 1 << 20

// snapshot copies a data folder as it is now. The operator is frozen only while the files are opened and measured.
func (p *process) snapshot(data, to string) error {
	p.signal(syscall.SIGSTOP)
	var later []func() error
	err := filepath.WalkDir(data, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		name, err := filepath.Rel(data, path)
		if err != nil {
			return err
		}
		if entry.IsDir() {
			return os.MkdirAll(filepath.Join(to, name), 0o700)
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		info, err := file.Stat()
		if err != nil {
			return errors.Join(err, file.Close())
		}
		finish := func() error { return errors.Join(copyPrefix(filepath.Join(to, name), file, info.Size()), file.Close()) }
		if info.Size() <= smallFile {
			return finish()
		}
		later = append(later, finish)
		return nil
	})
	p.applyPause()
	for _, finish := range later {
		err = errors.Join(err, finish())
	}
	return err
}

func copyPrefix(path string, from *os.File, size int64) error {
	to, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(to, io.LimitReader(from, size))
	return errors.Join(err, to.Close())
}

func replaceFolder(folder, with string) error {
	if err := os.RemoveAll(folder); err != nil {
		return err
	}
	return os.Rename(with, folder)
}
