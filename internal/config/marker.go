package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"tidewater/internal/store/disk"
	"tidewater/internal/store/owner"
	"tidewater/protocol"
)

// A marker is a file that says that a key has never run. Only such a key may help to make a
// network's first block, so keys that come back from a backup begin no second history.
// Its lines are the public key, its own origin, which no copy shares, and its path. One made by hand is empty.
const markerSuffix = ".new"

// origin tells a file from its copies. The machine's boot tells it from itself in an image of the disk.
type origin struct {
	inode uint64
	born  time.Time
	boot  string
}

func (o origin) String() string {
	return fmt.Sprintf("version 2 inode %d born %d boot %s", o.inode, o.born.UnixNano(), o.boot)
}

// marker is what one says. Any part may be missing.
type marker struct {
	key          *protocol.PublicKey
	origin, path string
}

func readMarker(path string) (marker, error) {
	text, err := ReadText(path)
	head, at, _ := strings.Cut(string(text), "\nat ")
	words := strings.Fields(head)
	if err != nil || len(words) == 0 {
		return marker{}, err
	}
	m := marker{new(protocol.PublicKey), strings.Join(words[1:], " "), strings.TrimSuffix(at, "\n")}
	if m.key.UnmarshalText([]byte(words[0])) != nil {
		return marker{}, fmt.Errorf("%s is not the marker of a new key", path)
	}
	return m, nil
}

func writeMarker(path string, key protocol.PublicKey) error {
	path, err := filepath.Abs(behindLinks(path))
	if err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), ".marker")
	if err != nil {
		return err
	}
	origin, err := originOf(file.Name())
	if err == nil {
		_, err = fmt.Fprintf(file, "%v\n%v\nat %s\n", key, origin, path)
	}
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return moveFile(file.Name(), path)
}

// dataMarker is where MarkNewKey writes, since the key's folder may be read-only.
func (s Settings) dataMarker() string { return filepath.Join(s.DataDir, "key"+markerSuffix) }

// MarkNewKey records a person's word that key has never run, and returns the marker's path.
func (s Settings) MarkNewKey(of owner.Owner, key protocol.PublicKey) (string, error) {
	if _, path, err := s.note(of, keyNoteSuffix).read(); err != nil {
		return "", err
	} else if path != "" {
		return "", fmt.Errorf("%s shows that this operator has run, and a second history would give out its positions again; only for a network with a new name, delete that file first", path)
	}
	if err := s.spendOriginals(key); err != nil {
		return "", err
	}
	if err := (disk.OS{}).MkdirAll(s.DataDir); err != nil {
		return "", fmt.Errorf("data_dir: %w", err)
	}
	return s.dataMarker(), writeMarker(s.dataMarker(), key)
}

// spendOriginals removes the key's markers from the folder that it was copied from, since no start here would.
// A copy of a marker names that folder. If only the key was copied, it is usually the working one.
func (s Settings) spendOriginals(key protocol.PublicKey) error {
	originals := []string{filepath.Base(s.Key) + markerSuffix}
	for _, path := range s.markerPaths() {
		if m, _ := readMarker(path); m.path != "" {
			originals = append(originals, m.path)
		}
	}
	for _, path := range originals {
		if _, err := os.Stat(path); err != nil || s.ownsMarker(path) {
			continue
		}
		m, err := readMarker(path)
		if m.key != nil && *m.key == key && checkOrigin(path, m.origin) == nil {
			err = spendMarker(behindLinks(path))
		} else if !errors.Is(err, fs.ErrPermission) {
			continue
		}
		if err != nil {
			return fmt.Errorf("delete %s first, which would still call the key new after it has run: %w", path, err)
		}
	}
	return nil
}

// ownsMarker reports whether a start looks at a path.
func (s Settings) ownsMarker(path string) bool {
	return slices.ContainsFunc(s.markerPaths(), func(own string) bool {
		a, _ := os.Stat(filepath.Dir(behindLinks(own)))
		b, _ := os.Stat(filepath.Dir(behindLinks(path)))
		return os.SameFile(a, b) && filepath.Base(behindLinks(own)) == filepath.Base(behindLinks(path))
	})
}

func (s Settings) markerPaths() []string {
	return []string{s.Key + markerSuffix, behindLinks(s.Key) + markerSuffix, s.dataMarker()}
}

// Markers are the files that say that an operator's key has never run.
type Markers []string

// FindMarkers returns those of key, and a warning for each file that does not count as one.
func (s Settings) FindMarkers(key protocol.PublicKey) (markers Markers, warnings []string) {
	seen := map[string]bool{}
	for _, path := range s.markerPaths() {
		path = behindLinks(path)
		if seen[path] {
			continue
		}
		seen[path] = true
		if err := checkMarker(path, key); err == nil {
			markers = append(markers, path)
		} else if !errors.Is(err, fs.ErrNotExist) {
			warnings = append(warnings, fmt.Sprintf("key: %v, so it is ignored", err))
		}
	}
	return markers, warnings
}

func checkMarker(path string, key protocol.PublicKey) error {
	m, err := readMarker(path)
	if err != nil {
		return err
	}
	if m.key != nil && *m.key != key {
		return fmt.Errorf("%s is the marker of another key", path)
	}
	if err := checkOrigin(path, m.origin); err != nil {
		return err
	}
	// A marker that cannot be removed would declare the key new after every
	// restore.
	if err := unix.Access(filepath.Dir(path), unix.W_OK); err != nil {
		return fmt.Errorf("the node could not remove the marker %s (%w)", path, err)
	}
	return nil
}

func checkOrigin(path, named string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	actual, err := originOf(path)
	if err != nil {
		return err
	}
	// A restored file was last written before it was born.
	if byHand := info.Size() == 0 && !info.ModTime().Before(actual.born); !byHand && named != actual.String() {
		return fmt.Errorf("the marker %s may come from a backup: it is a copy, or is older than this release or the machine's last boot", path)
	}
	return nil
}

// NeverRan reports whether the key had a marker at the start.
func (m Markers) NeverRan() bool { return len(m) > 0 }

// MarkRun removes the markers durably.
func (m Markers) MarkRun() error {
	for _, path := range m {
		if err := spendMarker(path); err != nil {
			return fmt.Errorf("the key may not sign while it has a marker: %w", err)
		}
	}
	return nil
}

// spendMarker also spoils the file under its other names, as in a backup made of hard links.
func spendMarker(path string) error {
	file, err := openIfHardLinked(path)
	if file != nil {
		err = errors.Join(file.Truncate(int64(len(protocol.PublicKey{}.String()))), file.Sync(), file.Close())
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return removeFile(path)
}
