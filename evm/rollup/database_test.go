package rollup

import (
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/ethereum/go-ethereum/ethdb"
)

// A table is written in the background, also while the database opens. The log and the manifest fail in other ways.
func TestAFullDiskEndsEveryCallWithItsCause(t *testing.T) {
	for _, file := range []string{".sst", ".log", "MANIFEST"} {
		files := vfs.NewMem()
		var full atomic.Bool
		open := func(failed func(error)) (ethdb.KeyValueStore, error) {
			options := databaseOptions(false)
			options.MemTableSize = 64 << 10
			options.FS = errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if full.Load() && op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, file) {
					return syscall.ENOSPC
				}
				return nil
			}))
			return openDatabase("chain", options, failed)
		}
		wantFull := func(when string, err error) {
			if err == nil || !strings.Contains(err.Error(), "no space left") {
				t.Errorf("with no room for %s, %s gives %v", file, when, err)
			}
		}
		told := make(chan error, 100)
		db := must(open(func(err error) { told <- err }))
		must(0, db.Put([]byte("kept"), []byte("1")))
		must(0, db.SyncKeyValue())
		full.Store(true)
		var err error
		for random, began := rand.NewChaCha8([32]byte{}), time.Now(); err == nil && time.Since(began) < time.Minute; {
			value := make([]byte, 8<<10)
			must(random.Read(value))
			if err = db.Put(value[:8], value); err == nil {
				err = db.SyncKeyValue()
			}
		}
		wantFull("a write", err)
		wantFull("the report", <-told)
		wantFull("closing", db.Close())

		restart := func() {
			killed := files
			files = vfs.NewMem()
			must(vfs.Clone(killed, files, "chain", "chain"))
		}
		restart()
		if db, err = open(func(error) {}); err == nil {
			err = db.SyncKeyValue()
		}
		wantFull("a restart", err)
		restart()
		full.Store(false)
		if db = must(open(func(error) {})); string(must(db.Get([]byte("kept")))) != "1" || db.Close() != nil {
			t.Errorf("given room for %s, it has lost what was synced", file)
		}
	}
}
