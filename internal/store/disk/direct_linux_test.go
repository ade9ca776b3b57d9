package disk

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestWritesThatBypassTheCacheLeaveTheSameFile(t *testing.T) {
	name := filepath.Join(t.TempDir(), "file")
	file, err := OS{}.Create(name)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	file.BypassCache()
	want := Aligned(make([]byte, 2<<20), 0)[:1<<20+77]
	_, _ = rand.Read(want)
	at := 0
	for _, end := range []int{5, 4096, 300_001, 300_002, 1 << 19, 900_000, len(want)} {
		data := want[at:end]
		if end == 900_000 {
			data = append([]byte{0}, data...)[1:] // not aligned
		}
		if n, err := file.WriteAt(data, int64(at)); n != len(data) || err != nil {
			t.Fatalf("wrote %d of %d bytes: %v", n, len(data), err)
		}
		at = end
	}
	// Where the kernel can tell, and the file system is one that keeps its word.
	var stat unix.Statfs_t
	var cache unix.Cachestat_t
	if unix.Statfs(name, &stat) == nil && (stat.Type == unix.EXT4_SUPER_MAGIC || stat.Type == unix.XFS_SUPER_MAGIC) &&
		unix.Cachestat(uint(file.(*osFile).Fd()), &unix.CachestatRange{Off: 64 << 10, Len: 128 << 10}, &cache, 0) == nil && cache.Cache > 0 {
		t.Errorf("%d pages of a long write are cached", cache.Cache)
	}
	if got, err := os.ReadFile(name); err != nil || !bytes.Equal(got, want) {
		t.Errorf("the file has other bytes: %v", err)
	}
}

func TestADiskWithLargeSectorsCanBeReadPastTheCache(t *testing.T) {
	data := make([]byte, 1<<20+77)
	_, _ = rand.Read(data)
	for sector := 512; sector <= largestSector; sector *= 2 {
		read := func(p []byte, offset int64) (int, error) {
			if len(p)%sector != 0 || offset%int64(sector) != 0 {
				return -1, unix.EINVAL
			}
			return copy(p, data[min(int(offset), len(data)):]), nil
		}
		for _, r := range [][2]int{{0, 24}, {5000, 5001}, {70_001, 900_000}, {1 << 20, len(data)}, {len(data) - 9, len(data) + 9}} {
			p, want := make([]byte, r[1]-r[0]), data[r[0]:min(r[1], len(data))]
			if n, err := readSectors(read, p, int64(r[0])); !bytes.Equal(p[:n], want) || (err == nil) != (r[1] <= len(data)) {
				t.Errorf("with sectors of %d bytes, a read of %v gives %d bytes and %v", sector, r, n, err)
			}
		}
	}
}
