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

// Volume is the mount point of an operator's data folder. If the volume is not
// mounted, the folder looks like a lost or old disk. So each start records the
// folder and its mount point beside the key, and the next start checks them.
type Volume struct {
	note, dir, mount string
}

// CheckVolume fails if the data folder was on a volume that is not mounted now.
// Any other disk may be mounted in its place.
func (s Settings) CheckVolume() (Volume, error) {
	dir, err := filepath.Abs(s.DataDir)
	if err != nil {
		return Volume{}, fmt.Errorf("data_dir: %w", err)
	}
	v := Volume{s.Key + ".volume", dir, mountOf(dir)}
	return v, v.check()
}

func (v Volume) check() error {
	text, err := os.ReadFile(v.note)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("data_dir: %w", err)
	}
	mount, same := strings.CutPrefix(strings.TrimSuffix(string(text), "\n"), v.dir+"\n")
	if same && mount != v.mount && strings.HasPrefix(mount, strings.TrimSuffix(v.mount, "/")+"/") {
		return fmt.Errorf("data_dir: %s was on the volume at %s, which is not mounted; mount it, or to do without it on purpose, delete %s",
			v.dir, mount, v.note)
	}
	return nil
}

// LastDir returns the data folder of the last start, or "" if none is noted.
func (v Volume) LastDir() string {
	text, _ := os.ReadFile(v.note) // CheckVolume has read it
	dir, _, _ := strings.Cut(string(text), "\n")
	return dir
}

// Note records the folder and its volume for the next start.
func (v Volume) Note() error {
	text := v.dir + "\n" + v.mount + "\n"
	if old, _ := os.ReadFile(v.note); string(old) == text {
		return nil
	}
	return replaceFile(v.note, []byte(text))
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
