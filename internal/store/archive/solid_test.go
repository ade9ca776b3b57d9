package archive

import (
	"testing"

	"tidewater/internal/store/disk"
)

// solid is a file system that has no holes.
type solid struct{ disk.FS }

type solidFile struct{ disk.File }

func (s solid) Open(name string) (disk.File, error) {
	file, err := s.FS.Open(name)
	return solidFile{file}, err
}

func (solidFile) Punch(_, _ int64) error { return nil }

// askForRoom starts on a full disk that has no holes, and returns how much more room the start asks for.
func (r *rig) askForRoom(fsys *disk.Memory) int64 {
	r.Helper()
	r.fsys = solid{fsys}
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
			r.fsys = solid{fsys}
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
