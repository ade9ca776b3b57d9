package wal

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"

	"tidewater/internal/store/disk"
)

// Writers, a syncer and a scanner share real files, so that direct writes, long copies and the ring all meet.
func TestRecordsOfManyWritersAreWholeInMemoryAndOnDisk(t *testing.T) {
	dir, options := t.TempDir(), Options{FileBytes: 3 * chunkBytes, MemoryBytes: 2 * chunkBytes}
	var mu sync.Mutex
	written := map[Loc][]byte{}
	for round := range uint64(2) { // the second goes on in the middle of a file
		l, err := Open(disk.OS{}, dir, options)
		check(t, err)
		var writers, others sync.WaitGroup
		for writer := range uint64(4) {
			writers.Go(func() {
				noise := rand.NewChaCha8([32]byte{byte(round), byte(writer)})
				for random, i := rand.New(noise), 0; i < 60; i++ {
					data := make([]byte, random.IntN(1<<random.IntN(20)))
					_, _ = noise.Read(data)
					cut := random.IntN(len(data) + 1)
					loc := l.Append(KindRun, data[:cut], data[cut:])
					if got, err := l.Read(loc); err != nil || !bytes.Equal(got.Data, data) {
						t.Errorf("the record at %d changed: %v", loc, err)
					}
					mu.Lock()
					written[loc] = data
					mu.Unlock()
				}
			})
		}
		done := make(chan struct{})
		for _, work := range []func() error{
			func() error { _, err := l.Sync(); return err },
			func() error { return l.Scan(l.Synced(), func(Record) error { return nil }) },
		} {
			others.Go(func() {
				for {
					select {
					case <-done:
						return
					default:
						if err := work(); err != nil {
							t.Error(err)
							return
						}
					}
				}
			})
		}
		writers.Wait()
		close(done)
		others.Wait()
		check(t, l.Close())
	}
	l, err := Open(disk.OS{}, dir, options)
	check(t, err)
	defer l.Close()
	check(t, l.Scan(0, func(r Record) error {
		if want, ok := written[r.Loc]; !ok || !bytes.Equal(r.Data, want) {
			t.Errorf("the record at %d changed", r.Loc)
		}
		delete(written, r.Loc)
		return nil
	}))
	if gaps, err := l.Gaps(); len(written) > 0 || len(gaps) > 0 || err != nil {
		t.Errorf("%d records are lost, with the gaps %v: %v", len(written), gaps, err)
	}
}

func TestTheNewestBytesGoRoundInMemory(t *testing.T) {
	l, err := Open(disk.OS{}, t.TempDir(), Options{MemoryBytes: 2 * chunkBytes})
	check(t, err)
	defer l.Close()
	data := make([]byte, 100<<10)
	var locs []Loc
	for range 50 {
		locs = append(locs, l.Append(KindRun, data))
		mustSync(t, l)
	}
	if inMemory(l, locs[10]) || !inMemory(l, locs[30]) {
		t.Errorf("in memory: 4 MB back %v, 2 MB back %v", inMemory(l, locs[10]), inMemory(l, locs[30]))
	}
	for range 30 {
		l.Append(KindRun, data)
	}
	mustSync(t, l)
	if count := testing.AllocsPerRun(1, func() {
		for range 10 {
			check(t, l.ReadAt(data, l.Append(KindRun, data[:9], data[9:])))
		}
	}); count > 0 {
		t.Errorf("appending and reading made %v objects", count)
	}
}

func TestDamageThatAScrubFoundIsNotHiddenByMemory(t *testing.T) {
	fsys := disk.NewMemory(1)
	l, err := Open(fsys, "log", Options{MemoryBytes: chunkBytes})
	check(t, err)
	loc := l.Append(KindRun, []byte("whole"))
	later := l.Append(KindRun, []byte("later"))
	mustSync(t, l)
	file, err := fsys.Open(l.path(firstBase))
	check(t, err)
	_, err = file.WriteAt([]byte("W"), int64(loc-firstBase))
	check(t, err)
	_, scrubbed := l.Scrub(0, l.End(), func(int) error { return nil })
	if _, err := l.Read(loc); !errors.Is(scrubbed, ErrDamaged) || !errors.Is(err, ErrDamaged) || !inMemory(l, later) {
		t.Errorf("the scrub said %v, and a read %v", scrubbed, err)
	}
}

func inMemory(l *Log, loc Loc) bool {
	onDisk, err := l.readMemory(make([]byte, 1), loc)
	return onDisk == 0 && err == nil
}

func TestGatherFindsSpansOnDiskInMemoryAndUnsynced(t *testing.T) {
	l, err := Open(disk.NewMemory(1), "log", Options{FileBytes: 4 << 10, MemoryBytes: 64 << 10})
	check(t, err)
	random := rand.New(rand.NewPCG(1, 2))
	var records []Record
	for i := range 600 {
		if records = append(records, add(l, random, 400)); i < 580 {
			mustSync(t, l)
		}
	}
	for range 100 {
		var spans []Span
		var want []byte
		for low, count := random.IntN(len(records)), random.IntN(100); len(spans) < count; {
			r := records[low+random.IntN(len(records)-low)]
			spans, want = append(spans, Span{r.Loc, r.Loc + Loc(len(r.Data))}), append(want, r.Data...)
		}
		got := make([]byte, len(want))
		if check(t, l.Gather(got, spans)); !bytes.Equal(got, want) {
			t.Fatalf("the spans %v have other bytes", spans)
		}
	}
	for _, c := range l.memory.chunks {
		if c.readers.Load() != 0 {
			t.Fatal("a chunk is never used again")
		}
	}
}

func TestALongGroupEndsWithASector(t *testing.T) {
	l, err := Open(disk.NewMemory(1), "log", Options{})
	check(t, err)
	for length := disk.LeastDirectBytes; length < disk.LeastDirectBytes+disk.SectorBytes; length += 203 {
		last := l.Append(KindRun, make([]byte, length)) + Loc(length)
		if mustSync(t, l); (l.Synced()-firstBase)%disk.SectorBytes != 0 || l.Synced()-last > disk.SectorBytes+64 {
			t.Fatalf("a group up to %d was padded to %d", last, l.Synced())
		}
	}
}
