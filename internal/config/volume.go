package config

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"tidewater/internal/store/disk"
	"tidewater/internal/store/owner"
)

// Volume is where an operator's data folder lies. If its volume is not mounted, the folder
// looks like a lost or old disk. So each start notes where it lay, and the next checks that.
type Volume struct {
	note       note
	dir, mount string
	// target is dir behind its links, and place is its path within its own file system. In a
	// container the folder is a mount point whatever lies behind it, so only its place shows a change.
	target, place string
	// withNote says that it is on the note's own disk. That tells the system's disk from one with the same paths.
	withNote bool
}

// CheckVolume fails if the data folder was on a volume that is not mounted now.
// Any other disk may be mounted in its place.
func (s Settings) CheckVolume(of owner.Owner) (Volume, error) {
	dir, err := filepath.Abs(s.DataDir)
	if err != nil {
		return Volume{}, fmt.Errorf("data_dir: %w", err)
	}
	v := Volume{note: s.note(of, ".volume"), dir: dir, mount: mountOf(dir), target: targetOf(dir)}
	v.withNote = deviceOf(dir) == deviceOf(filepath.Dir(v.note.path))
	if v.place, err = placeOf(v.target); err == nil {
		err = v.check()
	}
	if err != nil {
		return Volume{}, fmt.Errorf("data_dir: %w", err)
	}
	return v, nil
}

// placeNote counts only beside the first note, which earlier releases read too.
func (v Volume) placeNote() note { return note{v.note.path + ".place", v.note.besideKey + ".place"} }

// apartLine ends that note if the folder was on another disk than the note.
const apartLine = "\napart"

// readPair returns a note's first line, the rest, and its file.
func readPair(n note) (first, second, path string, _ error) {
	text, path, err := n.read()
	first, second, _ = strings.Cut(strings.TrimSuffix(string(text), "\n"), "\n")
	return first, second, path, err
}

func writePair(n note, first, second string) error {
	text := first + "\n" + second + "\n"
	if old, _ := os.ReadFile(n.path); string(old) == text {
		return nil
	}
	return n.write([]byte(text))
}

func (v Volume) check() error {
	dir, mount, path, err := readPair(v.note)
	if err != nil || dir != v.dir {
		return err
	}
	target, place, _, err := readPair(v.placeNote())
	place, wasApart := strings.CutSuffix(place, apartLine)
	uncovered := mount != v.mount && within(mount, v.mount)
	// Another disk in the old one's stead keeps the place, and one mounted further down shortens it.
	rebound := target == v.target && (v.place != "/" && !strings.HasSuffix(place, v.place) || v.mount != "/" && wasApart && v.withNote)
	if uncovered || rebound {
		return fmt.Errorf("%s was on the volume at %s, which is not mounted; mount it, or to do without it on purpose, delete %s", v.dir, mount, path)
	}
	return err
}

// LastDir returns the data folder of the last start, or "" if none is noted.
func (v Volume) LastDir() string {
	dir, _, _, _ := readPair(v.note) // CheckVolume has read it
	return dir
}

// Note records the folder and its volume for the next start.
func (v Volume) Note() error {
	place := v.place
	if !v.withNote {
		place += apartLine
	}
	err := writePair(v.placeNote(), v.target, place)
	if disk.IsFull(err) {
		err = nil // an upgrade has no such note to write over, and must start in order to prune
	}
	return errors.Join(err, writePair(v.note, v.dir, v.mount))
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

// deviceOf returns that of a path, or of the nearest folder above it that exists.
func deviceOf(path string) uint64 {
	var stat syscall.Stat_t
	if syscall.Stat(path, &stat) != nil && path != filepath.Dir(path) {
		return deviceOf(filepath.Dir(path))
	}
	return uint64(stat.Dev) //nolint:unconvert // Its type varies by system.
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
