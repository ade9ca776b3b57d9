package config

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"tidewater/internal/store/disk"
)

// An operator's notes lie outside its data, and expose a disk that is old, empty or not mounted.
func (s Settings) note(suffix string) string {
	if s.NotesDir == "" {
		return s.Key + suffix
	}
	return filepath.Join(s.NotesDir, filepath.Base(s.Key)+suffix)
}

func (s Settings) signedNote() string { return s.note(".signed") }
func (s Settings) volumeNote() string { return s.note(".volume") }

// CheckNotes fails if the operator has nowhere to keep its notes. It changes nothing.
func (s Settings) CheckNotes() error {
	const remedy = "so a later start could not tell an old or unmounted disk; set notes_dir to a lasting, writable folder on another disk than the data"
	folder := filepath.Dir(s.signedNote())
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

// writeNote writes over the old note if the disk is full, since only a running operator can prune.
func writeNote(path string, text []byte) error {
	err := replaceFile(path, text)
	if errors.Is(err, os.ErrNotExist) { // a stand-in took the temporary file while this process was paused
		err = replaceFile(path, text)
	}
	if disk.IsFull(err) {
		if file, openErr := os.OpenFile(path, os.O_WRONLY, 0); openErr == nil {
			_, err = file.Write(text)
			err = errors.Join(err, file.Truncate(int64(len(text))), file.Sync(), file.Close())
		}
	}
	if err != nil {
		return fmt.Errorf("notes_dir: the operator does not run without the notes that expose an old or unmounted disk: %w", err)
	}
	return nil
}
