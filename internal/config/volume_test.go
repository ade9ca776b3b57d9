package config

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/knownbug"
	"tidewater/internal/store/owner"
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
			note := note{path: filepath.Join(t.TempDir(), "note")}
			before, now := Volume{note: note, dir: "/mnt/disk1/data", mount: "/mnt/disk1"}, Volume{note: note, dir: test.dir, mount: test.mount}
			must(t, before.check())
			must(t, before.Note())
			if test.refused {
				wantError(t, now.check(), "the volume at /mnt/disk1, which is not mounted")
				must(t, os.Remove(note.path))
			}
			must(t, now.check())
			must(t, now.Note())
			must(t, Volume{note: note, dir: "/other", mount: "/"}.check())
		})
	}
}

func TestAContainerSeesThatTheHostsVolumeIsNotMounted(t *testing.T) {
	const dir = "/var/lib/tide water"
	for name, test := range map[string]struct {
		before, now string
		refused     bool
	}{
		"the bare mount point":         {"8:16 /", "8:1 /var/lib/tidewater", true},
		"a folder below a mount point": {"8:16 /data", "8:1 /mnt/disk/data", true},
		"a bind mount within one disk": {"8:1 /srv/disk", "8:1 /var/lib/tidewater", true},
		"a disk with the same paths":   {"8:16 /var/lib/tidewater", "8:1 /var/lib/tidewater", true},
		"a new disk":                   {"8:16 /data", "8:32 /data", false},
		"a disk of its own":            {"8:1 /var/lib/tidewater", "8:16 /", false},
		"the root's disk, as it was":   {"8:1 /var/lib/tidewater", "8:1 /var/lib/tidewater", false},
	} {
		t.Run(name, func(t *testing.T) {
			note := note{path: filepath.Join(t.TempDir(), "note")}
			bound := func(source string) Volume {
				table := "1 0 0:5 / / rw - overlay overlay rw\n2 1 " + source + ` /var/lib/tide\040water rw - ext4 disk rw` + "\n3 1 8:1 /other /var/lib/tide rw - ext4 disk rw\n"
				return Volume{note: note, dir: dir, mount: dir, target: dir, place: placeIn(table, dir), withNote: strings.HasPrefix(source, "8:1 ")}
			}
			must(t, bound(test.before).Note())
			if err := bound(test.now).check(); test.refused {
				wantError(t, err, "which is not mounted")
			} else {
				must(t, err)
			}
		})
	}
}

func TestAContainerSeesAnUnmountedVolumeAboveItsDataFolder(t *testing.T) {
	v := Volume{note: note{path: filepath.Join(t.TempDir(), "note")}, dir: "/data/d", mount: "/data", target: "/data/d", place: "/srv/data/d"}
	must(t, v.Note())
	v.withNote = true
	wantError(t, v.check(), "the volume at /data, which is not mounted")
}

func TestNotesMayMoveToTheDiskOfTheData(t *testing.T) {
	v := Volume{note: note{path: filepath.Join(t.TempDir(), "note")}, dir: "/data", mount: "/", target: "/data", place: "/data"}
	must(t, v.Note())
	v.withNote = true
	must(t, v.check())
}

func TestAContainerSeesAnUnmountedVolumeThoughItsKeysAreOnAThirdDisk(t *testing.T) {
	note := note{path: filepath.Join(t.TempDir(), "note")}
	on := func(source string) Volume {
		return Volume{note: note, dir: "/data", mount: "/data", target: "/data", place: placeIn("2 1 "+source+" /data rw\n", "/data")}
	}
	var seen error
	for _, volume := range []string{"8:16 /srv/data", "8:16 /a/srv/data"} {
		must(t, on(volume).Note())
		if on("8:1 /srv/data").check() == nil {
			seen = errors.Join(seen, fmt.Errorf("it starts on the folder beneath %s", volume))
		}
	}
	knownbug.Always(t, seen)
}

func TestTheNoteOfAVolumeOutlastsGoingBackAndANewNotesDir(t *testing.T) {
	t.Chdir(t.TempDir())
	volume := func(notesDir string, operator int, mount string) Volume {
		settings := Settings{Key: "key", NotesDir: notesDir}
		return Volume{note: settings.note(owner.Owner{Operator: operator}, ".volume"), dir: fmt.Sprint("/mnt/", operator), mount: mount}
	}
	must(t, volume("", 0, "/mnt").Note())
	if text, _ := os.ReadFile("key.volume"); string(text) != "/mnt/0\n/mnt\n" {
		t.Errorf("the last release cannot read %q", text)
	}
	wantError(t, volume(".", 0, "/").check(), "delete key.volume")
	must(t, os.Remove("key.volume"))
	must(t, volume(".", 0, "/mnt").Note())
	must(t, volume(".", 1, "/mnt").Note()) // another operator shares the folder
	wantError(t, volume(".", 0, "/").check(), "the volume at /mnt")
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
