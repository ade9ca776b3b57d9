package node

import (
	"io"
	"testing"

	"tidewater/internal/door/desk"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/archive/feedtest"
	"tidewater/internal/store/bucket"
	"tidewater/internal/store/bucket/buckettest"
	"tidewater/internal/store/catchup"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/wal"
)

func TestAnOperatorClaimsNoHistoryThatItLacks(t *testing.T) {
	n, feed, memory := new(node), feedtest.New(5, 1), disk.NewMemory(1)
	log, err := wal.Open(memory, "data", wal.Options{})
	if err == nil {
		n.archive, err = archive.Open(log, feed.Genesis, archive.Options{RetainBytes: 1 << 40})
	}
	if feed.Next(10); err == nil {
		err = n.archive.Import(feed.Next(5).Proven())
	}
	if err == nil {
		n.reports, err = catchup.OpenReports(log, n.archive, feed.Genesis, func(_, _ uint64) {})
	}
	if err != nil {
		t.Fatal(err)
	}
	n.desk = desk.New(desk.Config{Genesis: feed.Genesis, Archive: n.archive})
	if h := n.history(); h.Oldest != 10 || h.WholeFrom != 10 {
		t.Errorf("it has the feed from position 10, and says %+v", h)
	}

	err = disk.Replace(memory, "data/entrusted", func(w io.Writer) error {
		_, err := io.WriteString(w, `{"positions": [{"To": 10}]}`)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	place := new(buckettest.Memory)
	place.Set(buckettest.Away)
	n.bucket = bucket.New(bucket.Config{Place: place, Genesis: feed.Genesis, Log: log, FS: memory, Dir: "data"})
	n.bucket.Attach(t.Context(), n.archive, nil)
	n.desk = desk.New(desk.Config{Genesis: feed.Genesis, Archive: n.archive, Bucket: n.bucket})
	if err, h := n.bucket.Patrol(t.Context()), n.history(); err == nil || h.Oldest != 0 || h.WholeFrom != 10 {
		t.Errorf("its bucket was given the rest and answers %v, and it says %+v", err, h)
	}
}
