package archive

import (
	"errors"
	"math"
	"slices"
	"strings"
	"syscall"
	"testing"

	"tidewater/internal/store/disk"
	"tidewater/internal/store/wal"
)

// backfill takes the last block as a replica does, and fetches the others, newest first.
func (r *rig) backfill() {
	r.add(r.blocks[len(r.blocks)-1])
	for _, b := range slices.Backward(r.blocks) {
		check(r, r.Import(b.Proven()))
	}
}

func backfilled(t *testing.T, blocks int, options Options) (*rig, *disk.Memory) {
	fsys := disk.NewMemory(1)
	options.RecentBytes = 1
	r := newRig(t, fsys, options)
	for range blocks {
		r.next(10)
	}
	r.backfill()
	r.sync()
	return r, fsys
}

func volumeNames(fsys *disk.Memory) []string {
	return slices.DeleteFunc(fsys.Names(), func(name string) bool { return !strings.HasSuffix(name, ".volume") })
}

func TestARefilledDiskThatIsWhollyFullIsPrunedByUnlinkingAlone(t *testing.T) {
	r, fsys := backfilled(t, 400, Options{Reserve: true, leastRetain: 64 << 10})
	if check(t, r.Maintain()); r.reserve.bytes > 0 || r.log.End() > 8<<10 {
		t.Fatalf("its reserve is %+v, and its log has %d bytes", r.reserve, r.log.End())
	}
	for retain := int64(512 << 10); retain >= 64<<10; retain /= 2 {
		r.options.RetainBytes = retain
		r.restart()
		fsys.SetCapacity(fsys.Used())
		check(t, r.MakeRoom())
		first, written := r.First(), r.log.Written()
		fsys.Crash() // No catalog has told of it.
		check(t, r.start(r.options))
		if size := r.log.Size(); size < retain || size > retain+20<<10 || written > 1<<10 || r.First() != first || r.damages > 0 {
			t.Fatalf("retaining %d it has %d bytes, wrote %d, and keeps the feed from %d and not %d", retain, size, written, r.First(), first)
		}
		if r.expectFeed(first, r.total()); !slices.Equal(r.leftOut.ranges(), []Range{{0, first}}) {
			t.Fatalf("it calls %v pruned", r.leftOut.ranges())
		}
	}
}

func TestAPowerCutAtAnyStepLosesNothingThatWasSealed(t *testing.T) {
	t.Parallel()
	options := Options{RetainBytes: 64 << 10, TableEntries: 20, RecentBytes: 1}
	truth := newRig(t, disk.NewMemory(0), options)
	for range 40 {
		truth.next(10)
	}
	for step, failed := 1, true; failed; step++ {
		r, fsys := *truth, disk.NewMemory(uint64(step))
		r.fsys = fsys
		check(t, r.start(options))
		r.add(r.blocks[12])
		r.sync()
		fsys.FailAt(step)
		var durable Range
		var err error
		for i := 0; i < len(r.blocks) && err == nil; i++ {
			if i <= 12 {
				check(t, r.Import(r.blocks[12-i].Proven())) // The disk's failure is not the source's.
			} else {
				r.add(r.blocks[i])
			}
			given := Range{max(uint64(max(12-i, 0))*10, r.First()), r.Size()}
			if _, err = r.log.Sync(); err == nil && r.Unsealed() == 0 && len(r.Holes(given)) == 0 {
				durable = given
			}
			err = errors.Join(err, r.Maintain())
		}
		if failed = err != nil; !failed && r.First() == 0 {
			t.Fatal("it deleted no volume")
		}
		fsys.Crash()
		check(t, r.start(options))
		if r.expectFeed(max(durable.From, r.First()), durable.To); r.damages > 0 || r.First() > r.due {
			t.Fatalf("step %d: %d damages, and the feed starts at %d", step, r.damages, r.First())
		}
		if i := slices.IndexFunc(fsys.Names(), func(name string) bool { return strings.HasSuffix(name, ".draft") }); i >= 0 {
			t.Fatalf("step %d: %s is left", step, fsys.Names()[i])
		}
	}
}

func TestAFullDiskStopsABackfillAndBlamesNoPeer(t *testing.T) {
	fsys := disk.NewMemory(1)
	r := newRig(t, fsys, Options{})
	old := r.next(10)
	r.grow(1)
	r.sync()
	fsys.SetCapacity(fsys.Used() + 500)
	check(t, r.Import(old.Proven()))
	if err := r.Maintain(); !errors.Is(err, syscall.ENOSPC) || len(r.Missing()) == 0 {
		t.Errorf("Maintain gives %v, and it lacks %v", err, r.Missing())
	}
}

func TestTrapAPageIsLoggedThoughTheDraftHasIt(t *testing.T) {
	fsys := disk.NewMemory(1)
	r := newRig(t, fsys, Options{})
	r.next(10)
	own := r.next(10)
	r.grow(10)
	if check(t, r.Import(own.Proven())); r.Unsealed() != 10 {
		t.Fatalf("%d positions are unsealed", r.Unsealed())
	}
	r.expectFeed(10, 30)
	r.add(own)
	r.sync()
	fsys.Crash()
	check(t, r.start(r.options))
	r.expectFeed(10, 30)
}

