package config

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// fileFolder is the folder of a config file, at which the paths in that file start.
type fileFolder struct {
	file string
	err  error // of the first path that could not be resolved
}

// resolve gives the same place by whichever link the folder was reached.
func (f *fileFolder) resolve(name string) string {
	if name == "" || filepath.IsAbs(name) {
		return name
	}
	path, err := startAt(filepath.Dir(f.file), name)
	if err != nil {
		f.err = cmp.Or(f.err, fmt.Errorf("%s: %q: %w", f.file, name, err))
	}
	return path
}

func startAt(folder, name string) (string, error) {
	spelt := filepath.Join(folder, name)
	if strings.HasPrefix(name, "~/") {
		return "", errors.New("~ is not expanded; write the whole path")
	}
	if filepath.IsLocal(name) {
		return spelt, nil
	}
	folder, err := filepath.EvalSymlinks(folder)
	if err != nil {
		return "", err
	}
	path := filepath.Join(folder, name)
	if other, err := os.Stat(spelt); err == nil {
		if meant, err := os.Stat(path); err != nil || !os.SameFile(meant, other) {
			return "", fmt.Errorf("the file's folder is a link, so this may mean %s or %s; write the whole path", path, spelt)
		}
	}
	return path, nil
}
