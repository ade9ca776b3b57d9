package archive

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/store/disk"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// scrub makes one pass, and counts the damaged stretches.
func (r *rig) scrub() (found int) {
	r.Helper()
	for at := wal.Loc(0); at < r.log.Synced(); {
		var err error
		at, err = r.log.Scrub(at, r.log.Synced(), func(int) error { return nil })
		if damage, ok := errors.AsType[*wal.DamageError](err); ok {
			found, err = found+1, r.Inspect(damage.At, damage.Resume)
		}
		check(r, err)
	}
	return found
}

// refetch fills the holes, and reads nothing.
func (r *rig) refetch() {
	r.Helper()
	for _, b := range r.blocks {
		check(r, r.Import(b.Proven()))
	}
	r.sync()
}

func TestAfterAScrubAndARefetchNoReaderMeetsDamage(t *testing.T) {
	t.Parallel()
	truth, original := smallClosedRig(t)
	for _, name := range original.Names() {
		for offset := int64(0); strings.HasSuffix(name, ".log"); offset += 13 {
			r, fsys := *truth, original.Copy()
			r.fsys = fsys
			check(t, r.start(truth.options))
			if !fsys.Corrupt(name, offset) {
				break
			}
			if r.scrub() != 1 || !slices.Equal(r.Damaged(), r.Missing()) {
				t.Fatalf("%s at %d: damaged %v, missing %v", name, offset, r.Damaged(), r.Missing())
			}
			r.refetch()
			if r.scrub(); len(r.Missing())+len(r.Damaged()) > 0 {
				t.Fatalf("%s at %d: the next pass made the holes %v", name, offset, r.Missing())
			}
			r.expectFeed(0, r.total())
			r.restart()
			r.expectFeed(0, r.total())
		}
	}
}

func TestADamagedCatalogOfAnOldShelfIsWrittenAgain(t *testing.T) {
	fsys := disk.NewMemory(1)
	r := newRig(t, fsys, Options{TableEntries: 1, RecentBytes: 1})
	r.files.FileBytes = 1 << 30
	r.restart()
	r.grow(2*shelfTables + 5)
	r.sync()
	if !fsys.Corrupt(fsys.Names()[0], int64(r.shelves[0].loc)) || r.scrub() != 1 || len(r.Missing()) > 0 {
		t.Fatalf("holes %v", r.Missing())
	}
	if r.restart(); len(r.Missing()) > 0 || r.damages > 0 {
		t.Fatalf("holes %v, %d damages", r.Missing(), r.damages)
	}
	r.expectFeed(0, r.total())
}

func TestAnOldestFileThatVanishedIsNotTakenForPruned(t *testing.T) {
	fsys := disk.NewMemory(1)
	r := newRig(t, fsys, Options{TableEntries: 10, RecentBytes: 1})
	r.grow(slices.Repeat([]int{10}, 30)...)
	r.sync()
	check(t, fsys.Remove(fsys.Names()[0]))
	if r.restart(); r.First() != 0 || len(r.Missing()) != 1 || r.Missing()[0].From != 0 {
		t.Fatalf("the feed starts at %d, with holes %v", r.First(), r.Missing())
	}
	r.refetch()
	r.restart()
	r.expectFeed(0, r.total())
}

func TestOnlyHolesThatWillBeFilledInviteARetry(t *testing.T) {
	r := newRig(t, disk.NewMemory(1), Options{RetainBytes: 256 << 10})
	old, newer := r.next(2000), r.next(1000)
	check(t, r.Append(Page{Certificate: newer.Certificate}))
	expect := func(position uint64, byPosition, byID protocol.Code) {
		t.Helper()
		_, err := r.At(position)
		expectCode(t, err, byPosition)
		_, err = r.Lookup(r.entries[position].ID)
		expectCode(t, err, byID)
	}
	expect(2999, protocol.CodeNotHeld, protocol.CodeNotHeld)
	expect(0, protocol.CodeNotHeld, protocol.CodeNotHeld)
	r.SetFloor(r.log.End(), 3000)
	check(t, r.Import(newer.Proven()))
	if len(r.Missing()) > 0 {
		t.Fatalf("holes %v", r.Missing())
	}
	expect(0, protocol.CodePruned, protocol.CodePruned)

	r.options.RetainBytes = 0
	r.restart()
	expect(0, protocol.CodeNotHeld, protocol.CodeNotHeld)
	r.Forgo([]Range{{0, uint64(len(old.Entries))}})
	expect(0, protocol.CodePruned, protocol.CodePruned)
}
