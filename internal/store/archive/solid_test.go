package archive

import (
	"errors"
	"testing"

	"tidewater/internal/store/disk"
)

// solid is a file system that has no holes.
type solid struct {
	disk.FS
	// punched is what Punch returns. With nil it is as if each file had a second name, so that none may be cut short either.
	punched error
}

type solidFile struct {
	disk.File
	punched error
}

func (s solid) Open(name string) (disk.File, error) {
	file, err := s.FS.Open(name)
	return solidFile{file, s.punched}, err
}

func (f solidFile) Punch(_, _ int64) error { return f.punched }

// askForRoom starts on a full disk that has no holes, and returns how much more room the start asks for.
func (r *rig) askForRoom(fsys *disk.Memory) int64 {
	r.Helper()
	r.fsys = solid{FS: fsys}
	check(r, r.start(r.options))
	due := r.due
	check(r, r.MakeRoom())
	if r.expectFeed(due, r.total()); r.lacking > 2*r.files.FileBytes+2*r.headroom() {
		r.Fatalf("it asks for %d bytes", r.lacking)
	}
	return r.lacking
}

// The last round has no cut.
func TestADiskWithoutHolesIsPrunedWithTheRoomThatItAsksForDespiteAPowerCut(t *testing.T) {
	t.Parallel()
	for _, quiet := range []bool{false, true} {
		truth := fillDisk(t, quiet)
		original, options := truth.dropReserve(), truth.options
		original.Crash()
		room := truth.askForRoom(original)
		for step, failed := 1, true; failed; step += 17 {
			r, fsys := *truth, original.Copy()
			r.fsys = solid{FS: fsys}
			fsys.SetCapacity(fsys.Used() + room)
			check(t, r.start(options))
			fsys.FailAt(step)
			failed = r.MakeRoom() != nil
			fsys.Crash()
			check(t, r.start(options))
			if check(t, r.MakeRoom()); r.log.Size() > 2*fullRetain || !failed && r.damages > 0 {
				t.Fatalf("quiet: %v; after a cut at step %d the log keeps %d bytes, with %d damages", quiet, step, r.log.Size(), r.damages)
			}
			r.expectFeed(truth.due, r.total())
		}
	}
}

// The last round has no cut.
func TestAFullDiskThatLeavesLittleToPunchIsPrunedDespiteAPowerCut(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ holes, quiet bool }{{true, false}, {false, false}, {false, true}} {
		// The first file is all window, and a restart reads the second from its last catalog on.
		truth := fillWithTwoTables(t, 35, 13, 10)
		if !c.holes {
			truth = fillDisk(t, c.quiet)
			truth.dropReserve()
		}
		options, original := truth.options, truth.fsys.(*disk.Memory)
		for step, failed := 1, true; failed; step += 17 {
			r, fsys := *truth, original.Copy()
			if r.fsys = fsys; !c.holes {
				r.fsys = solid{fsys, errors.ErrUnsupported}
			}
			fsys.SetCapacity(fsys.Used())
			check(t, r.start(options))
			fsys.FailAt(step)
			failed = r.MakeRoom() != nil
			fsys.Crash()
			check(t, r.start(options))
			if check(t, r.MakeRoom()); !r.log.Pruned() || r.log.Size() > 2*fullRetain || !failed && r.damages > 0 {
				t.Fatalf("%+v: after a cut at step %d the log keeps %d bytes, with %d damages", c, step, r.log.Size(), r.damages)
			}
			r.expectFeed(truth.due, r.total())
		}
	}
}
