package config

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"tidewater/protocol"
)

// linkTo moves a file, and leaves a link in its place.
func linkTo(t *testing.T, path, target string) {
	t.Helper()
	must(t, moveFile(path, target))
	must(t, os.Symlink(target, path))
}

func copiesOf(t *testing.T, key *protocol.PrivateKey, folders ...string) (paths []string) {
	for _, folder := range folders {
		must(t, filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
			if found, _ := ReadKey(path); found != nil && entry.Type().IsRegular() && found.Public() == key.Public() {
				paths = append(paths, path)
			}
			return err
		}))
	}
	return paths
}

func TestARotationErasesTheRetiredKeyThroughLinks(t *testing.T) {
	for name, arrange := range map[string]func(t *testing.T, vault string){
		"no link":          func(*testing.T, string) {},
		"the key":          func(t *testing.T, vault string) { linkTo(t, "key", vault+"/a") },
		"the next key":     func(t *testing.T, vault string) { linkTo(t, "key.next", vault+"/b") },
		"both":             func(t *testing.T, vault string) { linkTo(t, "key", vault+"/a"); linkTo(t, "key.next", vault+"/b") },
		"a link to a link": func(t *testing.T, vault string) { linkTo(t, "key", "middle"); linkTo(t, "middle", vault+"/a") },
		"a hard link":      func(t *testing.T, _ string) { must(t, os.Chmod("key", 0o400)); must(t, os.Link("key", "other")) },
	} {
		t.Run(name, func(t *testing.T) {
			vault := t.TempDir()
			t.Chdir(t.TempDir())
			must(t, WriteKey("key", testKey(1)))
			must(t, WriteKey("key.next", testKey(2)))
			arrange(t, vault)
			home := behindLinks("key")
			must(t, KeyFile("key").Promote())
			if left := copiesOf(t, testKey(1), ".", vault); left != nil {
				t.Errorf("the retired key is still in %q", left)
			}
			// A second copy would outlive the next rotation.
			if now := copiesOf(t, testKey(2), ".", vault); len(now) != 1 || behindLinks(now[0]) != home || behindLinks("key") != home {
				t.Errorf("the new key is in %q, and the last was in %s", now, home)
			}
			if left, _ := filepath.Glob("key.next*"); left != nil {
				t.Errorf("%q are left", left)
			}
		})
	}
}

func TestAKeyThatWasLinkedToTheNextIsNotLost(t *testing.T) {
	t.Chdir(t.TempDir())
	must(t, WriteKey("key", testKey(2)))
	linkTo(t, "key", "key.next")
	must(t, KeyFile("key").Promote())
	_, err := ReadKey("key")
	must(t, err)
}

func TestAGenesisIsRewrittenBehindItsLink(t *testing.T) {
	t.Chdir(t.TempDir())
	g, err := Assemble(testCards(t, "https"), nil, protocol.Params{})
	must(t, err)
	must(t, WriteNew("genesis.json", nil, 0o644))
	linkTo(t, "genesis.json", "shared.json")
	must(t, ReplaceGenesis("genesis.json", g))
	_, err = ReadGenesis("shared.json")
	must(t, err)
}
