package wal

import (
	"cmp"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"tidewater/internal/store/disk"
)

func put(t testing.TB, fsys disk.FS, name string, data []byte) {
	t.Helper()
	check(t, disk.Replace(fsys, name, func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	}))
}

// history is what a process appended, and what it was told is durable.
type history struct {
	records []Record
	synced  int
	longest int   // Of a record. The default is 150.
	marks   []Loc // From the last durable one on.
}

// work uses the log until a step fails, and returns that failure.
func (h *history) work(l *Log, random *rand.Rand) error {
	for range 8 {
		for range 1 + random.IntN(4) {
			h.records = append(h.records, add(l, random, cmp.Or(h.longest, 150)))
		}
		if random.IntN(3) == 0 {
			h.marks = append(h.marks, h.records[len(h.records)-1].Loc)
			l.SetMark(OwnerReplica, h.marks[len(h.marks)-1])
		}
		if _, err := l.Sync(); err != nil {
			return err
		}
		h.synced, h.marks = len(h.records), h.marks[len(h.marks)-1:]
		if err := l.Prune(h.marks[0]); err != nil {
			return err
		}
	}
	return nil
}

// verify checks that the log is a prefix with all that was synced, and adopts it.
func (h *history) verify(t *testing.T, l *Log) {
	t.Helper()
	got, damages := scanAll(t, l, 0)
	pruned := 0
	for pruned < len(h.records) && h.records[pruned].Loc < l.First() {
		pruned++
	}
	kept, mark := pruned+len(got), l.Mark(OwnerReplica)
	if damages > 0 || kept < h.synced || kept > len(h.records) || !same(got, h.records[pruned:kept]) {
		t.Fatalf("%d damages; %d records came back, of %d synced and %d appended", damages, kept, h.synced, len(h.records))
	}
	if !slices.Contains(h.marks, mark) || mark > l.End() || mark != 0 && mark < l.First() {
		t.Fatalf("the mark is %d, not one of %d within [%d, %d]", mark, h.marks, l.First(), l.End())
	}
	h.records, h.synced, h.marks = h.records[:kept], kept, []Loc{mark}
}

func TestField05PowerCutAtEveryStep(t *testing.T) {
	cutPowerAtEveryStep(t, 60, 150, Options{FileBytes: 400})
}

// Long groups are padded to a sector, and long records are copied outside the lock.
func TestPowerCutAtEveryStepOfLongGroups(t *testing.T) {
	cutPowerAtEveryStep(t, 1, 60<<10, Options{FileBytes: chunkBytes, MemoryBytes: chunkBytes})
}

func cutPowerAtEveryStep(t *testing.T, seeds uint64, longest int, options Options) {
	for seed := range seeds {
		for step, failed := 1, true; failed; step++ {
			fsys, random := disk.NewMemory(seed<<16+uint64(step)), rand.New(rand.NewPCG(seed, 0))
			h := history{marks: []Loc{0}, longest: longest}
			// The later lives fail early, often within the repair itself.
			for life, failAt := range []int{step, 1 + step%7, 1 + step%23, 0, 0} {
				fsys.FailAt(failAt)
				l, err := Open(fsys, dir, options)
				if err == nil {
					h.verify(t, l)
					err = h.work(l, random)
				}
				if err != nil && !errors.Is(err, disk.ErrInjected) {
					t.Fatalf("seed %d, step %d, life %d: %v", seed, step, life, err)
				}
				if life == 0 {
					failed = err != nil
				}
				if random.IntN(3) == 0 {
					fsys.Kill()
				} else {
					fsys.Crash()
				}
			}
		}
	}
}

func TestField01TornTailAtEveryByte(t *testing.T) {
	// Real files, so that the model of a disk hides nothing.
	dir := t.TempDir()
	l, err := Open(disk.OS{}, dir, Options{})
	check(t, err)
	records := fill(l, 1, 3, 30)
	mustSync(t, l)
	synced := l.Synced()
	records = append(records, fill(l, 2, 3, 30)...)
	check(t, l.Close())
	whole, err := os.ReadFile(l.path(firstBase))
	check(t, err)
	for cut := int(synced - firstBase); cut <= len(whole); cut++ {
		check(t, os.WriteFile(l.path(firstBase), whole[:cut], 0o600))
		check(t, os.WriteFile(dir+"/"+syncMarkerName, encodeSyncMarker(synced), 0o600))
		l, err := Open(disk.OS{}, dir, Options{})
		check(t, err)
		want := slices.DeleteFunc(slices.Clone(records), func(r Record) bool { return int(r.Loc-firstBase)+max(1, len(r.Data)) > cut })
		expect(t, l, 0, append(want, fill(l, 3, 2, 30)...))
		check(t, l.Close())
	}
}

