package config

import (
	"os"
	"path/filepath"
	"testing"

	"tidewater/internal/store/owner"
)

func TestAnOperatorNeedsAFolderForItsNotes(t *testing.T) {
	t.Chdir(t.TempDir())
	must(t, os.MkdirAll("data/notes", 0o700))
	must(t, os.Symlink("data/notes", "link"))
	must(t, os.Mkdir("secret", 0o500))
	settings := Settings{Key: "secret/key", DataDir: "data"}
	if os.Getuid() != 0 {
		wantError(t, settings.CheckNotes(), "set notes_dir")
	}
	for folder, want := range map[string]string{"missing": "cannot be written", "data": "within data_dir", "link": "within data_dir"} {
		settings.NotesDir = folder
		wantError(t, settings.CheckNotes(), want)
	}
	settings.NotesDir = "."
	must(t, settings.CheckNotes())
}

func TestANoteThatCannotBeWrittenStopsTheOperator(t *testing.T) {
	settings := Settings{Key: "/secret/key", NotesDir: t.TempDir()}
	stopped := false
	open := func() *KeyNote {
		note, err := settings.OpenKeyNote(owner.Owner{}, nil, func() { stopped = true })
		must(t, err)
		return note
	}
	note := open()
	note.Keep([]byte("first"))
	must(t, note.Close())
	if note = open(); string(note.Last()) != "first" || stopped {
		t.Errorf("the note holds %q, and stopped is %v", note.Last(), stopped)
	}
	must(t, os.RemoveAll(settings.NotesDir))
	note.Keep([]byte("second"))
	wantError(t, note.Close(), "does not run without")
	if !stopped {
		t.Error("the operator ran on")
	}
}

func FuzzNotesAndMarkers(f *testing.F) {
	f.Add("/data\nversion 2\n/\n/data\n/data\n")
	f.Add("2 1 8:1 /a /data rw - ext4 disk rw\n")
	f.Add(testKey(1).Public().String() + "\nversion 2 inode 1 born 2 boot 3\n")
	path := filepath.Join(f.TempDir(), "file")
	f.Fuzz(func(t *testing.T, text string) {
		must(t, os.WriteFile(path, []byte(text), 0o600))
		if text != "" && checkMarker(path, testKey(1).Public()) == nil {
			t.Error("a marker that names no origin of its own counts")
		}
		if v := (Volume{note{path: path}, "/data", "/", "/data", placeIn(text, "/data"), true}); v.check() != nil && v.LastDir() != v.dir {
			t.Error("another folder's note stops the start")
		}
	})
}
