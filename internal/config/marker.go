package config

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"golang.org/x/sys/unix"

	"tidewater/internal/store/disk"
	"tidewater/protocol"
)

// A marker is a file that says that a key has never run. Only such a key may help to make a
// network's first block, so keys that come back from a backup begin no second history.
// It holds the public key, or nothing.
const markerSuffix = ".new"

// readMarker returns the key that a marker names, if it names one. Any other file is no marker.
func readMarker(path string) (named *protocol.PublicKey, _ error) {
	text, err := ReadText(path)
	if text = bytes.TrimSpace(text); err != nil || len(text) == 0 {
		return nil, err
	}
	named = new(protocol.PublicKey)
	if named.UnmarshalText(text) != nil {
		return nil, fmt.Errorf("%s is not the marker of a new key", path)
	}
	return named, nil
}

func writeMarker(path string, key protocol.PublicKey) error {
	return replaceFile(path, fmt.Appendln(nil, key))
}

// dataMarker is where MarkNewKey writes, since the key's folder may be read-only.
func (s Settings) dataMarker() string { return filepath.Join(s.DataDir, "key"+markerSuffix) }

// MarkNewKey records a person's word that key has never run, and returns the marker's path.
func (s Settings) MarkNewKey(key protocol.PublicKey) (string, error) {
	if err := (disk.OS{}).MkdirAll(s.DataDir); err != nil {
		return "", fmt.Errorf("data_dir: %w", err)
	}
	return s.dataMarker(), writeMarker(s.dataMarker(), key)
}

// Markers are the files that say that an operator's key has never run.
type Markers []string

// FindMarkers returns those of key, and a warning for each file that does not count as one.
func (s Settings) FindMarkers(key protocol.PublicKey) (markers Markers, warnings []string) {
	seen := map[string]bool{}
	for _, path := range []string{s.Key + markerSuffix, behindLinks(s.Key) + markerSuffix, s.dataMarker()} {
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
	named, err := readMarker(path)
	if err != nil {
		return err
	}
	if named != nil && *named != key {
		return fmt.Errorf("%s is the marker of another key", path)
	}
	// A marker that cannot be removed would declare the key new after every
	// restore.
	if err := unix.Access(filepath.Dir(path), unix.W_OK); err != nil {
		return fmt.Errorf("the node could not remove the marker %s (%w)", path, err)
	}
	return nil
}

// NeverRan reports whether the key had a marker at the start.
func (m Markers) NeverRan() bool { return len(m) > 0 }

// MarkRun removes the markers durably.
func (m Markers) MarkRun() error {
	for _, path := range m {
		if err := removeFile(path); err != nil {
			return fmt.Errorf("the key may not sign while it has a marker: %w", err)
		}
	}
	return nil
}
