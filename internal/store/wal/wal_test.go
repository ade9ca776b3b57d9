package wal

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewater/internal/store/disk"
)

const dir = "log"

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, fsys disk.FS, fileBytes int64) *Log {
	t.Helper()
	l, err := Open(fsys, dir, Options{FileBytes: fileBytes})
	check(t, err)
	return l
}

func mustSync(t testing.TB, l *Log) {
	t.Helper()
	_, err := l.Sync()
	check(t, err)
}

func add(l *Log, random *rand.Rand, maxBytes int) Record {
	data := make([]byte, random.IntN(maxBytes+1))
	for i := range data {
		data[i] = byte(random.Uint32())
	}
	kind, cut := KindRun+Kind(random.IntN(7)), random.IntN(len(data)+1)
	return Record{kind, l.Append(kind, data[:cut], data[cut:]), data}
}

func fill(l *Log, seed uint64, count, maxBytes int) (records []Record) {
	random := rand.New(rand.NewPCG(seed, 0))
	for range count {
		records = append(records, add(l, random, maxBytes))
	}
	return records
}

// scanAll goes on past damage, and counts it.
func scanAll(t testing.TB, l *Log, from Loc) (records []Record, damages int) {
	t.Helper()
	for {
		err := l.Scan(from, func(r Record) error {
			records = append(records, r)
			return nil
		})
		damage, ok := errors.AsType[*DamageError](err)
		if !ok {
			check(t, err)
			return records, damages
		}
		if damage.Resume <= from {
			t.Fatalf("scanning from %d resumes at %d", from, damage.Resume)
		}
		from, damages = damage.Resume, damages+1
	}
}

func same(a, b []Record) bool { return len(a) == len(b) && (len(a) == 0 || reflect.DeepEqual(a, b)) }

func expect(t testing.TB, l *Log, from Loc, want []Record) {
	t.Helper()
	if got, damages := scanAll(t, l, from); damages > 0 || !same(got, want) {
		t.Fatalf("scanning from %d gave %d records and %d damages, want these %d", from, len(got), damages, len(want))
	}
}

func TestRecordsReadBackBeforeAndAfterSyncAndRestart(t *testing.T) {
	fsys := disk.NewMemory(1)
	l := open(t, fsys, 300)
	random := rand.New(rand.NewPCG(1, 1))
	var records []Record
	var ends []Loc
	for step := range 400 {
		ends = append(ends, l.End())
		records = append(records, add(l, random, []int{0, 20, 1000}[step%3]))
		switch random.IntN(12) {
		case 0, 1:
			mustSync(t, l)
		case 2:
			check(t, l.Close())
			l = open(t, fsys, 300)
		}
		i := random.IntN(len(records))
		want := records[i]
		got, err := l.Read(want.Loc)
		check(t, err)
		tail := make([]byte, len(want.Data)/2)
		check(t, l.ReadAt(tail, want.Loc+Loc(len(want.Data)-len(tail))))
		if !reflect.DeepEqual(got, want) || !bytes.HasSuffix(want.Data, tail) {
			t.Fatalf("step %d: record %d reads back wrong", step, i)
		}
		expect(t, l, ends[i], records[i:])
		expect(t, l, want.Loc, records[i:])
	}
	expect(t, l, 0, records)
}

func TestLimitsFailTheLog(t *testing.T) {
	part := make([]byte, MaxRecordBytes/64)
	parts := make([][]byte, 64)
	for i := range parts {
		parts[i] = part
	}
	l, err := Open(disk.OS{}, t.TempDir(), Options{})
	check(t, err)
	defer l.Close()
	loc := l.Append(KindCheckpoint, parts...)
	if record, err := l.Read(loc); err != nil || len(record.Data) != MaxRecordBytes {
		t.Fatalf("the largest record reads back with %d bytes, %v", len(record.Data), err)
	}
	l.Append(KindCheckpoint, append(parts, []byte{0})...)
	if _, err := l.Sync(); err == nil {
		t.Fatal("a record over the limit was taken")
	}
}

func TestPruneKeepsMarksAndTheNewestFile(t *testing.T) {
	fsys := disk.NewMemory(1)
	l := open(t, fsys, 300)
	records := fill(l, 1, 100, 50)
	l.SetMark(OwnerReplica, records[40].Loc)
	mustSync(t, l)
	l.SetMark(OwnerReplica, l.End()) // Not durable, so it frees nothing.
	check(t, l.Prune(l.End()))
	if _, err := l.Read(records[0].Loc); !errors.Is(err, ErrPruned) || !l.Pruned() {
		t.Fatalf("reading a pruned record gave %v", err)
	}
	expect(t, l, records[40].Loc, records[40:])
	mustSync(t, l)
	check(t, l.Prune(l.End()))
	mark := l.Mark(OwnerReplica)
	fsys.Crash()
	l = open(t, fsys, 300)
	if l.Mark(OwnerReplica) != mark || len(fsys.Names()) > 3 {
		t.Fatalf("mark %d, want %d; files %q", l.Mark(OwnerReplica), mark, fsys.Names())
	}
}

func TestAnIdleLogIsSmallAndSyncsNothing(t *testing.T) {
	fsys := disk.NewMemory(1)
	l := open(t, fsys, 0)
	mustSync(t, l)
	steps := fsys.Steps()
	mustSync(t, l)
	if fsys.Steps() != steps || fsys.Used() > 4096 {
		t.Fatalf("%d more steps, %d bytes", fsys.Steps()-steps, fsys.Used())
	}
}

