package config

import (
	"fmt"
	"os"
	"testing"

	"tidewater/internal/knownbug"
	"tidewater/internal/store/owner"
)

// The key runs from a copy of its folder. The copy is lost, and the operator starts from the original.
func TestAKeyThatRanFromACopyIsNotNewInItsOriginalFolder(t *testing.T) {
	for name, arrange := range map[string]func(*testing.T){
		"the original marker": func(*testing.T) {},
		"a marker that a start-up script makes again": func(t *testing.T) {
			must(t, os.Remove("key.new"))
			must(t, os.WriteFile("key.new", nil, 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			settings, key := Settings{Key: "key", DataDir: "data"}, testKey(1)
			original, copied := t.TempDir(), t.TempDir()
			t.Chdir(original)
			must(t, WriteKey("key", key))
			must(t, os.CopyFS(copied, os.DirFS(original)))

			t.Chdir(copied)
			_, err := settings.MarkNewKey(owner.Owner{}, key.Public())
			must(t, err)
			markers, warnings := settings.FindMarkers(key.Public())
			if !markers.NeverRan() {
				t.Fatalf("the marked copy is not new: %q", warnings)
			}
			must(t, markers.MarkRun())

			t.Chdir(original)
			arrange(t)
			var seen error
			if left, _ := settings.FindMarkers(key.Public()); left.NeverRan() {
				seen = fmt.Errorf("a key that has run counts as new, because of %q", left)
			}
			knownbug.Always(t, seen)
		})
	}
}
