package scrub

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/store/archive"
	"tidewater/internal/store/archive/feedtest"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/wal"
)

// rig is a node's storage, on a clock that only sleeping moves.
type rig struct {
	*testing.T
	*Scrubber
	Config
	memory *disk.Memory
	feed   *feedtest.Feed
	files  wal.Options
}

func newRig(t *testing.T) *rig {
	r := &rig{T: t, memory: disk.NewMemory(1), feed: feedtest.New(5, 1)}
	r.Config = Config{FS: r.memory, Dir: "data", Logger: slog.New(slog.DiscardHandler)}
	r.start()
	return r
}

func (r *rig) check(err error) {
	if r.Helper(); err != nil {
		r.Fatal(err)
	}
}

func (r *rig) start() {
	var err error
	r.Log, err = wal.Open(r.FS, r.Dir, r.files)
	r.check(err)
	r.Archive, err = archive.Open(r.Log, r.feed.Genesis, archive.Options{TableEntries: 10})
	r.check(err)
	r.Scrubber, err = Open(r.Config)
	r.check(err)
}

// grow logs so many bytes, and then a block in a sealed table, whose first body's address it returns.
func (r *rig) grow(bytes int) (feedtest.Block, wal.Loc) {
	for range bytes >> 16 {
		r.Log.Append(wal.KindSegment, make([]byte, 1<<16))
	}
	b := r.feed.Next(10)
	locs := b.Log(r.Log)
	r.check(r.Archive.Append(archive.Page{Certificate: b.Certificate, Entries: b.Entries, Txs: b.Txs, Calls: b.Calls, Locs: locs, Span: b.Span}))
	r.check(r.Archive.Import(r.feed.Next(1).Proven()))
	_, err := r.Log.Sync()
	r.check(err)
	return b, locs[0]
}

func (r *rig) corrupt(loc wal.Loc) {
	if !r.memory.Corrupt(r.memory.Names()[0], int64(loc)) {
		r.Fatalf("there is no byte at %d", loc)
	}
}

// run scrubs for a while, and then does atEnd before it stops.
func (r *rig) run(span time.Duration, atEnd func()) {
	ctx, stop := context.WithCancel(r.Context())
	go r.Scrubber.Run(ctx)
	time.Sleep(span)
	synctest.Wait()
	atEnd()
	stop()
	synctest.Wait()
}

func TestANodeThatKeepsRestartingStillCoversItsLogAtTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		_, last := r.grow(8 * minRate)
		r.check(r.Log.Close())
		r.start()
		r.corrupt(last)
		began := time.Now()
		for len(r.Archive.Missing()) == 0 {
			r.check(r.Log.Close())
			r.start()
			r.run(2*time.Second, func() {})
			if read := r.Status().ReadBytes; read > 2*minRate+2*burstBytes || time.Since(began) > 10*time.Second {
				t.Fatalf("it read %d bytes in 2 s, and is at %d after %v", read, r.state.Next, time.Since(began))
			}
		}
	})
}

func TestDamageIsRememberedThroughACrashAndCountedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		b, loc := r.grow(0)
		r.corrupt(loc)
		r.grow(1 << 20)
		r.run(5*time.Second, r.memory.Crash)
		if r.start(); !slices.Equal(r.Archive.Missing(), []archive.Range{{To: 10}}) {
			t.Fatalf("after a crash the holes are %v", r.Archive.Missing())
		}
		r.check(r.Archive.Import(b.Proven()))
		r.run(time.Minute, r.memory.Crash)
		r.start()
		if s := r.Status(); s.Found != 1 || len(r.Damage()) != 1 || len(r.Archive.Missing()) > 0 || time.Since(s.Covered) > saveInterval+5*time.Second {
			t.Fatalf("%+v, damage %v, holes %v", s, r.Damage(), r.Archive.Missing())
		}
	})
}

