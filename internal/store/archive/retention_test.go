package archive

import (
	"bytes"
	"encoding/json"
	"errors"
	"log/slog"
	"slices"
	"testing"

	"tidewater/internal/store/disk"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// The whole feed is small enough to be due, and there is no room to write any of it again.
func TestAFullDiskGivesUpNothingThatIsDue(t *testing.T) {
	for _, backfilled := range []bool{false, true} {
		fsys := disk.NewMemory(1)
		r := newRig(t, fsys, Options{TableEntries: 10, RecentBytes: 1})
		for range 20 {
			r.next(10)
		}
		for i, b := range r.blocks {
			if backfilled {
				b = r.blocks[len(r.blocks)-1-i]
			}
			r.add(b)
			r.log.Append(wal.KindSegment, make([]byte, 12<<10))
		}
		r.options.RetainBytes = 128 << 10
		r.restart()
		full := fsys.Used()
		fsys.SetCapacity(full)
		check(t, r.Maintain())
		r.sync()
		lacking := r.Holes(Range{To: r.total()})
		if len(lacking) > 0 {
			t.Fatalf("backfilled: %v; it lacks %v, and has %d bytes of %d", backfilled, lacking, fsys.Used(), full)
		}
		// With a little room it moves them, and deletes their files.
		fsys.SetCapacity(full + 16<<10)
		for range 5 {
			check(t, r.Maintain())
			r.sync()
		}
		r.restart()
		if r.expectFeed(0, r.total()); fsys.Used() > 2*full/3 || r.damages > 0 {
			t.Errorf("backfilled: %v; it has %d bytes of %d, and %d damages", backfilled, fsys.Used(), full, r.damages)
		}
	}
}

func TestDamageOlderThanTheWindowIsMended(t *testing.T) {
	fsys := disk.NewMemory(1)
	r := newRig(t, fsys, Options{RetainBytes: 256 << 10, TableEntries: 10, RecentBytes: 1})
	r.feed.PayloadBytes = 4000
	r.grow(slices.Repeat([]int{1}, 50)...)
	r.sync()
	fsys.Corrupt(fsys.Names()[0], 1000)
	_, err := r.At(0)
	expectCode(t, err, protocol.CodeNotHeld)
	if missing := r.Missing(); r.due < 10 || len(missing) != 1 || missing[0] != (Range{0, 1}) || len(r.LeftOut()) > 0 {
		t.Fatalf("with positions due from %d it wants %v, and has left out %v", r.due, missing, r.LeftOut())
	}
	check(t, r.Import(r.blocks[0].Proven()))
	r.expectFeed(0, r.total())
}

func TestNoIDThatWasNeverFetchedIsDenied(t *testing.T) {
	r := newRig(t, disk.NewMemory(1), Options{RetainBytes: 64 << 10, TableEntries: 10, RecentBytes: 1})
	// The skipped IDs expire at all times, and some after the one that is pruned.
	for range 20 {
		r.next(1)
	}
	r.grow(1)
	r.seal(0)
	for range 10 {
		r.log.Append(wal.KindSegment, make([]byte, 20<<10))
	}
	r.feed.Step, r.feed.PayloadBytes = 120*protocol.Second, 4000
	r.grow(10)
	r.sync()
	check(t, r.Maintain())
	for _, entry := range r.entries[:21] {
		_, err := r.Lookup(entry.ID)
		expectCode(t, err, protocol.CodePruned)
	}
}

func TestAFullDiskIsPrunedThoughTheStartHasAppended(t *testing.T) {
	fsys := disk.NewMemory(1)
	r := newRig(t, fsys, Options{TableEntries: 10, RecentBytes: 1})
	r.grow(slices.Repeat([]int{10}, 100)...)
	mark := r.log.End()
	r.log.SetMark(wal.OwnerReplica, mark)
	r.options.RetainBytes = 64 << 10
	r.restart()
	fsys.SetCapacity(fsys.Used())
	r.log.Append(wal.KindSegment, make([]byte, 1000)) // As the header of a new file would be.
	r.SetFloor(mark, r.total())
	check(t, r.Maintain())
	r.sync()
}

// The first release took a missing file for pruning, and wrote that into its catalogs.
func TestPositionsThatAnEarlierReleaseCalledPrunedAreWantedAgain(t *testing.T) {
	for _, retain := range []int64{0, 1 << 20} {
		r := newRig(t, disk.NewMemory(1), Options{RetainBytes: retain})
		old := r.next(10)
		catalog := appendUint64s([]byte{FormatVersion}, 0, 0, uint64(r.log.End()), 0)
		catalog = appendBounds(appendBounds(catalog, bounds{top: 10}), bounds{})
		r.log.SetMark(wal.OwnerArchive, r.log.Append(wal.KindCatalog, catalog, make([]byte, 4), old.Certificate.Append(nil)))
		r.restart()
		if missing := r.Missing(); !slices.Equal(missing, []Range{{0, 10}}) {
			t.Fatalf("retaining %d it wants %v", retain, missing)
		}
		check(t, r.Import(old.Proven()))
		r.restart()
		if r.expectFeed(0, 10); len(r.LeftOut()) > 0 {
			t.Errorf("it still calls %v pruned", r.LeftOut())
		}
	}
}

func TestALogThatKeptAllShrinksToASmallRetentionAtOnce(t *testing.T) {
	const retain = 64 << 10
	fsys := disk.NewMemory(1)
	r := newRig(t, fsys, Options{RecentBytes: 1})
	r.grow(slices.Repeat([]int{10}, 200)...)
	r.options.RetainBytes = retain
	r.restart()
	for range 5 {
		check(t, r.Maintain())
		r.sync()
	}
	if used := fsys.Used(); used > 3*retain {
		t.Errorf("it takes %d bytes, and should retain %d", used, retain)
	}
	r.expectFeed(r.due, r.total())
}

const fullRetain = 512 << 10

// fillDisk returns an archive whose oldest files hold its window, started on a full disk with a lower setting.
func fillDisk(t *testing.T, quiet bool) *rig {
	fsys := disk.NewMemory(1)
	r := newRig(t, fsys, Options{TableEntries: 100, RecentBytes: 1, Reserve: true, leastRetain: fullRetain})
	if r.feed.PayloadBytes = 2000; quiet {
		for range 30 {
			r.grow(2)
			r.log.Append(wal.KindSegment, make([]byte, 64<<10))
		}
	} else {
		for range 100 {
			r.next(10)
		}
		for _, b := range slices.Backward(r.blocks) {
			r.add(b)
		}
	}
	check(t, r.Maintain())
	r.options.RetainBytes = fullRetain
	r.restart()
	fsys.SetCapacity(fsys.Used())
	return r
}

func TestAWhollyFullDiskIsPrunedAndKeepsItsWindow(t *testing.T) {
	for _, quiet := range []bool{false, true} {
		r := fillDisk(t, quiet)
		due := r.due
		for range 10 {
			check(t, r.Maintain())
			r.sync()
		}
		r.restart()
		if r.expectFeed(due, r.total()); r.log.Size() > 2*fullRetain || r.damages > 0 {
			t.Errorf("quiet: %v; the log has %d bytes, and %d damages", quiet, r.log.Size(), r.damages)
		}
	}
}

// Catching up would take the room that a move still needs.
func TestAStartOnAFullDiskFinishesPruningBeforeAllElse(t *testing.T) {
	r := fillDisk(t, false)
	due := r.due
	check(t, r.MakeRoom())
	if r.expectFeed(due, r.total()); r.log.Size() > 2*fullRetain {
		t.Errorf("the log has %d bytes", r.log.Size())
	}
}

// dropReserve leaves the disk wholly full, as it would be had it filled under the first release.
func (r *rig) dropReserve() *disk.Memory {
	fsys := r.fsys.(*disk.Memory)
	check(r, fsys.Remove("log/reserve"))
	fsys.SetCapacity(fsys.Used())
	return fsys
}

// On a quiet network every file holds part of the window, and after a backfill the oldest hold nothing else.
func TestADiskThatFilledWithoutAReserveIsPruned(t *testing.T) {
	for _, quiet := range []bool{false, true} {
		r := fillDisk(t, quiet)
		r.dropReserve()
		due := r.due
		check(t, r.MakeRoom())
		r.restart()
		if r.expectFeed(due, r.total()); r.log.Size() > 2*fullRetain || r.damages > 0 {
			t.Errorf("quiet: %v; the log has %d bytes, and %d damages", quiet, r.log.Size(), r.damages)
		}
	}
}

func TestADiskIsPrunedThoughTheFilesThatAreDueHoldOnlyItsWindow(t *testing.T) {
	r := fillDisk(t, false)
	retain := int64(r.log.End()) - 400<<10
	r.options.RetainBytes = retain
	r.restart()
	r.dropReserve()
	due := r.due
	check(t, r.MakeRoom())
	r.restart()
	if size := r.log.Size(); !r.log.Pruned() || size < retain*7/8 || size > retain*9/8 || r.damages > 0 {
		t.Errorf("the log has %d bytes from %d on, for a setting of %d, and %d damages", size, r.log.First(), retain, r.damages)
	}
	r.expectFeed(due, r.total())
}

// fillWithTwoTables returns an archive on a full disk that was backfilled with so many blocks, the newest of them in a
// table of their own. A file holds twelve. A restart needs the positions from floor on, counted back from the end.
func fillWithTwoTables(t *testing.T, blocks, inFirstTable int, floor uint64) *rig {
	fsys := disk.NewMemory(1)
	r := newRig(t, fsys, Options{RecentBytes: 1, leastRetain: fullRetain})
	r.feed.PayloadBytes, r.files.FileBytes = 2000, fullRetain/2
	r.restart()
	for range blocks {
		r.next(10)
	}
	for i, b := range slices.Backward(r.blocks) {
		if r.add(b); i == blocks-inFirstTable {
			r.seal(0)
		}
	}
	r.grow(10)
	r.options.RetainBytes = fullRetain
	r.restart()
	fsys.SetCapacity(fsys.Used())
	r.SetFloor(r.log.End(), r.total()-floor)
	return r
}

// The first release sealed few tables, so those with the newest positions may reach back into the backfill.
func TestADiskIsPrunedWhereverItsTablesBegin(t *testing.T) {
	for name, c := range map[string]struct {
		blocks, inFirstTable int
		floor                uint64
	}{
		"the last begins in the second file":       {60, 22, 10},
		"the last begins just before what is kept": {35, 23, 10},
		"a restart needs some of the first":        {60, 22, 30},
	} {
		t.Run(name, func(t *testing.T) {
			r := fillWithTwoTables(t, c.blocks, c.inFirstTable, c.floor)
			due := r.due
			check(t, r.MakeRoom())
			r.restart()
			if r.expectFeed(due, r.total()); !r.log.Pruned() || r.log.Size() > 2*fullRetain || r.damages > 0 {
				t.Errorf("the log has %d bytes from %d on, and %d damages", r.log.Size(), r.log.First(), r.damages)
			}
		})
	}
}

func TestAFullDiskKeepsWhatARestartNeedsBeyondTheWindow(t *testing.T) {
	const floor = 300
	r := fillWithTwoTables(t, 60, 22, floor)
	if r.total()-floor >= r.spared {
		t.Fatalf("the positions from %d on are spared anyway", r.spared)
	}
	check(t, r.MakeRoom())
	r.fsys.(*disk.Memory).SetCapacity(1 << 30)
	r.restart()
	r.expectFeed(r.total()-floor, r.total())
}

func TestAPowerCutWhileAFullDiskIsPrunedCostsNothingThatIsDue(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ quiet, reserve bool }{{false, true}, {false, false}, {true, false}} {
		truth := fillDisk(t, c.quiet)
		if !c.reserve {
			truth.dropReserve()
		}
		options, original := truth.options, truth.fsys.(*disk.Memory)
		for step, failed := 1, true; failed; step += 17 {
			r, fsys := *truth, original.Copy()
			r.fsys = fsys
			fsys.SetCapacity(fsys.Used())
			check(t, r.start(options))
			fsys.FailAt(step)
			failed = r.MakeRoom() != nil
			fsys.Crash()
			check(t, r.start(options))
			if check(t, r.MakeRoom()); r.log.Size() > 2*fullRetain {
				t.Fatalf("%+v: after a cut at step %d the log keeps %d bytes", c, step, r.log.Size())
			}
			r.expectFeed(truth.due, r.total())
		}
	}
}

