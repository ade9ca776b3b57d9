package node

import (
	"testing"

	"tidewater/internal/door/desk"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/archive/feedtest"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/wal"
)

func TestAnOperatorClaimsNoHistoryThatItLacks(t *testing.T) {
	n, feed := new(node), feedtest.New(5, 1)
	log, err := wal.Open(disk.NewMemory(1), "data", wal.Options{})
	if err == nil {
		n.archive, err = archive.Open(log, feed.Genesis, archive.Options{RetainBytes: 1 << 40})
	}
	if feed.Next(10); err == nil {
		err = n.archive.Import(feed.Next(5).Proven())
	}
	if err != nil {
		t.Fatal(err)
	}
	n.desk = desk.New(desk.Config{Genesis: feed.Genesis, Archive: n.archive})
	if h := n.history(); h.Oldest != 10 || h.WholeFrom != 10 {
		t.Errorf("it has the feed from position 10, and says %+v", h)
	}
}