func TestField03SecondProcessIsRefused(t *testing.T) {
	dir := t.TempDir()
	l, err := Open(disk.OS{}, dir, Options{})
	check(t, err)
	if _, err := Open(disk.OS{}, dir, Options{}); !errors.Is(err, disk.ErrLocked) {
		t.Fatalf("a second Open gave %v", err)
	}
	check(t, l.Close())
	l, err = Open(disk.OS{}, dir, Options{})
	check(t, err)
	check(t, l.Close())
}

// stalledFS holds every file sync until it is released.
type stalledFS struct {
	disk.FS
	entered, release chan struct{}
}

type stalledFile struct {
	disk.File
	stalledFS
}

func (s stalledFS) Create(name string) (disk.File, error) {
	file, err := s.FS.Create(name)
	return stalledFile{file, s}, err
}

func (f stalledFile) Sync() error {
	f.entered <- struct{}{}
	<-f.release
	return f.File.Sync()
}

func TestAppendAndReadGoOnDuringASync(t *testing.T) {
	fsys := stalledFS{disk.NewMemory(1), make(chan struct{}), make(chan struct{})}
	l := open(t, fsys, 0)
	records := fill(l, 1, 5, 100)
	end, synced := l.End(), make(chan Loc)
	go func() {
		loc, _ := l.Sync()
		synced <- loc
	}()
	<-fsys.entered
	expect(t, l, 0, append(records, fill(l, 2, 5, 100)...))
	close(fsys.release)
	if got := <-synced; got != end {
		t.Fatalf("Sync claims %d, but covered only %d", got, end)
	}
}

func TestConcurrentUseOnRealFiles(t *testing.T) {
	dir := t.TempDir()
	l, err := Open(disk.OS{}, dir, Options{FileBytes: 16 << 10})
	check(t, err)
	var workers sync.WaitGroup
	for worker := range uint64(4) {
		workers.Go(func() {
			random := rand.New(rand.NewPCG(worker, 0))
			var mine []Record
			for step := range 500 {
				mine = append(mine, add(l, random, 2000))
				want := mine[random.IntN(len(mine))]
				got, err := l.Read(want.Loc)
				if step%50 == 0 && err == nil {
					_, err = l.Sync()
				}
				if err != nil || !reflect.DeepEqual(got, want) {
					t.Errorf("worker %d, step %d: %v", worker, step, err)
					return
				}
			}
		})
	}
	workers.Wait()
	check(t, l.Close())
	l, err = Open(disk.OS{}, dir, Options{})
	check(t, err)
	defer l.Close()
	if records, damages := scanAll(t, l, 0); len(records) != 2000 || damages > 0 {
		t.Fatalf("%d records, %d damages", len(records), damages)
	}
}

func FuzzOpen(f *testing.F) {
	fsys := disk.NewMemory(1)
	l := open(f, fsys, 0)
	fill(l, 1, 4, 20)
	l.SetMark(OwnerReplica, l.End())
	mustSync(f, l)
	file, _ := disk.ReadFile(fsys, l.path(firstBase), 1<<20)
	f.Add(file, encodeSyncMarker(l.End()))
	f.Add(file[:70], []byte{})
	f.Fuzz(func(t *testing.T, file, syncMarker []byte) {
		fsys := disk.NewMemory(1)
		put(t, fsys, l.path(firstBase), file)
		put(t, fsys, dir+"/"+syncMarkerName, syncMarker)
		l, err := Open(fsys, dir, Options{})
		if errors.Is(err, errVersion) {
			return
		}
		check(t, err)
		scanAll(t, l, 0)
		end, added := l.End(), fill(l, 1, 2, 20)
		check(t, l.Close())
		expect(t, open(t, fsys, 0), end, added)
	})
}

// BenchmarkSync reports the wait for a sync when logs share the real disk, and
// each syncs a group of one size 300 times a second.
func BenchmarkSync(b *testing.B) {
	for _, c := range []struct{ logs, kib int }{{1, 4}, {1, 32}, {1, 400}, {21, 4}, {21, 24}} {
		b.Run(fmt.Sprintf("%dx%dKiB", c.logs, c.kib), func(b *testing.B) {
			waits, data := make([]time.Duration, c.logs*b.N), make([]byte, c.kib<<10)
			var writers sync.WaitGroup
			for mine := range slices.Chunk(waits, b.N) {
				l, err := Open(disk.OS{}, b.TempDir(), Options{})
				check(b, err)
				writers.Go(func() {
					for i := range mine {
						start := time.Now()
						l.Append(KindRun, data)
						_, _ = l.Sync() // Close reports a failure.
						mine[i] = time.Since(start)
						time.Sleep(time.Second/300 - mine[i])
					}
					if err := l.Close(); err != nil {
						b.Error(err)
					}
				})
			}
			writers.Wait()
			slices.Sort(waits)
			b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "p99-ms")
		})
	}
}

// BenchmarkSkim logs 50 ms of a burst's bundles, and passes over them as the survey does.
func BenchmarkSkim(b *testing.B) {
	l, err := Open(disk.OS{}, b.TempDir(), Options{MemoryBytes: 64 << 20})
	check(b, err)
	defer l.Close()
	const records = 10_000
	from := l.End()
	l.AppendLater(nil, KindRun, []byte{1}, slices.Repeat([][]byte{make([]byte, 300)}, records))
	_, err = l.Sync()
	check(b, err)
	for b.Loop() {
		passed := 0
		check(b, l.Skim(from, KindSegment, KindReports, nil, func(Kind, Loc, int) { passed++ }))
		if passed < records {
			b.Fatalf("it passed %d records", passed)
		}
	}
}
