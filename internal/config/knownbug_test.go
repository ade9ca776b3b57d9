package config

import (
	"fmt"
	"testing"

	"tidewater/internal/knownbug"
	"tidewater/internal/store/owner"
)

// All that the key's run left is lost, and somebody marks it again. Nothing tells that from a first start.
func TestAKeyThatHasRunCannotBeMarkedAgainAfterARestore(t *testing.T) {
	settings, key := Settings{Key: "key", DataDir: "data"}, testKey(1)
	t.Chdir(t.TempDir())
	must(t, WriteKey("key", key))
	must(t, Markers{"key.new"}.MarkRun())
	_, _ = settings.MarkNewKey(owner.Owner{}, key.Public())
	var seen error
	if left, _ := settings.FindMarkers(key.Public()); left.NeverRan() {
		seen = fmt.Errorf("a key that has run counts as new, because of %q", left)
	}
	knownbug.Always(t, seen)
}
