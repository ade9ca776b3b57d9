package config

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAConfigFileNamesOneDataFolderThroughAnyLink(t *testing.T) {
	root, err := filepath.EvalSymlinks(t.TempDir())
	must(t, err)
	folder := filepath.Join(root, "volume", "config")
	must(t, os.MkdirAll(folder, 0o700))
	must(t, os.Symlink(folder, filepath.Join(root, "etc")))
	must(t, WriteNew(filepath.Join(folder, "tidewater.toml"), []byte("data_dir = '../data'"), 0o644))
	linked := filepath.Join(root, "etc", "tidewater.toml")
	for _, path := range []string{filepath.Join(folder, "tidewater.toml"), linked} {
		settings, err := Load(path, Settings{})
		must(t, err)
		if want := filepath.Join(root, "volume", "data"); settings.DataDir != want {
			t.Errorf("%s names %s, not %s", path, settings.DataDir, want)
		}
	}

	must(t, os.Mkdir(filepath.Join(root, "data"), 0o700))
	_, err = Load(linked, Settings{})
	wantError(t, err, "write the whole path")
}