func TestALongLogIsReadDailyIfThatLeavesTheDiskMostOfItsTime(t *testing.T) {
	const week = 7 * 86400 * 38e6 // at the target load
	for _, c := range []struct{ total, diskRate, want int64 }{
		{0, 2e9, minRate}, {864e9, 2e9, 1e7}, {1e13, 0, gentleRate}, {1e13, 1e8, gentleRate}, {week, 4e8, 1e8}, {week, 2e9, 7 * 38e6},
	} {
		if got := RateFor(c.total, c.diskRate, time.Second); int64(got) != c.want {
			t.Errorf("%+v gives %v", c, got)
		}
	}
}

func TestTheListOfDamageIsBounded(t *testing.T) {
	var s state
	for i := wal.Loc(2 * maxListed); i > 0; i-- {
		s.note(Stretch{10 * i, 10*i + 1})
	}
	for i := wal.Loc(2 * maxListed); i > 0; i-- {
		if s.note(Stretch{10 * i, 10*i + 1}) || len(s.Damage) != maxListed {
			t.Fatalf("stretch %d is not among the %d listed", i, len(s.Damage))
		}
	}
}

func TestAShortOrMissingFileIsKnownAtTheStart(t *testing.T) {
	for _, missing := range []bool{false, true} {
		r := newRig(t)
		r.check(r.Log.Close())
		r.files.FileBytes = 1 << 16
		r.start()
		for range 4 {
			r.grow(1 << 16)
		}
		r.check(r.Log.Close())
		if name := r.memory.Names()[1]; missing {
			r.check(r.memory.Remove(name))
		} else {
			file, err := r.memory.Open(name)
			r.check(err)
			r.check(file.Truncate(100))
		}
		if r.start(); len(r.Damage()) != 1 || len(r.Archive.Missing()) == 0 {
			t.Errorf("missing: %v; damage %v, holes %v", missing, r.Damage(), r.Archive.Missing())
		}
	}
}

func TestAReadErrorAtAStartForgetsNoDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		_, loc := r.grow(0)
		r.corrupt(loc)
		r.grow(1 << 20)
		r.run(5*time.Second, func() {})
		flaky := r.Config
		flaky.FS = feedtest.Flaky{FS: r.FS, Fails: func() bool { return true }}
		if _, err := Open(flaky); !errors.Is(err, syscall.EIO) {
			t.Fatalf("the start gave %v", err)
		}
		r.memory.Corrupt("data/"+stateFile, 0)
		_, err := Open(r.Config)
		r.check(err)
	})
}

// No entry binds a bundle's signatures, so its positions still prove themselves.
func TestTrapDamageToABundlesSignatureBecomesAHole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.feed.BundleCalls = 10
		b, loc := r.grow(0)
		for b.Txs[0] != nil {
			b, loc = r.grow(0)
		}
		r.check(r.Log.Close())
		r.start()
		r.corrupt(loc + wal.Loc(len(b.Calls[0].Bundle)) - 40)
		r.run(time.Minute, func() {
			if want := []archive.Range{{From: b.Span.Start(), To: b.Span.End()}}; !slices.Equal(r.Archive.Missing(), want) {
				t.Errorf("the holes are %v, want %v", r.Archive.Missing(), want)
			}
		})
	})
}

func TestVolumesAreScrubbedAndTheirDamageIsRemembered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		older, newer := r.feed.Next(10), r.feed.Next(10)
		r.grow(0)
		r.check(errors.Join(r.Archive.Import(newer.Proven()), r.Archive.Seal(), r.Archive.Import(older.Proven())))
		if !r.memory.Corrupt("data/0100000040000000.volume", 100) {
			t.Fatalf("the files are %v", r.memory.Names())
		}
		r.run(5*time.Second, r.memory.Crash)
		if r.start(); !slices.Equal(r.Archive.Missing(), []archive.Range{{To: 10}}) {
			t.Fatalf("after a crash the holes are %v", r.Archive.Missing())
		}
		r.check(r.Archive.Import(older.Proven()))
		r.run(time.Minute, r.memory.Crash)
		if r.start(); r.Status().Found != 1 || len(r.Archive.Missing()) > 0 || time.Since(r.Status().Covered) > saveInterval+5*time.Second {
			t.Fatalf("%+v, holes %v", r.Status(), r.Archive.Missing())
		}
	})
}