// expectDamageReported checks that no loss is silent, no record is false, and the log goes on.
func expectDamageReported(t *testing.T, fsys *disk.Memory, records []Record, end Loc, what string) {
	t.Helper()
	for life := range 2 {
		l := open(t, fsys, 400)
		got, damages := scanAll(t, l, 0)
		if damages == 0 || l.End() < end {
			t.Fatalf("%s, life %d: %d damages, and the end is %d after %d", what, life, damages, l.End(), end)
		}
		for _, r := range got {
			if !slices.ContainsFunc(records, func(want Record) bool { return same([]Record{r}, []Record{want}) }) {
				t.Fatalf("%s: a false record at %d", what, r.Loc)
			}
		}
		if life == 1 {
			expect(t, l, l.Mark(OwnerReplica), records[len(records)-3:])
		}
		l.SetMark(OwnerReplica, l.End())
		records = append(slices.Clip(records), fill(l, 9, 3, 30)...)
		mustSync(t, l)
		fsys.Crash()
	}
}

func syncedLog(t *testing.T) (fsys *disk.Memory, l *Log, records []Record, files []string) {
	fsys = disk.NewMemory(1)
	l = open(t, fsys, 400)
	for group := range uint64(7) {
		records = append(records, fill(l, group, 3, 60)...)
		mustSync(t, l)
	}
	return fsys, l, records, slices.DeleteFunc(fsys.Names(), func(name string) bool { return !strings.HasSuffix(name, fileSuffix) })
}

func TestField01DamageToAnySyncedByteIsReported(t *testing.T) {
	original, l, records, files := syncedLog(t)
	for _, name := range files {
		for offset := int64(0); ; offset++ {
			fsys := original.Copy()
			if !fsys.Corrupt(name, offset) {
				break
			}
			used := fsys.Used()
			expectDamageReported(t, fsys, records, l.End(), name+" flipped")
			if fsys.Used() < used {
				t.Fatalf("damage at %d of %s was cut", offset, name)
			}

			fsys = original.Copy()
			file, err := fsys.Open(name)
			check(t, errors.Join(err, file.Truncate(offset), file.Sync()))
			expectDamageReported(t, fsys, records, l.End(), name+" cut short")
		}
	}
}

func TestMissingFilesAreReported(t *testing.T) {
	original, l, records, files := syncedLog(t)
	for _, lost := range [][]string{files[1:2], files[len(files)-1:], files[1:], files} {
		fsys := original.Copy()
		for _, name := range lost {
			check(t, fsys.Remove(name))
		}
		expectDamageReported(t, fsys, records, l.End(), strings.Join(lost, " ")+" removed")
	}
}

func TestAMarkInAMissingFileIsDamage(t *testing.T) {
	fsys, l, records, files := syncedLog(t)
	l.SetMark(OwnerReplica, records[0].Loc)
	check(t, errors.Join(l.Close(), fsys.Remove(files[0])))
	l = open(t, fsys, 400)
	if got, damages := scanAll(t, l, l.Mark(OwnerReplica)); damages != 1 || !same(got, records[len(records)-len(got):]) {
		t.Fatalf("%d damages, %d records", damages, len(got))
	}
}

func TestLaterRecordsProveDamageWhenTheSyncMarkerIsLost(t *testing.T) {
	original := disk.NewMemory(1)
	l := open(t, original, 0)
	records := fill(l, 1, 3, 30)
	mustSync(t, l)
	synced := l.Synced()
	records = append(records, fill(l, 2, 1, 30)...)
	mustSync(t, l)
	for offset := range int64(synced - firstBase) {
		fsys := original.Copy()
		check(t, fsys.Remove(dir+"/"+syncMarkerName))
		fsys.Corrupt(l.path(firstBase), offset)
		expectDamageReported(t, fsys, records, l.End(), "flipped with no sync marker")
	}
}

func TestField04DiskFull(t *testing.T) {
	for capacity := int64(1500); capacity < 2100; capacity++ {
		fsys, random := disk.NewMemory(1), rand.New(rand.NewPCG(1, 0))
		fsys.SetCapacity(capacity)
		l, h := open(t, fsys, 400), history{marks: []Loc{0}}
		var err error
		for err == nil {
			h.synced, h.records = len(h.records), append(h.records, add(l, random, 100))
			_, err = l.Sync()
		}
		synced := l.Synced()
		check(t, l.Prune(l.End()))
		if fsys.Used() > capacity/2 {
			t.Fatalf("pruning a full disk left %d bytes", fsys.Used())
		}
		add(l, random, 10)
		if loc, again := l.Sync(); !errors.Is(err, syscall.ENOSPC) || !errors.Is(again, syscall.ENOSPC) || loc != synced {
			t.Fatalf("the failure %v was not sticky: %v", err, again)
		}
		fsys.Kill()
		l = open(t, fsys, 400)
		h.verify(t, l)
		add(l, random, 10)
		mustSync(t, l)
	}
}

func TestAnotherVersionIsRefusedAndLeftAlone(t *testing.T) {
	fsys, header := disk.NewMemory(1), encodeFileHeader(firstBase, 0)
	header[7]++
	put(t, fsys, dir+"/"+fileName(firstBase), appendChecksum(header[:fileHeaderBytes-4]))
	if _, err := Open(fsys, dir, Options{}); !errors.Is(err, errVersion) || fsys.Used() != fileHeaderBytes {
		t.Fatalf("Open gave %v, and left %d bytes", err, fsys.Used())
	}
}
