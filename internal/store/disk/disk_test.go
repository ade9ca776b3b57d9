package disk

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func writing(data string) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := io.WriteString(w, data)
		return err
	}
}

func TestBothFileSystemsKeepTheContract(t *testing.T) {
	for name, fsys := range map[string]FS{"os": OS{}, "memory": NewMemory(1)} {
		t.Run(name, func(t *testing.T) {
			dir := filepath.Join(t.TempDir(), "a", "b")
			check(t, fsys.MkdirAll(dir))
			path := filepath.Join(dir, "file")
			if _, err := fsys.Open(path); !errors.Is(err, fs.ErrNotExist) {
				t.Fatalf("opening a missing file gave %v", err)
			}
			check(t, Replace(fsys, path, writing("hello")))
			file, err := fsys.Open(path)
			check(t, err)
			_, err = file.WriteAt([]byte("world"), 6)
			check(t, errors.Join(err, file.Truncate(9), file.Sync()))
			if data, err := ReadFile(fsys, path, 9); err != nil || string(data) != "hello\x00wor" {
				t.Fatalf("read %q, %v", data, err)
			}
			if _, err := ReadFile(fsys, path, 8); err == nil {
				t.Fatal("read a file over the limit")
			}
			if names, _ := fsys.List(dir); !slices.Equal(names, []string{"file"}) {
				t.Fatalf("listed %q", names)
			}
			if free, err := fsys.Free(dir); free <= 0 || err != nil {
				t.Fatalf("a disk that took a file has %d bytes free: %v", free, err)
			}
			check(t, fsys.Remove(path))
			if n, err := file.ReadAt(make([]byte, 5), 6); n != 3 || !errors.Is(err, io.EOF) {
				t.Fatalf("a short read of a removed file gave %d, %v", n, err)
			}
			check(t, file.Close())

			lock, err := fsys.Lock(dir)
			check(t, err)
			if _, err := fsys.Lock(dir); !errors.Is(err, ErrLocked) {
				t.Fatalf("a second lock gave %v", err)
			}
			check(t, lock.Close())
			lock, err = fsys.Lock(dir)
			check(t, err)
			check(t, lock.Close())
		})
	}
}

func TestCrashKeepsWhatIsSyncedAndVariesTheRest(t *testing.T) {
	synced, unsynced := bytes.Repeat([]byte{1}, 100), bytes.Repeat([]byte{2}, 300)
	crash := func(seed uint64) []byte {
		m := NewMemory(seed)
		file, err := m.Create("d/file")
		check(t, err)
		_, err = file.WriteAt(synced, 0)
		check(t, errors.Join(err, file.Sync(), m.SyncDir("d")))
		_, err = file.WriteAt(unsynced, 100)
		check(t, err)
		m.Crash()
		if err := file.Sync(); !errors.Is(err, fs.ErrClosed) {
			t.Fatalf("a handle outlived the crash: %v", err)
		}
		data, err := ReadFile(m, "d/file", 400)
		check(t, err)
		return data
	}
	var lost, torn, scattered bool
	for seed := range uint64(100) {
		data := crash(seed)
		if !bytes.HasPrefix(data, synced) || !bytes.Equal(data, crash(seed)) {
			t.Fatalf("seed %d lost synced bytes, or did not repeat: %x", seed, data)
		}
		holes := bytes.Contains(data, []byte{0})
		lost, torn, scattered = lost || len(data) == 100, torn || !holes && len(data) > 100 && len(data) < 400, scattered || holes
	}
	if !lost || !torn || !scattered {
		t.Fatalf("lost %v, torn %v, scattered %v", lost, torn, scattered)
	}
}

func TestReplaceIsAtomicAtEveryStep(t *testing.T) {
	for seed := range uint64(300) {
		m := NewMemory(seed)
		check(t, Replace(m, "d/file", writing("old")))
		m.FailAt(1 + int(seed%6))
		failure := Replace(m, "d/file", writing("newer"))
		m.Crash()
		data, err := ReadFile(m, "d/file", 10)
		if err != nil || string(data) != "newer" && (failure == nil || string(data) != "old") {
			t.Fatalf("seed %d: read %q, %v after %v", seed, data, err, failure)
		}
	}
}

func TestMemoryFillsAndCopies(t *testing.T) {
	m := NewMemory(1)
	check(t, Replace(m, "a", writing("12345")))
	backup := m.Copy()
	m.SetCapacity(8)
	if free, _ := m.Free("."); free != 3 {
		t.Fatalf("%d bytes are free", free)
	}
	if err := Replace(m, "b", writing("6789")); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("writing to a full disk gave %v", err)
	}
	check(t, m.Remove("a"))
	check(t, Replace(m, "b", writing("6789")))
	backup.Crash()
	if data, err := ReadFile(backup, "a", 5); string(data) != "12345" || len(backup.Names()) != 1 {
		t.Fatalf("the copy has %q, %v among %q", data, err, backup.Names())
	}
}