func TestAnySectorThatStaysUnreadableIsMendedLikeDamage(t *testing.T) {
	lost := 0
	for sector := range int64(20) {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			first, _ := r.grow(0)
			second, _ := r.grow(1 << 16)
			r.check(r.Log.Close())
			r.FS = feedtest.BadSector{FS: r.memory, Name: r.memory.Names()[0], Offset: sector << 12}
			for began := time.Now(); !r.opens(); time.Sleep(disk.BadSectorAge) {
				if time.Since(began) > 0 {
					t.Fatalf("sector %d still stops the start", sector)
				}
			}
			r.start()
			if r.run(3*time.Second, func() {}); r.Status().Stuck {
				t.Fatalf("the scrub is stuck at sector %d", sector)
			}
			lost += len(r.Archive.Missing())
			for _, b := range []feedtest.Block{first, second} {
				r.check(r.Archive.Import(b.Proven()))
			}
			r.check(errors.Join(r.Archive.Seal(), r.Log.Close()))
			r.start()
			for _, e := range slices.Concat(first.Entries, second.Entries) {
				_, err := r.Archive.Lookup(e.ID)
				r.check(err)
			}
		})
	}
	if lost == 0 {
		t.Error("no sector held a position")
	}
}

// opens reports whether the log can be opened.
func (r *rig) opens() bool {
	log, err := wal.Open(r.FS, r.Dir, r.files)
	return err == nil && log.Close() == nil
}

func TestASectorThatFailsForSomeMinutesIsNoDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.grow(1 << 16)
		r.check(r.Log.Close())
		r.FS = feedtest.BadSector{FS: r.memory, Name: r.memory.Names()[0], Offset: 1 << 12}
		for minute := range 9 {
			if time.Sleep(time.Minute); r.opens() {
				t.Fatalf("after %d minutes a start took the sector for damage", minute)
			}
		}
		r.FS = r.memory
		r.start()
		if r.run(3*time.Second, func() {}); r.Status().Found > 0 {
			t.Errorf("it has %+v", r.Status())
		}
	})
}

func TestASectorThatReadWellBetweenTwoFailuresIsNoDamage(t *testing.T) {
	for _, between := range []string{"the scrub", "a start"} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			r.grow(1 << 16)
			r.check(r.Log.Close())
			const inside, outside = 1 << 12, 1 << 40
			fault := &feedtest.BadSector{FS: r.memory, Name: r.memory.Names()[0], Offset: inside}
			if r.FS = fault; between == "a start" {
				r.opens()
				fault.Offset = outside
				r.start()
			} else {
				fault.Offset = outside
				r.start()
				for _, fault.Offset = range []int64{inside, outside} {
					r.run(3*time.Second, func() {})
				}
			}
			r.check(r.Log.Close())
			time.Sleep(disk.BadSectorAge)
			if fault.Offset = inside; r.opens() {
				t.Errorf("a sector that %s read well counts as damage at its next failure", between)
			}
		})
	}
}

// waitsToOpen returns how often it had to wait for a sector to count as bad.
func (r *rig) waitsToOpen() (waits int) {
	for ; !r.opens(); waits++ {
		if time.Sleep(disk.BadSectorAge); waits == 2 {
			r.Fatal("the start still fails after two waits")
		}
	}
	return waits
}

func TestAStartGetsPastAnUnreadableFileOfOneSector(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		b, _ := r.grow(0)
		r.check(r.Log.Close())
		if r.FS = (feedtest.BadSector{FS: r.memory, Name: "data/synced"}); r.waitsToOpen() != 1 {
			t.Fatal("it did not take one wait")
		}
		r.FS = r.memory // The new file has another sector.
		r.start()
		_, err := r.Archive.Lookup(b.Entries[0].ID)
		r.check(err)
	})
}

func TestSectorsThatFailTogetherCostOneWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.grow(4 << 20)
		r.check(r.Log.Close())
		for _, offset := range []int64{1 << 12, 3 << 20} {
			r.FS = feedtest.BadSector{FS: r.FS, Name: r.memory.Names()[0], Offset: offset}
		}
		if waits := r.waitsToOpen(); waits != 1 {
			t.Errorf("the start took %d waits", waits)
		}
	})
}

func TestSectorsOfSeveralFilesCostOneWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.grow(1 << 16)
		r.check(r.Log.Close())
		r.FS = feedtest.BadSector{FS: r.FS, Name: r.memory.Names()[0], Offset: 1 << 12}
		marker := &feedtest.BadSector{FS: r.FS, Name: "data/synced"}
		if r.FS = marker; r.opens() {
			t.Fatal("it starts with no wait")
		}
		time.Sleep(disk.BadSectorAge)
		r.opens()
		marker.Name = "" // That start has replaced the file.
		if r.waitsToOpen() > 0 {
			t.Error("the start waited for each file in turn")
		}
	})
}

func TestAFaultThatPassesLeavesNoSuspectInAnotherFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.grow(1 << 16)
		r.check(r.Log.Close())
		const inside, outside = 1 << 12, 1 << 40
		log := &feedtest.BadSector{FS: r.memory, Name: r.memory.Names()[0], Offset: inside}
		marker := &feedtest.BadSector{FS: log, Name: "data/synced"}
		running := disk.PastBadSectors(marker, r.Dir)
		if _, err := disk.ReadFile(running, marker.Name, inside); err == nil {
			t.Fatal("there is no fault")
		}
		log.Offset, marker.Offset = outside, outside
		_, err := disk.ReadFile(running, marker.Name, inside)
		r.check(err)
		time.Sleep(disk.BadSectorAge)
		if r.FS, log.Offset = marker, inside; r.opens() {
			t.Error("a sector that only a survey had read counts as damage at its next failure")
		}
	})
}

func TestAFileWithNoReadableSectorCountsAsDamagedInTheEnd(t *testing.T) {
	for file := range 2 {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			r.check(r.Log.Close())
			r.files.FileBytes = 3 << 20
			r.start()
			first, _ := r.grow(4 << 20)
			second, _ := r.grow(4 << 20)
			r.check(r.Log.Close())
			logs := slices.DeleteFunc(r.memory.Names(), func(name string) bool { return filepath.Ext(name) != filepath.Ext(r.memory.Names()[0]) })
			r.FS = feedtest.BadSector{FS: r.memory, Name: logs[file*(len(logs)-1)], Whole: true}
			if waits := r.waitsToOpen(); waits != file { // A start reads only the newest, and the scrub meets the other.
				t.Fatalf("the start took %d waits", waits)
			}
			r.start()
			if r.run(disk.BadSectorAge+time.Minute, func() {}); r.Status().Stuck || r.Status().Found == 0 {
				t.Fatalf("it has %+v", r.Status())
			}
			for _, b := range []feedtest.Block{first, second} {
				r.check(r.Archive.Import(b.Proven()))
			}
			r.check(errors.Join(r.Archive.Seal(), r.Log.Close()))
			r.start()
			for _, e := range slices.Concat(first.Entries, second.Entries) {
				_, err := r.Archive.Lookup(e.ID)
				r.check(err)
			}
		})
	}
}

func TestAnOutageOfTheWholeDiskIsNeverDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.grow(1 << 16)
		r.check(r.Log.Close())
		for _, name := range append(r.memory.Names(), "data/unreadable") {
			r.FS = feedtest.BadSector{FS: r.FS, Name: name, Whole: true}
		}
		for range 3 {
			if time.Sleep(disk.BadSectorAge); r.opens() {
				t.Fatal("a start took it for damage")
			}
		}
	})
}
