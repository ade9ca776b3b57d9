package config

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"tidewater/internal/store/disk"
	"tidewater/internal/store/owner"
)

// A note is a file outside an operator's data that exposes a disk which is old, empty or not mounted.
type note struct {
	path string
	// besideKey is where it lay before notes_dir was set.
	besideKey string
}

// note names its owner if it lies in notes_dir, which operators may share.
func (s Settings) note(of owner.Owner, suffix string) note {
	n := note{s.Key + suffix, s.Key + suffix}
	if s.NotesDir != "" {
		n.path = filepath.Join(s.NotesDir, fmt.Sprintf("%.16s-%d%s", of.Network, of.Operator, suffix))
	}
	return n
}

// read returns the note's text and its file, or neither if there is none.
func (n note) read() (text []byte, path string, _ error) {
	for _, path := range []string{n.path, n.besideKey} {
		file, err := os.Open(path)
		if errors.Is(err, os.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, "", err
		}
		text, err := io.ReadAll(io.LimitReader(file, maxText))
		return text, path, errors.Join(err, file.Close())
	}
	return nil, "", nil
}

// CheckNotes fails if the operator has nowhere to keep its notes. It changes nothing.
func (s Settings) CheckNotes() error {
	const remedy = "so a later start could not tell an old or unmounted disk; set notes_dir to a lasting, writable folder on another disk than the data"
	folder := cmp.Or(s.NotesDir, filepath.Dir(s.Key))
	if err := unix.Access(folder+"/", unix.W_OK); err != nil {
		return fmt.Errorf("notes_dir: %s cannot be written (%w), %s", folder, err, remedy)
	}
	notes, notesErr := filepath.Abs(folder)
	data, dataErr := filepath.Abs(s.DataDir)
	if err := errors.Join(notesErr, dataErr); err != nil {
		return err
	}
	if within(targetOf(notes), targetOf(data)) {
		return fmt.Errorf("notes_dir: %s is within data_dir, %s", folder, remedy)
	}
	return nil
}

// write writes over the old note if the disk is full, since only a running operator can prune.
func (n note) write(text []byte) error {
	err := replaceFile(n.path, text)
	if errors.Is(err, os.ErrNotExist) { // a stand-in took the temporary file while this process was paused
		err = replaceFile(n.path, text)
	}
	if disk.IsFull(err) {
		if file, openErr := os.OpenFile(n.path, os.O_WRONLY, 0); openErr == nil {
			_, err = file.Write(text)
			err = errors.Join(err, file.Truncate(int64(len(text))), file.Sync(), file.Close())
		}
	}
	if err != nil {
		return fmt.Errorf("notes_dir: the operator does not run without the notes that expose an old or unmounted disk: %w", err)
	}
	return nil
}
