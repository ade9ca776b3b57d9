package executor

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidewater/internal/store/disk"
	"tidewater/protocol"
)

// runToEnd executes a feed that fills two blocks and spans snapshots, until something fails.
func runToEnd(dir string, files disk.FS) (*sums, error) {
	s := newSums(dir, files, func(c *Config) {
		c.Line = func(to []byte, e *Event) []byte {
			return plainLine(to, &Event{e.Position, e.Owner, bytes.TrimSpace(e.Data)})
		}
	})
	s.padding = MaxEvent
	err := s.open()
	for end := 400; end <= 2400 && err == nil; end += 400 {
		if err = errors.Join(s.feed(end, usualCall), s.Sync()); end%800 == 0 && s.saver.isFree() {
			s.save()
		}
		s.saver.wait()
	}
	return s, errors.Join(err, s.Close())
}

func TestNoFaultLosesOrRepeatsAnything(t *testing.T) {
	t.Parallel()
	read := func(files disk.FS, dir, name string) []byte {
		return must(disk.ReadFile(files, filepath.Join(dir, name), 1<<30))
	}
	sound, soundDir := disk.NewMemory(0), t.TempDir()
	want := must(runToEnd(soundDir, sound))
	if want.mail.Blocks != 2 || len(want.saved) < 4 {
		t.Fatalf("it wrote %d blocks and %d snapshots", want.mail.Blocks, len(want.saved))
	}
	for step := 1; step <= sound.Steps(); step++ {
		files, dir := disk.NewMemory(uint64(step)), t.TempDir()
		if files.FailAt(step); step%5 == 0 {
			files.FailAt(0)
			files.SetCapacity(sound.Used() * int64(step) / int64(sound.Steps()+1))
		}
		first, err := runToEnd(dir, files)
		if err != nil && !errors.Is(err, disk.ErrInjected) && !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("step %d: the error hides its cause: %v", step, err)
		}
		if files.SetCapacity(0); step%2 == 0 {
			files.Crash()
		} else {
			files.Kill()
		}
		second, err := runToEnd(dir, files)
		saved := slices.Concat(first.saved, second.saved)
		if err != nil || second.state.Next != want.state.Next || len(saved) > 0 && saved[len(saved)-1].Position == 2400 && saved[len(saved)-1] != want.saved[len(want.saved)-1] {
			t.Fatalf("step %d: it ended with %v, after the snapshots %v", step, err, saved)
		}
		for _, name := range []string{logFile, mailFile} {
			if !bytes.Equal(read(files, dir, name), read(sound, soundDir, name)) {
				t.Fatalf("step %d: %s differs", step, name)
			}
		}
		all, before, after := want.output.Bytes(), first.output.Bytes(), second.output.Bytes()
		if !bytes.HasPrefix(all, before) || !bytes.HasSuffix(all, after) || len(before)+len(after) > len(all) {
			t.Fatalf("step %d: of %d bytes it printed %d, and then %d", step, len(all), len(before), len(after))
		}
	}
}

func TestALostOrDamagedStateIsRefusedAndCostsNoEvent(t *testing.T) {
	t.Parallel()
	files, dir := disk.NewMemory(1), t.TempDir()
	s := openSums(t, dir, files)
	must(0, errors.Join(s.feed(3, usualCall), s.Close()))
	path, log := filepath.Join(dir, snapshotFile), must(disk.ReadFile(files, filepath.Join(dir, logFile), 1<<20))
	for i, more := int64(0), true; more; i++ {
		damaged := files.Copy()
		if more = damaged.Corrupt(path, i); !more {
			must(0, damaged.Remove(path))
		}
		if err := newSums(dir, damaged, func(c *Config) { c.Keys = firstKeys }).open(); err == nil || errors.Is(err, ErrDamaged) != more {
			t.Fatalf("with byte %d damaged, Open gives %v", i, err)
		}
		if got := must(disk.ReadFile(damaged, filepath.Join(dir, logFile), 1<<20)); !bytes.Equal(got, log) {
			t.Fatalf("with byte %d damaged the log became %q", i, got)
		}
	}
}

func TestAFileThatHasLostItsEndIsRefused(t *testing.T) {
	t.Parallel()
	files, dir := disk.NewMemory(1), t.TempDir()
	must(runToEnd(dir, files))
	for _, name := range []string{logFile, mailFile, snapshotFile} {
		damaged := files.Copy()
		file := must(damaged.Open(filepath.Join(dir, name)))
		must(0, file.Truncate(must(file.Size())-1))
		if err := newSums(dir, damaged, nil).open(); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("a short %s gives %v", name, err)
		}
	}
}

func TestAPanicSavesNothingHalfDone(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	s := newSums(dir, nil, nil)
	must(0, s.Open(func(call *Call) {
		if s.add(call); call.Entry.Position == 5 {
			panic("a bug")
		}
	}))
	func() {
		defer func() { _ = recover() }()
		defer s.Close()
		must(0, s.feed(9, usualCall))
	}()
	if s = openSums(t, dir, nil); s.Next() != 0 || s.totals.Len() != 0 {
		t.Errorf("it goes on from position %d with %d totals", s.Next(), s.totals.Len())
	}
}

