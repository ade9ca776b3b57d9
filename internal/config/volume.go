package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// Volume is where an operator's data folder lies. If its volume is not mounted, the folder
// looks like a lost or old disk. So each start notes where it lay, and the next checks that.
type Volume struct {
	note, dir, mount string
	// target is dir behind its links, and place is its path within its own file system. In a
	// container the folder is a mount point whatever lies behind it, so only its place shows a change.
	target, place string
}

// volumeVersion is a note's second line. Version 1 has only the folder and its mount point.
const volumeVersion = "version 2"

// CheckVolume fails if the data folder was on a volume that is not mounted now.
// Any other disk may be mounted in its place.
func (s Settings) CheckVolume() (Volume, error) {
	dir, err := filepath.Abs(s.DataDir)
	if err != nil {
		return Volume{}, fmt.Errorf("data_dir: %w", err)
	}
	v := Volume{note: s.volumeNote(), dir: dir, mount: mountOf(dir), target: targetOf(dir)}
	if v.place, err = placeOf(v.target); err != nil {
		return Volume{}, fmt.Errorf("data_dir: %w", err)
	}
	return v, v.check()
}

// last returns what the last start noted, as far as it did.
func (v Volume) last() (Volume, error) {
	text, err := ReadText(v.note)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Volume{}, fmt.Errorf("data_dir: %w", err)
	}
	lines := strings.Split(string(text)+"\n\n\n\n", "\n")
	if lines[1] != volumeVersion {
		return Volume{dir: lines[0], mount: lines[1]}, nil
	}
	return Volume{dir: lines[0], mount: lines[2], target: lines[3], place: lines[4]}, nil
}

func (v Volume) check() error {
	last, err := v.last()
	if err != nil || last.dir != v.dir {
		return err
	}
	uncovered := last.mount != v.mount && within(last.mount, v.mount)
	// Another disk in the old one's stead keeps the place, and one mounted further down shortens it.
	rebound := last.target == v.target && v.place != "/" && !strings.HasSuffix(last.place, v.place)
	if uncovered || rebound {
		return fmt.Errorf("data_dir: %s was on the volume at %s, which is not mounted; mount it, or to do without it on purpose, delete %s",
			v.dir, last.mount, v.note)
	}
	return nil
}

// LastDir returns the data folder of the last start, or "" if none is noted.
func (v Volume) LastDir() string {
	last, _ := v.last() // CheckVolume has read it
	return last.dir
}

// Note records the folder and its volume for the next start.
func (v Volume) Note() error {
	text := strings.Join([]string{v.dir, volumeVersion, v.mount, v.target, v.place, ""}, "\n")
	if old, _ := os.ReadFile(v.note); string(old) == text {
		return nil
	}
	return writeNote(v.note, []byte(text))
}

// within reports whether a clean, absolute path is folder or lies below it.
func within(path, folder string) bool {
	return path == folder || strings.HasPrefix(path, strings.TrimSuffix(folder, "/")+"/")
}

// targetOf returns an absolute path behind its links. It need not exist.
func targetOf(path string) string {
	target, err := filepath.EvalSymlinks(path)
	if err != nil {
		return filepath.Join(targetOf(filepath.Dir(path)), filepath.Base(path))
	}
	return target
}

// placeIn looks up a folder's place in the text of Linux's /proc/self/mountinfo.
func placeIn(table, dir string) string {
	unescape := strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`).Replace
	root, point := "/", "/"
	for line := range strings.Lines(table) {
		if fields := strings.Split(line, " "); len(fields) > 4 {
			if at := unescape(fields[4]); within(dir, at) && len(at) >= len(point) {
				root, point = unescape(fields[3]), at
			}
		}
	}
	return filepath.Join(root, strings.TrimPrefix(dir, point))
}

// mountOf returns the highest folder above dir on the same device. dir need not exist.
// It goes by devices, and not by the table of mounts, in which systemd lists every writable folder.
func mountOf(dir string) string {
	mount, err := filepath.EvalSymlinks(dir)
	if err != nil {
		return mountOf(filepath.Dir(dir))
	}
	var own, above syscall.Stat_t
	for mount != "/" && syscall.Stat(mount, &own) == nil && syscall.Stat(filepath.Dir(mount), &above) == nil && own.Dev == above.Dev {
		mount = filepath.Dir(mount)
	}
	return mount
}
