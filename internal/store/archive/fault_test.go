package archive

import (
	"errors"
	"strings"
	"testing"

	"tidewater/internal/store/disk"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

func TestField05PowerCutAtEveryStep(t *testing.T) {
	t.Parallel()
	options := Options{TableEntries: 16, RetainBytes: 16 << 10, RecentBytes: 1}
	truth := newRig(t, disk.NewMemory(0), options)
	for i := range 30 {
		truth.next(i * 7 % 20)
	}
	for seed := range uint64(2) {
		for step, failed := 1, true; failed; step++ {
			fsys := disk.NewMemory(seed<<16 + uint64(step))
			r := *truth
			r.fsys, r.files.FileBytes = fsys, 4<<10
			fsys.FailAt(step)
			var durable uint64
			err := r.start(options)
			for i := 0; err == nil && i < len(r.blocks); i++ {
				r.add(r.blocks[i])
				if _, err = r.log.Sync(); err == nil {
					durable, err = r.Size(), r.Maintain()
				}
			}
			if failed = err != nil; failed && !errors.Is(err, disk.ErrInjected) {
				t.Fatal(err)
			}
			fsys.Crash()
			check(t, r.start(options))
			if holes := r.Holes(Range{r.First(), durable}); len(holes) > 0 || r.damages > 0 || durable > 0 && r.First() >= durable {
				t.Fatalf("step %d: holes %v from %d below %d, %d damages", step, holes, r.First(), durable, r.damages)
			}
			r.expectFeed(r.First(), durable)
			for _, b := range r.blocks {
				r.add(b)
			}
			r.expectFeed(r.First(), r.total())
		}
	}
}

// heal reads all of the feed, refetching holes as backfill would.
func (r *rig) heal() {
	r.Helper()
	r.add(r.blocks[len(r.blocks)-1])
	for at, attempts := uint64(0), 0; at < r.total(); at++ {
		p, err := r.Lookup(r.entries[at].ID)
		if err == nil {
			r.judge(p, at)
			continue
		}
		expectCode(r, err, protocol.CodeNotHeld)
		if attempts++; len(r.Missing()) == 0 || r.damages == 0 || attempts > 3 {
			r.Fatalf("position %d: holes %v, %d damages, attempt %d", at, r.Missing(), r.damages, attempts)
		}
		for _, b := range r.blocks {
			check(r, r.Import(b.Proven()))
		}
		at--
	}
}

// smallClosedRig has every kind of record, in few enough bytes to damage each in turn.
func smallClosedRig(t *testing.T) (*rig, *disk.Memory) {
	original := disk.NewMemory(1)
	truth := newRig(t, original, Options{TableEntries: 8, RecentBytes: 1})
	truth.files.FileBytes = 2 << 10
	truth.restart()
	truth.grow(3, 4, 5, 2, 6, 1)
	check(t, truth.log.Close())
	return truth, original
}

func TestField01DamageIsNeverServedAndIsRefetched(t *testing.T) {
	t.Parallel()
	truth, original := smallClosedRig(t)
	noticed := 0
	for _, name := range original.Names() {
		for offset := int64(0); strings.HasSuffix(name, ".log"); offset += 5 {
			r, fsys := *truth, original.Copy()
			if !fsys.Corrupt(name, offset) {
				break
			}
			r.fsys = fsys
			check(t, r.start(truth.options))
			if p, err := r.Feed(0); err == nil {
				r.judge(p, 0)
			}
			r.heal()
			r.restart()
			r.expectFeed(0, r.total())
			noticed += min(r.damages, 1)
		}
	}
	if noticed < 500 {
		t.Fatalf("only %d flips were noticed", noticed)
	}
}

func TestField06RetentionLevelsOffAndSaysPruned(t *testing.T) {
	const retain = 128 << 10
	fsys := disk.NewMemory(1)
	r := newRig(t, fsys, Options{RetainBytes: retain, TableEntries: 10, RecentBytes: 1})
	r.feed.Step = protocol.Second
	for i := range 1200 {
		r.grow(10 * (1 - i/600)) // Loaded, then idle.
		r.log.Append(wal.KindSegment, make([]byte, 1000))
		r.NoteCheckpoint(uint64(i+1), r.log.End())
		r.sync()
		check(t, r.Maintain())
		if fsys.Used() > 3*retain/2 || len(r.shelves) > 2 {
			t.Fatalf("block %d: %d bytes on disk, %d shelves", i, fsys.Used(), len(r.shelves))
		}
		if i%50 != 49 {
			continue
		}
		first := r.First()
		r.restart()
		if r.First() != first || first == 0 || len(r.Missing()) > 0 || r.damages > 0 || i < 600 && r.total()-first < 50 {
			t.Fatalf("block %d: the feed starts at %d, and at %d before the restart; holes %v", i, r.First(), first, r.Missing())
		}
		r.expectFeed(first, r.total())
		_, err := r.Feed(first - 1)
		expectCode(t, err, protocol.CodePruned)
		_, err = r.Lookup(r.entries[first-1].ID)
		expectCode(t, err, protocol.CodePruned)
		_, _, err = r.Checkpoint(1)
		expectCode(t, err, protocol.CodePruned)
	}
}

func TestField19PruningSparesWhatIsNeeded(t *testing.T) {
	r := newRig(t, disk.NewMemory(1), Options{RetainBytes: 64 << 10, TableEntries: 10, RecentBytes: 1})
	pass := func() {
		r.Helper()
		r.log.Append(wal.KindSegment, make([]byte, 200<<10))
		r.grow(0)
		r.log.SetMark(wal.OwnerReplica, r.log.End())
		r.sync()
		check(t, r.Maintain())
	}
	r.grow(10, 10)
	pass()
	if r.log.Pruned() {
		t.Fatal("pruned before the replica set a floor")
	}

	// A body waits long for its page. The floor guards it first, then the page does.
	late := r.next(10)
	locs := late.Log(r.log)
	r.log.Append(wal.KindSegment, make([]byte, 200<<10))
	// These fill half the retained size, so no earlier position is kept for its own sake.
	r.feed.PayloadBytes = 4000
	r.grow(10)
	r.SetFloor(locs[7], 20)
	pass()
	check(t, r.Append(pageOf(late, locs)))
	r.SetFloor(r.log.End(), 30)
	r.sync()
	check(t, r.Maintain())
	if r.First() != 20 {
		t.Fatalf("the feed starts at %d", r.First())
	}
	r.expectFeed(20, 30)

	// The window is kept however old it is, and until the next floor is durable.
	r.SetFloor(r.log.End(), 25)
	pass()
	r.log.Append(wal.KindCheckpoint)
	r.SetFloor(r.log.End(), 30)
	check(t, r.Maintain())
	r.expectFeed(20, 30)
	pass()
	if r.First() != 30 {
		t.Fatalf("the feed starts at %d", r.First())
	}
}

func TestMissingRespectsRetention(t *testing.T) {
	r := newRig(t, disk.NewMemory(1), Options{RetainBytes: 256 << 10})
	r.next(5000)
	r.feed.PayloadBytes = 4000
	r.grow(20)
	if holes := r.Missing(); len(holes) != 1 || holes[0] != (Range{0, 5000}) {
		t.Fatalf("holes %v", holes)
	}
	r.grow(20)
	if holes := r.Missing(); len(holes) != 0 || r.First() != 5000 {
		t.Fatalf("holes %v, and the feed starts at %d", holes, r.First())
	}
	r.SetFloor(r.log.End(), 100)
	if holes := r.Missing(); holes[0].From != 100 {
		t.Fatalf("holes %v leave out the window", holes)
	}
}
