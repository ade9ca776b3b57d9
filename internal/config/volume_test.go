package config

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestOnlyAVolumeThatIsNotMountedStopsAStart(t *testing.T) {
	for name, test := range map[string]struct {
		dir, mount string
		refused    bool
	}{
		"the same or a new disk":  {"/mnt/disk1/data", "/mnt/disk1", false},
		"a disk of its own":       {"/mnt/disk1/data", "/mnt/disk1/data", false},
		"a link to another disk":  {"/mnt/disk1/data", "/mnt/disk", false},
		"another folder":          {"/srv/data", "/", false},
		"the root shows through":  {"/mnt/disk1/data", "/", true},
		"a volume above it shows": {"/mnt/disk1/data", "/mnt", true},
	} {
		t.Run(name, func(t *testing.T) {
			note := filepath.Join(t.TempDir(), "note")
			before, now := Volume{note, "/mnt/disk1/data", "/mnt/disk1"}, Volume{note, test.dir, test.mount}
			must(t, before.check())
			must(t, before.Note())
			if test.refused {
				wantError(t, now.check(), "the volume at /mnt/disk1, which is not mounted")
				must(t, os.Remove(note))
			}
			must(t, now.check())
			must(t, now.Note())
			must(t, Volume{note, "/other", "/"}.check())
		})
	}
}

// /dev is a volume on every system that Tidewater runs on.
func TestAFolderThatIsYetToBeMadeIsOnTheVolumeAboveIt(t *testing.T) {
	link := filepath.Join(t.TempDir(), "link")
	must(t, os.Symlink("/dev", link))
	for dir, want := range map[string]string{"/": "/", "/no such/folder": "/", "/dev/no such/folder": "/dev", link + "/data": "/dev"} {
		if got := mountOf(dir); got != want {
			t.Errorf("%s is on %s, want %s", dir, got, want)
		}
	}
}

// A node erases its retired key, and notes its volume, in the key's folder.
func TestTheUnitMayWriteTheKeysFolderAndNotTheSettings(t *testing.T) {
	settings, err := Load("../../deploy/tidewater.toml", Settings{})
	must(t, err)
	unit, err := os.ReadFile("../../deploy/tidewater.service")
	must(t, err)
	folder := strings.Replace(filepath.Dir(settings.Key), "../../deploy", "/etc/tidewater", 1)
	if folder == "/etc/tidewater" || !slices.Contains(strings.Split(string(unit), "\n"), "ReadWritePaths=-"+folder) {
		t.Errorf("the key is in %s, and the unit is:\n%s", folder, unit)
	}
}
