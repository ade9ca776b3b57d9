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
