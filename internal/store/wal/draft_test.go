package wal

import (
	"errors"
	"testing"

	"tidewater/internal/store/disk"
)

func TestNoVolumeLastsUnlessTheFolderWasMarked(t *testing.T) {
	fsys, refusal := disk.NewMemory(1), errors.New("it cannot be marked")
	for range 2 {
		log, err := Open(fsys, "data", Options{BeforeVolume: func() error { return refusal }})
		if err != nil {
			t.Fatal(err)
		}
		if err := log.NewDraft().Seal(nil); !errors.Is(err, refusal) || len(log.Volumes()) > 0 {
			t.Errorf("it has the volumes %v: %v", log.Volumes(), err)
		}
		fsys.Kill()
	}
}