func TestPositionsThatWaitForOthersInVainAreSealed(t *testing.T) {
	r := newRig(t, disk.NewMemory(1), Options{})
	r.next(10)
	fetched := r.next(10)
	r.grow(10)
	if check(t, errors.Join(r.Import(fetched.Proven()), r.Maintain(), r.Maintain())); r.Unsealed() > 0 || len(r.log.Volumes()) != 1 {
		t.Errorf("%d positions are unsealed", r.Unsealed())
	}
}

func TestDamageAnywhereInAVolumeIsFoundAndMendedForGood(t *testing.T) {
	t.Parallel()
	truth, original := backfilled(t, 3, Options{})
	check(t, truth.log.Close())
	for offset := int64(0); ; offset += 7 {
		r, fsys := *truth, original.Copy()
		r.fsys = fsys
		running := offset%2 == 0
		if running {
			check(t, r.start(truth.options))
		}
		if !fsys.Corrupt(volumeNames(fsys)[0], offset) {
			return
		} else if !running {
			check(t, r.start(truth.options))
		}
		for v := r.log.Volumes()[0]; v.From < v.To; {
			var err error
			v.From, err = r.log.Scrub(v.From, v.To, func(int) error { return nil })
			if damage, ok := errors.AsType[*wal.DamageError](err); ok {
				err = r.Inspect(damage.At, damage.Resume)
			}
			check(t, err)
		}
		r.backfill()
		r.expectFeed(0, r.total())
		r.restart()
		r.expectFeed(0, r.total())
	}
}

func TestAMissingVolumeIsNotCalledPruned(t *testing.T) {
	for _, retain := range []int64{0, 300 << 10} { // The second has room for all, and a window of less.
		r, fsys := backfilled(t, 100, Options{})
		names := volumeNames(fsys)
		check(t, errors.Join(r.Maintain(), r.log.Close(), fsys.Remove(names[len(names)-2])))
		r.options.RetainBytes = retain
		check(t, r.start(r.options))
		if check(t, r.Maintain()); len(r.LeftOut()) > 0 || len(r.Missing()) != 1 {
			t.Errorf("retaining %d it wants %v, and calls %v pruned", retain, r.Missing(), r.LeftOut())
		}
	}
}

func TestTheOldestVolumeIsMendedIfItsSummaryIsDamaged(t *testing.T) {
	r, fsys := backfilled(t, 100, Options{})
	last := len(r.volumes) - 1
	oldest := r.volumes[last]
	check(t, errors.Join(r.Maintain(), r.log.Close()))
	fsys.Corrupt(volumeNames(fsys)[last], int64(oldest.file.To-oldest.file.From)-1)
	r.options.RetainBytes = 300 << 10 // It has room for all, and a window of less.
	check(t, r.start(r.options))
	if check(t, r.Maintain()); len(r.LeftOut()) > 0 || !slices.Equal(r.Missing(), []Range{{0, oldest.top}}) {
		t.Errorf("it wants %v, and calls %v pruned", r.Missing(), r.LeftOut())
	}
}

func TestRetentionWaitsForWhatItIsToKeep(t *testing.T) {
	var kept uint64
	r, _ := backfilled(t, 100, Options{TableEntries: 20, Keep: func() (uint64, uint64) { return kept, math.MaxUint64 }})
	r.grow(slices.Repeat([]int{10}, 100)...)
	r.options.RetainBytes = 64 << 10
	for r.restart(); kept < 1500; kept += 130 {
		if check(t, r.Maintain()); r.First() > kept || r.First()+100 < kept {
			t.Fatalf("it is to keep the feed from %d, and has it from %d", kept, r.First())
		}
		r.sync()
	}
}

// Earlier releases wrote such a feed again each time that its file was due.
func TestTheFeedOfAQuietNetworkIsCopiedOnlyOnce(t *testing.T) {
	r := newRig(t, disk.NewMemory(1), Options{RetainBytes: 128 << 10, RecentBytes: 1})
	r.grow(10, 10, 10)
	for range 100 {
		r.log.Append(wal.KindSegment, make([]byte, 10<<10))
		r.sync()
		check(t, r.Maintain())
	}
	if r.expectFeed(0, 30); r.log.Written()-uint64(r.log.End()) > 2*r.Weigh(everything) || r.log.Size() > 160<<10 {
		t.Errorf("it wrote %d bytes in all, %d of them to the log, and has %d", r.log.Written(), r.log.End(), r.log.Size())
	}
}

func FuzzSummary(f *testing.F) {
	r := newRig(f, disk.NewMemory(1), Options{})
	r.next(10)
	r.next(10)
	r.backfill()
	r.volumes[0].bundles = []Bundle{{Blocks: Range{1, 2}}}
	f.Add(r.volumes[0].appendSummary(nil))
	f.Fuzz(func(_ *testing.T, summary []byte) {
		if v, err := decodeSummary(summary); err == nil {
			a := newArchive(r.log, r.genesis, Options{})
			a.adopt(v)
			_, _ = (&Volume{a}).Lookup(r.entries[0].ID)
			_, _ = (&Volume{a}).Around(0)
		}
	})
}

func TestPagesThatComeAfterRetentionHasEnoughShareVolumes(t *testing.T) {
	const retain = 1 << 20
	r, fsys := backfilled(t, 400, Options{RetainBytes: retain})
	check(t, r.Maintain())
	if volumes := int64(len(volumeNames(fsys))); r.Unsealed() > 0 || volumes > 2+r.log.Size()/r.volumeBytes() {
		t.Errorf("it has %d volumes for %d bytes, and %d positions are not sealed", volumes, r.log.Size(), r.Unsealed())
	}
}