// Only a start frees parts of files.
func TestARunningNodeSaysHowMuchRoomRetentionLacks(t *testing.T) {
	for _, quiet := range []bool{false, true} {
		r := fillDisk(t, quiet)
		fsys := r.dropReserve()
		var logged bytes.Buffer
		r.options.Logger = slog.New(slog.NewJSONHandler(&logged, nil))
		check(t, errors.Join(r.Maintain(), r.Maintain()))
		var line struct{ Bytes int64 }
		check(t, json.Unmarshal(logged.Bytes(), &line)) // There is only one.
		fsys.SetCapacity(fsys.Used() + line.Bytes)
		if check(t, errors.Join(r.Maintain(), r.Maintain())); !r.log.Pruned() {
			t.Errorf("quiet: %v; %d bytes were not enough", quiet, line.Bytes)
		}
	}
}

func TestABusyLogThatIsInOrderNeedsNoReserve(t *testing.T) {
	fsys := disk.NewMemory(1)
	r := newRig(t, fsys, Options{TableEntries: 100, RecentBytes: 1, Reserve: true, leastRetain: 64 << 10})
	r.grow(slices.Repeat([]int{10}, 200)...)
	if check(t, r.Maintain()); r.reserve.bytes > 0 || !r.reserve.settled {
		t.Errorf("its reserve is %+v", r.reserve)
	}
}

