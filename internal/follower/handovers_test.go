package follower

import (
	"errors"
	"log/slog"
	"testing"

	"tidewater/internal/door/doortest"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/bucket"
	"tidewater/internal/store/committees"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

func TestAFolderKeepsTheHandoversOfItsGenesisAndIsNotDamagedWithoutThem(t *testing.T) {
	network, memory := doortest.Start(t, nil), disk.NewMemory(1)
	first := network.Genesis.Keeping(nil)
	seal(network, 1)
	network.Rotate()
	f := start(t, Config{Genesis: network.Genesis, FS: memory})
	f.expectFeed(t, 1, seal(network, 20))
	f.mustStop(t)
	if known, err := committees.Read(memory, "data/"+committees.File, first, slog.Default()); err != nil || len(known.Handovers()) != 1 {
		t.Errorf("the folder lacks the handover: %v", err)
	}

	log, err := wal.Open(memory, "data", wal.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	feed, err := archive.Open(log, first, archive.Options{OnDamage: func(err error) { t.Error(err) }})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := feed.At(1); !errors.Is(err, protocol.ErrUnknownCommittee) {
		t.Errorf("without the handover, the disk says %v", err)
	}
	b := bucket.New(bucket.Config{Place: uploaded(t, network), Genesis: first, Log: log, FS: memory, Dir: "data"})
	b.Attach(t.Context(), feed, nil)
	if _, err := b.Read(t.Context(), archive.Range{From: 1, To: 2}, 1, false); protocol.CodeOf(err) != protocol.CodeNotHeld || b.Status().Falsehoods > 0 {
		t.Errorf("without the handover, the bucket says %v, with %+v", err, b.Status())
	}
}
