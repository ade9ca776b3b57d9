package executor

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"tidewater/internal/store/disk"
	"tidewater/protocol"
)

func TestAStreamOfNewEventsHasNoneThatARestartRepeats(t *testing.T) {
	t.Parallel()
	files, dir := disk.NewMemory(1), t.TempDir()
	s := openSums(t, dir, files)
	must(0, errors.Join(s.feed(40, unevenCall), s.Sync()))
	killed := files.Copy()
	must(0, s.Close())

	s = openSums(t, dir, killed)
	s.began = today + 40*protocol.Second
	socket := dial(t, s, fmt.Sprint("owner=", keyOf(0)))
	must(0, errors.Join(s.feed(41, unevenCall), s.Sync()))
	var got []Numbered[string]
	for len(got) == 0 {
		got = receive(t, socket).Events
	}
	if len(got) != 1 || got[0].Position != 40 {
		t.Errorf("it gets %v", got)
	}
}

func TestAFolderIsNotCleanUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	files, dir := disk.NewMemory(1), t.TempDir()
	s := openSums(t, dir, files)
	killed := files.Copy() // its streams may be ahead of its log
	must(0, s.Close())
	for _, caughtUp := range []bool{false, true} {
		if s = openSums(t, dir, killed); !caughtUp {
			s.began = 2 * today
		}
		must(0, errors.Join(s.feed(int(s.Next())+1, usualCall), s.Close()))
		if slices.Contains(must(killed.List(dir)), runningFile) == caughtUp {
			t.Errorf("caught up: %v", caughtUp)
		}
	}
}

// pipe takes a number of bytes, and then fails.
type pipe struct {
	*bytes.Buffer
	room int
}

func (p *pipe) Write(data []byte) (int, error) {
	if len(data) > p.room {
		return 0, syscall.EPIPE
	}
	p.room -= len(data)
	return p.Buffer.Write(data)
}

func TestOnlyAKillKeepsALineFromTheOutput(t *testing.T) {
	t.Parallel()
	for seed := range 12 {
		files, dir, printed := disk.NewMemory(uint64(seed)), t.TempDir(), new(bytes.Buffer)
		for round := range 4 { // each but the last meets a fault
			output := &pipe{printed, 1 << 30}
			s := newSums(dir, files, func(c *Config) { c.Output = output })
			must(0, s.open())
			if s.saver.rested = today.Time().AddDate(100, 0, 0); round < 3 && seed%2 == 0 {
				files.SetCapacity(files.Used() + int64(5000+700*seed))
			} else if round < 3 {
				output.room = 5000 + 700*seed
			}
			var err error
			for end := 100; end <= 1000 && err == nil; end += 100 {
				err = errors.Join(s.feed(end, usualCall), s.Sync())
			}
			if err = errors.Join(err, s.Close()); (err == nil) != (round == 3) {
				t.Fatalf("seed %d: round %d ends with %v", seed, round, err)
			}
			files.SetCapacity(0)
		}
		if log := must(disk.ReadFile(files, filepath.Join(dir, logFile), 1<<30)); !bytes.Equal(log, printed.Bytes()) {
			t.Errorf("seed %d: it printed %d of %d bytes", seed, printed.Len(), len(log))
		}
	}
}

func TestAVenueWithAPastKeepsItsLogWhenItsSnapshotIsLost(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		past Past
		lost []string
	}{{Past{Next: 1}, []string{snapshotFile, mailFile}}, {Past{Next: 1, Logged: 4}, []string{snapshotFile}}} {
		dir := t.TempDir()
		path := filepath.Join(dir, logFile)
		must(0, os.WriteFile(path, []byte("old\n")[:c.past.Logged], 0o600))
		var s *sums
		open := func() error {
			s = newSums(dir, nil, func(config *Config) { config.Begin = func() error { return s.Import(c.past) } })
			return s.open()
		}
		must(0, errors.Join(open(), s.feed(20, usualCall), s.Sync()))
		if refused := outcome(t, s, "from=5") == StatusOtherHistory; refused != (c.past.Logged > 0) {
			t.Errorf("with the past %+v, refusing a replay's cursor is %v", c.past, refused)
		}
		must(0, s.Close())
		log := must(os.ReadFile(path))
		for _, name := range c.lost {
			must(0, os.Remove(filepath.Join(dir, name)))
		}
		if err := open(); err == nil || !strings.Contains(err.Error(), snapshotFile) || !bytes.Equal(must(os.ReadFile(path)), log) {
			t.Errorf("with the past %+v, Open gives %v", c.past, err)
		}
	}
}

func TestSavedMayReadTheTables(t *testing.T) {
	t.Parallel()
	var s *sums
	var read []int
	executing := make(chan struct{})
	s = newSums(t.TempDir(), nil, func(c *Config) {
		c.Begin = func() error { return s.Import(Past{Next: mustSaveEvery - 2, Time: today}) }
		c.Saved = func(saved Snapshot) {
			if saved.Position == mustSaveEvery-1 {
				<-executing
			}
			s.Read(func() { read = append(read, s.totals.Len()) })
		}
	})
	must(0, s.Open(func(call *Call) {
		if s.add(call); call.Entry.Position == mustSaveEvery-2 {
			s.state.Next++
			s.save()
			s.state.Next--
			close(executing)
		}
	}))
	s.saver.rested = protocol.MaxStamp.Time()
	if must(0, errors.Join(s.feed(mustSaveEvery+1, usualCall), s.Close())); len(read) < 4 {
		t.Errorf("it read %v", read)
	}
}