// It would take the holes for damage, and fill the disk with new copies. Nor can it upload that history again.
func TestAStartDeletesTheFilesThatTheLastOneHollowed(t *testing.T) {
	r := fillDisk(t, false)
	fsys, due := r.dropReserve(), r.due
	if more, err := (&hollower{Archive: r.Archive}).step(); !more || r.log.Pruned() {
		t.Fatalf("it has not stopped half way: %v", err)
	}
	hollowed, floor := r.hollowed.Below, r.Floor().Position
	fsys.Crash()
	r.options.Keep = func() (position, height uint64) { return r.First(), 0 } // as if no upload were confirmed
	check(t, r.start(r.options))
	_, err := r.At(floor - 1)
	expectCode(t, err, protocol.CodePruned)
	if check(t, r.MakeRoom()); r.log.First() < hollowed || r.damages > 0 {
		t.Errorf("it has the log from %d, holes up to %d, and %d damages", r.log.First(), hollowed, r.damages)
	}
	r.expectFeed(due, r.total())
}

// slowSurvey ends only for one who waits.
type slowSurvey struct{ noReports }

func (slowSurvey) Surveyed(_, wait bool) (bool, error) { return wait, nil }

// Only a start can punch holes, so it must not leave pruning for later.
func TestAStartWithLittleRoomWaitsForTheSurvey(t *testing.T) {
	r := fillDisk(t, false)
	fsys := r.dropReserve()
	fsys.SetCapacity(fsys.Used() + 2*fullBytes)
	r.SetReports(slowSurvey{})
	if check(t, r.MakeRoom()); !r.log.Pruned() {
		t.Error("nothing is pruned")
	}
}
