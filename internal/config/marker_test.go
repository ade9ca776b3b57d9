package config

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"tidewater/internal/store/owner"
)

func TestOnlyItsOwnMarkerCallsAKeyNew(t *testing.T) {
	settings := Settings{Key: "key", DataDir: "data"}
	for name, test := range map[string]struct {
		arrange  func(*testing.T)
		neverRan bool
		warning  string
	}{
		"as made":      {func(*testing.T) {}, true, ""},
		"empty marker": {func(t *testing.T) { must(t, os.Truncate("key.new", 0)) }, true, ""},
		"behind a link": {func(t *testing.T) {
			must(t, os.Rename("key.new", "secret.new"))
			linkTo(t, "key", "secret")
		}, true, ""},
		"from a backup, and keygen is tried again": {func(t *testing.T) {
			must(t, os.Remove("key.new"))
			wantError(t, WriteKey("key", testKey(1)), "already exists")
		}, false, ""},
		"a copy": {func(t *testing.T) {
			must(t, os.CopyFS("../backup", os.DirFS(".")))
			t.Chdir("../backup")
		}, false, "may come from a backup"},
		"a hard link, after the key has run": {func(t *testing.T) {
			must(t, os.Link("key.new", "backup"))
			must(t, Markers{"key.new"}.MarkRun())
			must(t, os.Rename("backup", "key.new"))
		}, false, "may come from a backup"},
		"an image of the disk": {func(t *testing.T) {
			earlier, err := originOf("key.new")
			must(t, err)
			earlier.boot = "another"
			must(t, os.WriteFile("key.new", fmt.Appendln(nil, testKey(1).Public(), earlier), 0o600))
		}, false, "may come from a backup"},
		"of the last release": {func(t *testing.T) {
			must(t, os.WriteFile("key.new", fmt.Appendln(nil, testKey(1).Public()), 0o600))
		}, false, "may come from a backup"},
		"empty, and restored": {func(t *testing.T) {
			must(t, os.Truncate("key.new", 0))
			must(t, os.Chtimes("key.new", time.Time{}, time.Unix(-1, 0)))
		}, false, "may come from a backup"},
		"marked by hand after a run": {func(t *testing.T) {
			must(t, os.Rename("key.new", "key.signed"))
			_, err := settings.MarkNewKey(owner.Owner{}, testKey(1).Public())
			wantError(t, err, "has run")
		}, false, ""},
		"marked by hand": {func(t *testing.T) {
			must(t, os.Remove("key.new"))
			_, err := settings.MarkNewKey(owner.Owner{}, testKey(1).Public())
			must(t, err)
		}, true, ""},
		"restored over a fresh key": {func(t *testing.T) { must(t, writeMarker("key.new", testKey(2).Public())) }, false, "another key"},
		"a private key has the marker's name": {func(t *testing.T) {
			must(t, os.Rename("key", "key.new"))
			wantError(t, WriteKey("key", testKey(2)), "move it away")
		}, false, "not the marker"},
		"read-only": {func(t *testing.T) {
			if os.Getuid() == 0 {
				t.Skip("root can write any folder")
			}
			must(t, os.Chmod(".", 0o500))
			t.Cleanup(func() { must(t, os.Chmod(".", 0o700)) })
		}, false, "could not remove"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Chdir(t.TempDir())
			must(t, WriteKey("key", testKey(1)))
			test.arrange(t)
			markers, warnings := settings.FindMarkers(testKey(1).Public())
			if said := strings.Join(warnings, ""); markers.NeverRan() != test.neverRan || !strings.Contains(said, test.warning) || test.warning == "" && said != "" {
				t.Errorf("found %q, with warnings %q", markers, warnings)
			}
			must(t, markers.MarkRun())
			if left, _ := settings.FindMarkers(testKey(1).Public()); left.NeverRan() {
				t.Errorf("a run left %q", left)
			}
		})
	}
}

func TestTheUnitMakesNoDataFolder(t *testing.T) {
	settings, err := Load("../../deploy/tidewater.toml", Settings{})
	must(t, err)
	unit, err := ReadText("../../deploy/tidewater.service")
	must(t, err)
	if strings.Contains(string(unit), "StateDirectory=") || !strings.Contains(string(unit), "\nReadWritePaths=-"+settings.DataDir+"\n") {
		t.Errorf("the unit must let the node write %s, and not make it", settings.DataDir)
	}
}

func TestAKeyThatIsMarkedInACopyIsNotNewInItsOriginalFolder(t *testing.T) {
	for _, withMarker := range []bool{true, false} {
		key, original, copied := testKey(1), t.TempDir(), t.TempDir()
		in := func(dir string) Settings { return Settings{Key: dir + "/key", DataDir: dir + "/data"} }
		must(t, WriteKey(in(original).Key, key))
		must(t, os.CopyFS(copied, os.DirFS(original)))
		if t.Chdir(copied); !withMarker {
			must(t, os.Remove("key.new"))
			t.Chdir(original)
		}
		_, err := in(copied).MarkNewKey(owner.Owner{}, key.Public())
		must(t, err)
		for dir, want := range map[string]bool{copied: true, original: false} {
			if markers, _ := in(dir).FindMarkers(key.Public()); markers.NeverRan() != want {
				t.Errorf("%s has the markers %q", dir, markers)
			}
		}
	}
}
