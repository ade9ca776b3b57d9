package config

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tidewater/internal/store/disk"
	"tidewater/internal/store/owner"
)

// CheckData reports whether DataDir has none of the operator's data yet. It fails
// if the folder may not be used, or if its name looks like a slip: an operator that
// starts without its data has a lost disk, and a few of those halt a network.
//
// A slip and an empty disk differ in that after a slip the data is still there,
// under nearly the same name. usual is the default folder.
func (o *Operator) CheckData(usual string) (empty bool, err error) {
	self := owner.Owner{Network: o.Genesis.Network(), Operator: o.Number}
	version, err := self.Check(disk.OS{}, o.DataDir)
	if err != nil {
		return false, fmt.Errorf("data_dir: %w", err)
	}
	if version > 0 {
		return false, nil
	}
	// Nobody mistypes the default, or makes an empty folder by mistyping it.
	entries, err := os.ReadDir(o.DataDir)
	entries = slices.DeleteFunc(entries, func(entry os.DirEntry) bool { return entry.Name() == "lost+found" })
	if o.DataDir == usual || err == nil && len(entries) == 0 {
		return true, nil
	}
	dir, err := filepath.Abs(o.DataDir)
	if err != nil {
		return false, fmt.Errorf("data_dir: %w", err)
	}
	for _, other := range append(lookalikes(dir), usual) {
		if self.Holds(disk.OS{}, other) {
			return false, fmt.Errorf("data_dir: %s has none of this operator's data, but %s has; correct the setting, or to start with no data on purpose, name an empty folder that exists",
				o.DataDir, other)
		}
	}
	return true, nil
}

// lookalikes lists the paths that one slip could have turned into dir: a wrong
// name at any level, or a level too many or too few.
func lookalikes(dir string) (paths []string) {
	for tail := ""; dir != filepath.Dir(dir); {
		dir, tail = filepath.Dir(dir), filepath.Join(filepath.Base(dir), tail)
		name, rest, _ := strings.Cut(tail, string(filepath.Separator))
		paths = append(paths, filepath.Join(dir, rest))
		for _, other := range folders(dir) {
			paths = append(paths, filepath.Join(other, rest), filepath.Join(other, tail))
			if cut, ok := strings.CutPrefix(name, filepath.Base(other)); ok {
				// A slash is missing, or else the last level is.
				paths = append(paths, filepath.Join(other, cut, rest))
				if cut+rest == "" {
					paths = append(paths, folders(other)...)
				}
			}
		}
	}
	return paths
}

func folders(dir string) (paths []string) {
	entries, _ := os.ReadDir(dir) // what cannot be read offers no hint
	for _, entry := range entries {
		if !entry.Type().IsRegular() {
			paths = append(paths, filepath.Join(dir, entry.Name()))
		}
	}
	return paths
}
