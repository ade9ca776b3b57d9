package wal

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"

	"tidewater/internal/store/disk"
)

// failsOnce is a disk on which one sync fails, and later ones succeed as Linux's do.
type failsOnce struct {
	disk.FS
	armed *atomic.Bool
}

type fileThatFailsOnce struct {
	disk.File
	armed *atomic.Bool
}

func (f failsOnce) Create(name string) (disk.File, error) {
	file, err := f.FS.Create(name)
	return fileThatFailsOnce{file, f.armed}, err
}

func (f fileThatFailsOnce) Sync() error {
	if f.armed.Swap(false) {
		return syscall.EIO
	}
	return f.File.Sync()
}

func TestADraftWhoseSyncFailedElsewhereIsNeverSealed(t *testing.T) {
	fsys := failsOnce{disk.NewMemory(1), new(atomic.Bool)}
	log, err := Open(fsys, "log", Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	d := log.NewDraft()
	d.Paced = true
	fsys.armed.Store(true)
	for range 5 {
		d.Append(KindImported, make([]byte, draftStep/4))
	}
	if d.Err() != nil {
		t.Error("it synced before it was told to")
	}
	if d.Pace(); !errors.Is(d.Seal(nil), syscall.EIO) {
		t.Error("the failure was forgotten")
	}
}
