package faultdisk

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/store/disk"
)

func TestProcessSeesItsWritesAndTheDiskOnlySyncedOnes(t *testing.T) {
	name := filepath.Join(t.TempDir(), "file")
	fsys := New(disk.OS{})
	file, err := fsys.Create(name)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	random := rand.New(rand.NewPCG(1, 2))
	var current, synced []byte
	for step := range 300 {
		if random.IntN(10) == 0 {
			err, synced = file.Sync(), bytes.Clone(current)
		} else {
			offset, data := random.IntN(len(current)+9), bytes.Repeat([]byte{byte(step)}, 1+random.IntN(20))
			current = append(current, make([]byte, max(0, offset+len(data)-len(current)))...)
			copy(current[offset:], data)
			_, err = file.WriteAt(data, int64(offset))
		}
		seen, seenErr := disk.ReadFile(fsys, name, 1<<20)
		kept, keptErr := disk.ReadFile(disk.OS{}, name, 1<<20)
		if err := errors.Join(err, seenErr, keptErr); err != nil {
			t.Fatal(err)
		}
		if !bytes.Equal(seen, current) || !bytes.Equal(kept, synced) {
			t.Fatalf("step %d: sees %x, want %x; disk has %x, want %x", step, seen, current, kept, synced)
		}
	}
	if _, err := file.ReadAt(make([]byte, 2), int64(len(current)-1)); !errors.Is(err, io.EOF) {
		t.Fatalf("a read past the end gave %v", err)
	}
}

func TestLimitsDelaySyncs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys := New(disk.NewMemory(1))
		file, _ := fsys.Create("file")
		for _, c := range []struct {
			iops, mib float64
			want      time.Duration
		}{{20, 0, 100 * time.Millisecond}, {20, 2, 500 * time.Millisecond}, {0, 0, 0}} {
			fsys.SetLimits(c.iops, c.mib)
			start := time.Now()
			_, err := file.WriteAt(make([]byte, 1<<20), 0)
			if err := errors.Join(err, file.Sync()); err != nil || time.Since(start) != c.want {
				t.Errorf("%+v: took %v, error %v", c, time.Since(start), err)
			}
		}
	})
}
