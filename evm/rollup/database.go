package rollup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/ethereum/go-ethereum/ethdb"
)

// database is Pebble as go-ethereum wants it. go-ethereum's own adapter hides the failures of
// Pebble's background work, which is then retried for ever. Here they end every call that waits.
type database struct {
	failed func(error)
	sound  context.Context // ends with Pebble's first failure
	fail   context.CancelCauseFunc

	closing sync.RWMutex // Pebble panics if it is used after Close
	db      *pebble.DB   // nil once closed
}

// openDatabase calls failed if Pebble fails later, whether in a call or by itself.
func openDatabase(dir string, options *pebble.Options, failed func(error)) (ethdb.KeyValueStore, error) {
	d := &database{failed: failed}
	d.sound, d.fail = context.WithCancelCause(context.Background())
	options.Logger = d
	options.EventListener = &pebble.EventListener{
		BackgroundError: d.halt,
		DataCorruption:  func(info pebble.DataCorruptionInfo) { d.note(fmt.Errorf("%w: %w", info.Details, errDamaged)) },
	}
	return d, d.await(func() (err error) {
		d.db, err = pebble.Open(dir, options)
		return err
	})
}

// databaseOptions write files that earlier releases wrote too.
func databaseOptions(readOnly bool) *pebble.Options {
	options := &pebble.Options{
		ReadOnly: readOnly, FormatMajorVersion: pebble.FormatFlushableIngest, CacheSize: cacheMiB << 20, MaxOpenFiles: openFiles,
		MemTableSize: cacheMiB << 20 / memTables, MemTableStopWritesThreshold: memTables,
		L0CompactionThreshold: 2, CompactionConcurrencyRange: func() (int, int) { return 1, runtime.GOMAXPROCS(0) },
	}
	options.TargetFileSizes[0] = 16 << 20
	options.TargetFileSizes[1] = 4 << 20                    // and each deeper level has twice the last
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // deeper levels inherit it
	options.Experimental.ReadSamplingMultiplier = -1        // keys are hashes, so reads say nothing of what to compact
	return options
}

func (d *database) note(err error) {
	d.failed(err)
	d.fail(err)
}

// halt stops one of Pebble's goroutines for good. The folder is then as after a kill.
func (d *database) halt(err error) {
	d.note(err)
	select {}
}

// Infof, Errorf and Fatalf make a pebble.Logger.
func (*database) Infof(string, ...any)                {}
func (*database) Errorf(string, ...any)               {}
func (d *database) Fatalf(format string, args ...any) { d.halt(fmt.Errorf(format, args...)) }

// await runs a call that may write, and leaves it behind if Pebble fails.
func (d *database) await(call func() error) error {
	if d.sound.Err() != nil {
		return context.Cause(d.sound)
	}
	done := make(chan error, 1)
	go func() {
		defer func() {
			if cause := recover(); cause != nil { // as when its log cannot be written
				d.note(fmt.Errorf("%v", cause))
			}
		}()
		done <- call()
	}()
	select {
	case err := <-done:
		return err
	case <-d.sound.Done():
		return context.Cause(d.sound)
	}
}

func (d *database) use(call func(*pebble.DB) error) error {
	d.closing.RLock()
	defer d.closing.RUnlock()
	if d.db == nil {
		return pebble.ErrClosed
	}
	return call(d.db)
}

func (d *database) change(call func(*pebble.DB) error) error {
	return d.use(func(db *pebble.DB) error { return d.await(func() error { return call(db) }) })
}

func (d *database) Close() error {
	d.closing.Lock()
	defer d.closing.Unlock()
	db := d.db
	if d.db = nil; db == nil {
		return nil
	}
	return d.await(db.Close)
}

func (d *database) Get(key []byte) (value []byte, err error) {
	err = d.use(func(db *pebble.DB) error {
		found, closer, err := db.Get(key)
		if err != nil {
			return err
		}
		value = bytes.Clone(found)
		return closer.Close()
	})
	return value, err
}

func (d *database) Has(key []byte) (bool, error) {
	_, err := d.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}

func (d *database) Put(key, value []byte) error {
	return d.change(func(db *pebble.DB) error { return db.Set(key, value, pebble.NoSync) })
}

func (d *database) Delete(key []byte) error {
	return d.change(func(db *pebble.DB) error { return db.Delete(key, pebble.NoSync) })
}

func (d *database) SyncKeyValue() error {
	return d.change(func(db *pebble.DB) error { return db.LogData(nil, pebble.Sync) })
}

// A rollup needs none of these.
func (*database) DeleteRange(_, _ []byte) error { return errors.ErrUnsupported }
func (*database) Compact(_, _ []byte) error     { return errors.ErrUnsupported }
func (*database) Stat() (string, error)         { return "", errors.ErrUnsupported }

func (d *database) NewBatch() ethdb.Batch            { return &batch{d, new(pebble.Batch)} }
func (d *database) NewBatchWithSize(int) ethdb.Batch { return d.NewBatch() }

// batch never reuses its changes, which a call that was left behind may hold.
type batch struct {
	database *database
	changes  *pebble.Batch
}

func (b *batch) Put(key, value []byte) error { return b.changes.Set(key, value, nil) }
func (b *batch) Delete(key []byte) error     { return b.changes.Delete(key, nil) }
func (*batch) DeleteRange(_, _ []byte) error { return errors.ErrUnsupported }
func (b *batch) ValueSize() int              { return b.changes.Len() }
func (b *batch) Reset()                      { b.changes = new(pebble.Batch) }
func (*batch) Close()                        {}

func (b *batch) Write() error {
	changes := b.changes
	return b.database.change(func(db *pebble.DB) error { return db.Apply(changes, pebble.NoSync) })
}

func (b *batch) Replay(to ethdb.KeyValueWriter) error {
	for changes := b.changes.Reader(); ; {
		kind, key, value, more, err := changes.Next()
		switch {
		case !more || err != nil:
			return err
		case kind == pebble.InternalKeyKindSet:
			err = to.Put(key, value)
		default:
			err = to.Delete(key)
		}
		if err != nil {
			return err
		}
	}
}

func (d *database) NewIterator(prefix, start []byte) ethdb.Iterator {
	s := &scan{prefix: prefix}
	s.err = d.use(func(db *pebble.DB) (err error) {
		s.Iterator, err = db.NewIter(&pebble.IterOptions{LowerBound: slices.Concat(prefix, start)})
		return err
	})
	return s
}

// scan visits the keys that have a prefix.
type scan struct {
	*pebble.Iterator // nil if err is set
	err              error
	prefix           []byte
	begun            bool
}

func (s *scan) Next() bool {
	if s.err != nil {
		return false
	}
	step := s.Iterator.Next
	if !s.begun {
		step, s.begun = s.First, true
	}
	return step() && bytes.HasPrefix(s.Key(), s.prefix)
}

func (s *scan) Error() error {
	if s.err != nil {
		return s.err
	}
	return s.Iterator.Error()
}

func (s *scan) Release() {
	if s.err == nil {
		s.err = errors.Join(pebble.ErrClosed, s.Close())
	}
}
