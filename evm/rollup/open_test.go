package rollup

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/protocol"
)

func copyOf(t *testing.T, dir string) string {
	to := t.TempDir()
	return must(to, os.CopyFS(to, os.DirFS(dir)))
}

// contents leaves out Pebble's lock, which is empty.
func contents(dir string) map[string]string {
	files := map[string]string{}
	for _, entry := range must(os.ReadDir(dir)) {
		files[entry.Name()] = string(must(os.ReadFile(filepath.Join(dir, entry.Name()))))
	}
	delete(files, "LOCK")
	return files
}

func TestADamagedFolderIsRefusedAndLeftAsItIs(t *testing.T) {
	sound := t.TempDir()
	for end := 2; end <= len(lottery); end += 2 { // each start moves the log into a table
		r := open(t, sound)
		r.read(lottery, end-2, end)
		r.finish()
	}
	try := func(name string, damage func(path string) error) {
		dir := copyOf(t, sound)
		must(0, damage(filepath.Join(dir, name)))
		before := contents(dir)
		chain, err := Open(dir, config, protocol.Hash{})
		if err != nil {
			if !maps.Equal(before, contents(dir)) {
				t.Errorf("%s: it changed the folder, and then said: %v", name, err)
			}
			return
		}
		defer chain.Close()
		for number := range uint64(6) {
			if header, err := chain.Header(number); header == nil {
				t.Fatalf("%s: it opened without block %d: %v", name, number, err)
			}
		}
	}
	for name, text := range contents(sound) {
		try(name, os.Remove)
		const places = 8
		for place := range min(places, len(text)) {
			flipped := []byte(text)
			flipped[len(text)*(2*place+1)/(2*places)] ^= 16
			if !strings.HasSuffix(name, ".sst") && !strings.HasPrefix(name, "OPTIONS") { // Pebble checks a table when it reads it
				try(name, func(path string) error { return os.WriteFile(path, flipped, 0o644) })
			}
		}
	}
}

// The folder is from release 0.5.0, which executed the first four positions of lottery, with a restart after two.
func TestAFolderOfTheFirstReleaseGoesOn(t *testing.T) {
	r := open(t, copyOf(t, "testdata/5e0f9c8c"))
	if number := r.chain.CurrentHeader().Number; number.Int64() != 3 || r.chain.Cursor() != 4 {
		t.Fatalf("it opened at block %v and position %d", number, r.chain.Cursor())
	}
	r.read(lottery, 4, len(lottery))
	replayed, _ := replay(t, lottery)
	const released = "0xfca3a32c1d0708df3bff6c6499b497a02975443193a8dfa385d629c7565d0341"
	if got := r.finish().Hash(); got.Hex() != released || replayed.Hash() != got {
		t.Fatalf("it ends at %v, and a replay at %v", got, replayed.Hash())
	}
}

func TestAFolderThatTheFirstReleaseResetIsRefused(t *testing.T) {
	dir := copyOf(t, "testdata/5e0f9c8c")
	chain := must(Open(dir, config, protocol.Hash{}))
	must(config.genesis(protocol.Hash{}).Commit(chain.db, chain.states.TrieDB(), nil))
	must(0, errors.Join(chain.Close(), os.Remove(filepath.Join(dir, markName))))
	if _, err := Open(dir, config, protocol.Hash{}); !errors.Is(err, errDamaged) {
		t.Fatalf("got %v", err)
	}
}
