package scrub

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/knownbug"
	"tidewater/internal/store/archive/feedtest"
	"tidewater/internal/store/disk"
)

func TestASectorOfALargeFileSharesTheWaitOfAnother(t *testing.T) {
	dir := t.TempDir()
	small, large := filepath.Join(dir, "small"), filepath.Join(dir, "large")
	if err := errors.Join(os.WriteFile(small, make([]byte, 1<<14), 0o600), os.WriteFile(large, nil, 0o600), os.Truncate(large, 257<<20)); err != nil {
		t.Fatal(err)
	}
	var seen error
	synctest.Test(t, func(t *testing.T) {
		fsys := disk.PastBadSectors(feedtest.BadSector{FS: feedtest.BadSector{FS: disk.OS{}, Name: small}, Name: large}, dir)
		if _, err := fsys.ReadUncached(small, make([]byte, 1), 0); err == nil {
			t.Fatal("there is no fault")
		}
		time.Sleep(disk.BadSectorAge)
		_, seen = fsys.ReadUncached(large, make([]byte, 1), 0)
	})
	knownbug.Always(t, seen)
}
