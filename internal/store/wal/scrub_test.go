package wal

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"tidewater/internal/store/disk"
)

func unpaced(int) error { return nil }

func scrubAll(t *testing.T, l *Log) (found []*DamageError) {
	t.Helper()
	for at := Loc(0); at < l.Synced(); {
		next, err := l.Scrub(at, at+100, unpaced)
		if damage, ok := errors.AsType[*DamageError](err); ok {
			found = append(found, damage)
		} else {
			check(t, err)
		}
		if next <= at {
			t.Fatalf("the scrub went from %d to %d", at, next)
		}
		at = next
	}
	return found
}

func TestScrubFindsEveryChangedByte(t *testing.T) {
	original := disk.NewMemory(1)
	l := open(t, original, 512)
	fill(l, 1, 30, 60)
	l.Append(KindRun)
	l.SetMark(OwnerReplica, l.End())
	check(t, l.Close())
	for _, base := range l.files {
		for offset := int64(0); ; offset++ {
			fsys := original.Copy()
			l := open(t, fsys, 512)
			if found := scrubAll(t, l); len(found) > 0 {
				t.Fatalf("a whole log has %v", found)
			}
			if !fsys.Corrupt(l.path(base), offset) {
				break
			}
			at := base + Loc(offset)
			if found := scrubAll(t, l); len(found) != 1 || found[0].At > at || found[0].Resume <= at {
				t.Fatalf("a change at %d was found as %v", at, found)
			}
		}
	}
}

func TestScrubTakesNoCrashForDamage(t *testing.T) {
	for seed := range uint64(50) {
		fsys := disk.NewMemory(seed)
		for range 4 {
			l := open(t, fsys, 512)
			fill(l, seed, 10, 100)
			mustSync(t, l)
			if found := scrubAll(t, l); len(found) > 0 {
				t.Fatalf("seed %d: %v", seed, found)
			}
			fill(l, seed, 10, 100)
			fsys.FailAt(1 + int(seed%7))
			_, _ = l.Sync()
			fsys.Crash()
		}
	}
}

func TestScrubSeesFilesAsTheyAreNamedNow(t *testing.T) {
	l, err := Open(disk.OS{}, t.TempDir(), Options{FileBytes: 1 << 20})
	check(t, err)
	defer l.Close()
	records := fill(l, 1, 12, 3*scanBufferBytes)
	mustSync(t, l)
	_, err = l.Read(records[0].Loc) // Keeps the first file open.
	if check(t, err); len(scrubAll(t, l)) > 0 {
		t.Fatal("a whole log is damaged")
	}
	check(t, errors.Join(os.Remove(l.path(l.files[0])), os.Truncate(l.path(l.files[1]), 5000)))
	if found := scrubAll(t, l); len(found) != 2 || found[0].At != l.files[0] || found[1].Resume != l.files[2] {
		t.Errorf("a deleted and a short file were found as %v", found)
	}
	if _, err := l.Read(records[0].Loc); !errors.Is(err, ErrDamaged) {
		t.Errorf("a read of the deleted file gave %v", err)
	}
	if at, err := l.Scrub(l.files[2], l.End(), func(int) error { return io.EOF }); at != l.files[2] || !errors.Is(err, io.EOF) || errors.Is(err, ErrDamaged) {
		t.Errorf("a scrub that was stopped gave %d, %v", at, err)
	}
}

func TestNothingIsSyncedToAFolderThatWasTakenAway(t *testing.T) {
	replace := func(dir, _ string) error {
		return errors.Join(os.Rename(dir, dir+".old"), os.CopyFS(dir, os.DirFS(dir+".old")))
	}
	for name, c := range map[string]struct {
		fileBytes int64
		harm      func(dir, newest string) error
	}{
		"deleted":                  {0, func(dir, _ string) error { return os.RemoveAll(dir) }},
		"replaced by a copy":       {0, replace},
		"replaced as a file fills": {minimumFileSize, replace},
		"emptied, as by unmounting": {minimumFileSize, func(dir, _ string) error {
			return errors.Join(os.Rename(dir, dir+".old"), os.Mkdir(dir, 0o700))
		}},
		"newest file deleted":     {0, func(_, newest string) error { return os.Remove(newest) }},
		"newest file copied over": {0, func(_, newest string) error { return os.WriteFile(newest, []byte("older"), 0o600) }},
	} {
		t.Run(name, func(t *testing.T) {
			dir := filepath.Join(t.TempDir(), "data")
			l, err := Open(disk.OS{}, dir, Options{FileBytes: c.fileBytes})
			check(t, err)
			defer l.Close()
			l.Append(KindRun, make([]byte, minimumFileSize))
			mustSync(t, l)
			before := l.Synced()
			check(t, c.harm(dir, l.path(firstBase)))
			l.Append(KindConsensus, []byte("a vote"))
			if synced, err := l.Sync(); synced != before || !errors.Is(err, disk.ErrDetached) {
				t.Errorf("a sync went from %d to %d, with %v", before, synced, err)
			}
		})
	}
}

// BenchmarkScrub reads a real disk with no pauses.
func BenchmarkScrub(b *testing.B) {
	l, err := Open(disk.OS{}, b.TempDir(), Options{})
	check(b, err)
	defer l.Close()
	for data := make([]byte, 1000); l.End() < 100<<20; {
		l.Append(KindRun, data)
	}
	mustSync(b, l)
	b.SetBytes(int64(l.End()))
	for b.Loop() {
		_, err := l.Scrub(0, l.End(), unpaced)
		check(b, err)
	}
}
