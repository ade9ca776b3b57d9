package archive

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"

	"tidewater/internal/store/archive/feedtest"
)

func TestAReadErrorAtAStartStopsItAndCostsNothing(t *testing.T) {
	truth, original := smallClosedRig(t)
	for first, failed := int64(1), true; failed; first++ {
		for _, count := range []int64{1, 1000} {
			var reads atomic.Int64
			r, fsys := *truth, original.Copy()
			r.fsys = feedtest.Flaky{FS: fsys, Fails: func() bool { n := reads.Add(1); return first <= n && n < first+count }}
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
	r.fsys = feedtest.Flaky{FS: fsys, Fails: func() bool { return failing }}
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
