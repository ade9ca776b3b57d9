package layers

import (
	"go/build"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// layers are folders of internal, lowest first. Its other folders are small helpers, which lie below them all.
var layers = []string{"core", "store", "net", "door", "replica", "audit", "config", "follower", "node", "localnet", "cli"}

func layerOf(path string) int {
	folder, _, _ := strings.Cut(path, "/")
	return slices.Index(layers, folder)
}

func TestImportsRunOneWay(t *testing.T) {
	const root = "../../internal/"
	downward := 0
	err := filepath.WalkDir(root, func(dir string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() {
			return err
		}
		if sources, _ := filepath.Glob(dir + "/*.go"); len(sources) == 0 {
			return nil
		}
		found, err := build.ImportDir(dir, 0)
		if err != nil {
			return err
		}
		user := strings.TrimPrefix(dir, root)
		for _, path := range found.Imports {
			used, internal := strings.CutPrefix(path, "tidewater/internal/")
			switch {
			case !internal:
			case layerOf(used) > layerOf(user):
				t.Errorf("%s imports %s, which lies above it", user, used)
			case layerOf(used) < layerOf(user):
				downward++
			}
		}
		return nil
	})
	if err != nil || downward == 0 {
		t.Fatalf("found %d imports between layers: %v", downward, err)
	}
}
