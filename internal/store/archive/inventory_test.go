package archive

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/store/disk"
)

// interrupted returns a folder that had three outages. It is smaller than the retained size, and larger than the window.
func interrupted(t *testing.T) (*rig, *disk.Memory) {
	fsys := disk.NewMemory(1)
	r := newRig(t, fsys, Options{RecentBytes: 1, TableEntries: 20})
	for range 3 {
		for range 10 {
			r.next(10)
		}
		r.backfill()
		r.grow(slices.Repeat([]int{10}, 20)...)
	}
	r.sync()
	r.options.RetainBytes = r.log.Size() * 5 / 4
	check(t, errors.Join(r.Maintain(), r.log.Close()))
	return r, fsys
}

func nameOf(fsys *disk.Memory, suffix string) string {
	names := fsys.Names()
	return names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, suffix) })]
}

func TestAnyFileThatVanishesIsDamageUntilItIsFetchedAgain(t *testing.T) {
	truth, original := interrupted(t)
	for _, name := range original.Names() {
		if !strings.HasSuffix(name, ".volume") && !strings.HasSuffix(name, ".log") {
			continue
		}
		r, fsys := *truth, original.Copy()
		r.fsys = fsys
		check(t, fsys.Remove(name))
		start := func() {
			check(t, r.start(truth.options))
			gaps, err := r.log.Gaps() // As the scrub does.
			check(t, err)
			for _, gap := range gaps {
				check(t, r.Inspect(gap.At, gap.Resume))
			}
		}
		for range 2 {
			start()
			check(t, errors.Join(r.Append(Page{Certificate: r.blocks[len(r.blocks)-1].Proven().Certificate}), r.Maintain()))
			if holes := r.Holes(Range{To: r.total()}); len(r.LeftOut()) > 0 || !slices.Equal(r.Missing(), holes) || len(holes) > 0 && r.damages == 0 {
				t.Fatalf("without %s it lacks %v, wants %v, calls %v pruned, and told of %d damages", name, holes, r.Missing(), r.LeftOut(), r.damages)
			}
			r.sync()
			fsys.Crash()
		}
		start()
		r.backfill()
		if r.restart(); r.Vanished() {
			t.Errorf("without %s, what is mended is still damage", name)
		}
		r.expectFeed(0, r.total())
	}
}

func TestAFolderWithNoInventoryStillMissesAVolumeBetweenFilesOfTheLog(t *testing.T) {
	r, fsys := interrupted(t)
	check(t, errors.Join(fsys.Remove(nameOf(fsys, "inventory")), fsys.Remove(volumeNames(fsys)[1])))
	r.options.RetainBytes /= 2
	if check(t, r.start(r.options)); len(r.LeftOut()) > 0 || !r.Vanished() {
		t.Errorf("it calls %v pruned", r.LeftOut())
	}
}

func TestASpoiltVolumeStaysUntilItIsMended(t *testing.T) {
	r, fsys := backfilled(t, 100, Options{Keep: func() (uint64, uint64) { return 0, 0 }})
	last := len(r.volumes) - 1
	name, file := volumeNames(fsys)[last], r.volumes[last].file
	check(t, r.log.Close())
	fsys.Corrupt(name, int64(file.To-file.From)-1)
	r.options.RetainBytes = 64 << 10
	check(t, r.start(r.options))
	if check(t, r.Maintain()); !slices.Contains(fsys.Names(), name) {
		t.Fatal("it has deleted what may be the last copy")
	}
	r.backfill()
	if check(t, r.Maintain()); slices.Contains(fsys.Names(), name) {
		t.Error("it keeps the file for good")
	}
	r.expectFeed(0, r.total())
}

func TestTheReportsOfAVolumeThatVanishedAreLostUntilTheyAreStoredAgain(t *testing.T) {
	fsys := disk.NewMemory(1)
	r := newRig(t, fsys, Options{})
	all := []Range{{1, 5}, {5, 9}, {9, 12}}
	store := func(blocks Range) {
		_, err := r.StoreBundle(Bundle{Blocks: blocks}, []byte("reports"))
		check(t, errors.Join(err, r.Seal()))
	}
	for _, blocks := range all {
		store(blocks)
	}
	for _, blocks := range all {
		check(t, fsys.Remove(volumeNames(fsys)[0]))
		for range 2 {
			if r.restart(); !slices.Equal(r.LostBlocks(), []Range{blocks}) || !r.Vanished() {
				t.Fatalf("without %v it has lost %v", blocks, r.LostBlocks())
			}
			check(t, r.Maintain())
		}
		store(blocks)
	}
	if r.restart(); r.Vanished() {
		t.Errorf("it has lost %v", r.LostBlocks())
	}
}

func FuzzInventory(f *testing.F) {
	f.Add((&inventory{extents{{Range{1, 5}, anyTable}}, extents{{Range{2, 9}, anyTable}}}).encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		v, _ := decodeInventory(data)
		if again, err := decodeInventory(v.encode()); err != nil || !slices.Equal(again.positions, v.positions) || !slices.Equal(again.blocks, v.blocks) {
			t.Errorf("%v comes back as %v: %v", v, again, err)
		}
	})
}
