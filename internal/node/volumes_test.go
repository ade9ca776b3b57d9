package node

import (
	"errors"
	"testing"

	"tidewater/internal/store/disk"
	"tidewater/internal/store/owner"
	"tidewater/internal/store/wal"
)

func TestAFolderWithVolumesShutsOutTheReleasesThatPassOverThem(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	for operator := range n.configs {
		n.must(n.stop(operator))
	}
	config := &n.configs[0]
	config.FS = disk.NewMemory(1)
	log, err := wal.Open(config.FS, config.DataDir, wal.Options{})
	n.must(err)
	n.must(errors.Join(log.NewDraft().Seal(nil), log.Close()))
	n.start(0)
	n.await(0, "/health/live")
	if version, err := (owner.Owner{Network: config.Genesis.Network()}).Check(config.FS, config.DataDir); err != nil || version < 5 {
		t.Errorf("the folder has version %d: %v", version, err)
	}
}
