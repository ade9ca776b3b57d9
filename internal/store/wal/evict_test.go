package wal

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/internal/store/disk"
	"tidewater/internal/tune"
)

// evictions notes how much of each real file has been evicted.
type evictions struct {
	disk.OS
	below map[string]int64
}

type evictedFile struct {
	disk.File
	note func(below int64)
}

func (e *evictions) Open(name string) (disk.File, error) {
	file, err := e.OS.Open(name)
	return evictedFile{file, func(below int64) { e.below[name] = below }}, err
}

func (f evictedFile) Evict(below int64) error {
	f.note(below)
	return f.File.Evict(below)
}

func TestOnlyTheNewestBytesStayCached(t *testing.T) {
	const fileBytes, cached = 16 << 10, 40 << 10
	fsys, random := &evictions{below: map[string]int64{}}, rand.New(rand.NewPCG(1, 2))
	l, err := Open(fsys, t.TempDir(), Options{FileBytes: fileBytes})
	check(t, err)
	defer l.Close()
	l.evictor.cached = cached
	var records []Record
	for range 200 {
		records = append(records, add(l, random, 2000))
		mustSync(t, l)
	}
	left := int64(l.End())
	for _, below := range fsys.below {
		left -= below
	}
	if left < cached || left > cached+4000 {
		t.Errorf("%d of %d bytes are left in the cache", left, l.End())
	}
	for _, want := range records {
		if got, err := l.Read(want.Loc); err != nil || !bytes.Equal(got.Data, want.Data) {
			t.Fatalf("the record at %d changed: %v", want.Loc, err)
		}
	}
}

// BenchmarkLongLog writes as in a burst, and times the second half. Give it -benchtime 8000x.
func BenchmarkLongLog(b *testing.B) {
	l, err := Open(disk.OS{}, b.TempDir(), Options{})
	check(b, err)
	defer l.Close()
	var waits []time.Duration
	var usage tune.Usage
	usage.Share()
	for data := make([]byte, 512<<10); b.Loop(); {
		start := time.Now()
		l.Append(KindRun, data)
		mustSync(b, l)
		waits = append(waits, time.Since(start))
		time.Sleep(5*time.Millisecond - time.Since(start))
	}
	b.ReportMetric(usage.Share()*float64(tune.Cores()), "cores")
	waits = slices.Sorted(slices.Values(waits[len(waits)/2:]))
	b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "p99-ms")
}
