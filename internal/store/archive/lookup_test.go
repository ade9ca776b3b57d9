package archive

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"

	"tidewater/internal/store/archive/feedtest"
	"tidewater/internal/store/disk"
	"tidewater/protocol"
)

func TestWhatWasLeftOutCastsNoDoubtOnLaterIDs(t *testing.T) {
	r := newRig(t, disk.NewMemory(1), Options{From: 5})
	skipped := r.next(5)
	r.grow(1)
	r.feed.Step = 120 * protocol.Second
	r.grow(1)
	r.feed.Step = protocol.Millisecond
	later := r.next(1)
	check(t, r.Maintain())
	_, err := r.Lookup(later.Entries[0].ID)
	expectCode(t, err, protocol.CodeNotFound)
	_, err = r.Lookup(skipped.Entries[4].ID)
	expectCode(t, err, protocol.CodePruned)
}

func TestLookupFromDoubtsEveryHoleFromThereOn(t *testing.T) {
	r := newRig(t, disk.NewMemory(1), Options{From: 5})
	r.next(5)
	r.grow(1)
	r.feed.Step = 120 * protocol.Second
	r.grow(1)
	later := r.next(1).Entries[0].ID
	check(t, r.Maintain())
	_, err := r.LookupFrom(later, 4)
	expectCode(t, err, protocol.CodePruned)
	_, err = r.LookupFrom(later, 5)
	expectCode(t, err, protocol.CodeNotFound)
}

// indexed returns an archive of six sealed tables, whose reads first call what it is given.
func indexed(t *testing.T) (r *rig, memory *disk.Memory, fails *func() bool) {
	memory, fails = disk.NewMemory(1), new(func() bool { return false })
	r = newRig(t, feedtest.Flaky{FS: memory, Fails: func() bool { return (*fails)() }}, Options{TableEntries: 40})
	r.grow(40, 40, 40, 40, 40, 40, 1)
	r.sync()
	r.restart()
	return r, memory, fails
}

func TestAnIndexThatCannotBeReadShowsNoAbsence(t *testing.T) {
	r, _, fails := indexed(t)
	*fails = func() bool { return true }
	if _, err := r.LookupFrom(r.entries[0].ID, 0); !errors.Is(err, syscall.EIO) {
		t.Fatalf("the error is %v", err)
	}
}

func TestADamagedIndexShowsNoAbsence(t *testing.T) {
	r, memory, _ := indexed(t)
	first, _ := r.held.find(0)
	if !memory.Corrupt(fmt.Sprintf("log/%016x.log", r.log.First()), int64(first.table.indexLoc-r.log.First())+1+bucketBytes) {
		t.Fatal("the index is not in the first file")
	}
	for range 2 { // the second time it is a hole
		_, err := r.LookupFrom(r.entries[0].ID, 0)
		expectCode(t, err, protocol.CodeNotHeld)
	}
}

func TestTrapAnEntryThatMovesDuringALookupIsFound(t *testing.T) {
	r, _, fails := indexed(t)
	first, _ := r.held.find(0)
	*fails = func() bool { // the lookup has searched the open table, and reads a later index than the first
		*fails = func() bool { return false }
		_ = r.lose(first.table, everything, damagef("a test"))
		check(t, r.Import(r.blocks[0].Proven()))
		return false
	}
	at := slices.IndexFunc(r.entries[:40], func(e protocol.Entry) bool {
		return slices.ContainsFunc(r.shelves[0].tables[1:], func(t *table) bool { return t.expiries.contain(e.ID.Expiry()) })
	})
	if at < 0 {
		t.Fatal("no later table is read first")
	}
	_, err := r.LookupFrom(r.entries[at].ID, 0)
	check(t, err)
}
