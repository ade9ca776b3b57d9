package archive

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"

	"tidewater/internal/store/disk"
)

// flaky fails the reads for which fails says so, and changes no byte.
type flaky struct {
	disk.FS
	fails func() bool
}

type flakyFile struct {
	disk.File
	fsys *flaky
}

func (f *flaky) Open(name string) (disk.File, error) {
	file, err := f.FS.Open(name)
	if err != nil {
		return nil, err
	}
	return flakyFile{file, f}, nil
}

func (f flakyFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.fsys.fails() {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(p, offset)
}

func TestAReadErrorAtAStartStopsItAndCostsNothing(t *testing.T) {
	truth, original := smallClosedRig(t)
	for first, failed := int64(1), true; failed; first++ {
		for _, count := range []int64{1, 1000} {
			var reads atomic.Int64
			r, fsys := *truth, original.Copy()
			r.fsys = &flaky{fsys, func() bool { n := reads.Add(1); return first <= n && n < first+count }}
			err := r.start(truth.options)
			if failed = reads.Load() >= first; failed != errors.Is(err, syscall.EIO) {
				t.Fatalf("with %d reads failing from number %d of %d, the start gave %v", count, first, reads.Load(), err)
			}
			fsys.Kill()
			r.fsys = fsys
			check(t, r.start(truth.options))
			if r.expectFeed(0, r.total()); r.damages > 0 {
				t.Fatalf("with %d reads failing from number %d, it found damage", count, first)
			}
		}
	}
}

func TestAReadErrorMakesNoHoleAndIsKnownUntilItPasses(t *testing.T) {
	r, fsys := smallClosedRig(t)
	failing := false
	r.fsys = &flaky{fsys, func() bool { return failing }}
	check(t, r.start(r.options))
	failing = true
	for _, entry := range r.entries {
		if _, err := r.Lookup(entry.ID); !errors.Is(err, syscall.EIO) || !errors.Is(r.log.Reread(), syscall.EIO) {
			t.Fatalf("position %d: %v, and then %v", entry.Position, err, r.log.Reread())
		}
	}
	failing = false
	check(t, r.log.Reread())
	r.expectFeed(0, r.total())
}