func TestRulesChangeOnlyAfterACleanStop(t *testing.T) {
	t.Parallel()
	files, dir := disk.NewMemory(1), t.TempDir()
	s := openSums(t, dir, files)
	must(0, errors.Join(s.feed(10, usualCall), s.Sync()))
	killed := files.Copy()
	must(0, s.Close())

	var old *sums
	upgraded := func(files disk.FS, version int, upgrade bool) (*Map[protocol.PublicKey, int32], error) {
		var small *Map[protocol.PublicKey, int32]
		old = newSums(dir, files, func(c *Config) {
			if c.Version = version; upgrade {
				c.Upgrade = func(int) error {
					for owner, total := range old.totals.All() {
						*must(small.Put(owner)) = int32(*total)
						old.totals.Delete(owner)
					}
					return nil
				}
			}
		})
		small = NewMap[protocol.PublicKey, int32](old.Executor, "small", 10)
		return small, errors.Join(old.open(), old.Close())
	}
	if _, err := upgraded(killed, 1, true); err == nil || !strings.Contains(err.Error(), "stop it cleanly") {
		t.Errorf("after a kill, an upgrade gives %v", err)
	}
	if _, err := upgraded(files, 1, false); err == nil {
		t.Error("it went on without Upgrade")
	}
	for _, upgrade := range []bool{true, false} {
		if small, err := upgraded(files, 1, upgrade); err != nil || small.Len() != 7 || *small.Get(keyOf(2)) != 2+9 || old.totals.Len() > 0 {
			t.Fatalf("the upgrade gives %v", err)
		}
	}
	if _, err := upgraded(files, 0, true); err == nil {
		t.Error("an earlier version opened it")
	}
	if err := newSums(dir, files, func(c *Config) { c.Version = 1 }).open(); err == nil || !strings.Contains(err.Error(), `"small"`) {
		t.Errorf("a forgotten table gives %v", err)
	}
	if err := newSums(dir, files, func(c *Config) { c.Version, c.Upgrade = 2, func(int) error { return nil } }).open(); err != nil {
		t.Errorf("a dropped table gives %v", err)
	}
}

func TestMistakesGetAnErrorThatNamesThem(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	s := openSums(t, dir, nil)
	late := func(yield func(protocol.Entry, protocol.Call) bool) {
		yield(protocol.Entry{Position: 1}, protocol.Call{})
	}
	if err := s.Apply(late); err == nil || s.Next() != 0 {
		t.Errorf("a gap gives %v", err)
	}
	must(0, s.Close())
	type named struct{ Name string }
	for want, declare := range map[string]func(*Executor){
		"Name: string cannot be saved": func(x *Executor) { NewMap[int, named](x, "totals", 1) },
		"its limit":                    func(x *Executor) { NewMap[int, int](x, "totals", 0) },
		"another table":                func(x *Executor) { NewMap[int, int](x, "a", 1); NewMap[int, int](x, "a", 1) },
		"the program has {Key":         func(x *Executor) { NewMap[protocol.PublicKey, int64](x, "totals", 1) },
		"another network":              func(x *Executor) { x.state.Network[0]++ },
		`the venue "sums"`:             func(x *Executor) { x.state.Rules.Name = "other" },
	} {
		x := New(Config{Dir: dir, Venue: testVenue})
		declare(x)
		if err := x.Open(func(*Call) {}); err == nil || !strings.Contains(err.Error(), want) || x.Close() != nil || x.Settle(0) == nil {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	if err := New(Config{Dir: dir}).Open(func(*Call) {}); err == nil {
		t.Error("it opened without a network")
	}
}

func TestAnIdleFeedGetsASnapshot(t *testing.T) {
	t.Parallel()
	s := openSums(t, t.TempDir(), nil)
	must(0, s.feed(3, usualCall))
	for range 2 {
		s.saver.rested = today.Time().AddDate(-100, 0, 0)
		must(0, s.Settle(today+10*protocol.Second))
		s.saver.waitUntilTold()
	}
	if at := slices.IndexFunc(s.saved, func(s Snapshot) bool { return s.Position == 3 }); at != len(s.saved)-1 {
		t.Errorf("it saved %v", s.saved)
	}
}

func FuzzASnapshotThatOpensIsSound(f *testing.F) {
	dir := f.TempDir()
	s := openSums(f, dir, nil)
	must(0, errors.Join(s.feed(3, usualCall), s.Close()))
	f.Add(must(os.ReadFile(filepath.Join(dir, snapshotFile))))
	f.Fuzz(func(t *testing.T, file []byte) {
		other := newSums(dir, nil, func(c *Config) { c.Keys = firstKeys })
		if other.read(io.NewSectionReader(bytes.NewReader(file), 0, int64(len(file)))) == nil && (other.state.Next != 3 || *other.totals.Get(keyOf(2)) != 2) {
			t.Errorf("it opened as %+v", other.state)
		}
	})
}

func TestEveryCopySavesAtTheSamePositions(t *testing.T) {
	t.Parallel()
	var s *sums
	s = newSums(t.TempDir(), nil, func(c *Config) {
		c.Begin = func() error { return s.Import(Past{Next: mustSaveEvery - 1, Time: today}) }
	})
	must(0, s.open())
	s.save() // it is busy when the position comes
	must(0, s.feed(mustSaveEvery+2, usualCall))
	s.Read(func() {
		if s.totals.Len() != 3 {
			t.Errorf("it has %d totals", s.totals.Len())
		}
	})
	if must(0, s.Close()); !slices.ContainsFunc(s.saved, func(s Snapshot) bool { return s.Position == mustSaveEvery }) {
		t.Errorf("it saved %v", s.saved)
	}
}

func TestOneSlowSnapshotPutsOffNoOther(t *testing.T) {
	var s saver
	for i, took := range []time.Duration{time.Second, time.Hour, time.Hour} {
		if s.rest(took); time.Until(s.rested) > time.Hour != (i == 2) {
			t.Errorf("after snapshot %d it rests until %v", i, s.rested)
		}
	}
}
