package wal

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"tidewater/internal/store/disk"
)

func TestRecordsThatAreCopiedLaterAreWholeToReadersAndAfterARestart(t *testing.T) {
	fsys, options, prefix := disk.NewMemory(1), Options{FileBytes: 8 << 10}, []byte{1, 5}
	l, err := Open(fsys, "log", options)
	check(t, err)
	var writers sync.WaitGroup
	var written [3][]Record
	for writer := range written {
		writers.Go(func() {
			noise := rand.NewChaCha8([32]byte{byte(writer)})
			for random, i := rand.New(noise), 0; i < 100; i++ {
				payloads := make([][]byte, random.IntN(8))
				for i := range payloads {
					payloads[i] = make([]byte, random.IntN(1<<random.IntN(15)))
					_, _ = noise.Read(payloads[i])
				}
				for i, loc := range l.AppendLater(nil, KindRun, prefix, payloads) {
					written[writer] = append(written[writer], Record{KindRun, loc, slices.Concat(prefix, payloads[i])})
				}
				written[writer] = append(written[writer], Record{KindFork, l.Append(KindFork, prefix), prefix})
				switch want := written[writer][random.IntN(len(written[writer]))]; random.IntN(4) {
				case 0:
					if _, err := l.Sync(); err != nil {
						t.Error(err)
					}
				case 1:
					if got, err := l.Read(want.Loc); err != nil || !bytes.Equal(got.Data, want.Data) {
						t.Errorf("the record at %d changed: %v", want.Loc, err)
					}
				}
			}
		})
	}
	writers.Wait()
	check(t, l.Close())
	l, err = Open(fsys, "log", options)
	check(t, err)
	all, found := map[Loc]Record{}, 0
	for _, r := range slices.Concat(written[:]...) {
		all[r.Loc] = r
	}
	check(t, l.ScanKinds(0, KindRun, KindFork, func(got Record) error {
		if found++; got.Kind != all[got.Loc].Kind || !bytes.Equal(got.Data, all[got.Loc].Data) {
			t.Errorf("the record at %d changed", got.Loc)
		}
		return nil
	}))
	if found != len(all) {
		t.Errorf("%d of %d records are found", found, len(all))
	}
}

func TestRecordsThatAreCopiedLaterCountTowardsTheBacklog(t *testing.T) {
	l, err := Open(disk.NewMemory(1), "log", Options{})
	check(t, err)
	l.AppendLater(nil, KindRun, []byte{1}, slices.Repeat([][]byte{make([]byte, 1<<20)}, MaxBacklogBytes>>20))
	if _, err := l.Sync(); err == nil {
		t.Error("the log took them")
	}
}
