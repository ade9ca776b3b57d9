package desk

import (
	"errors"
	"testing"

	"tidewater/internal/store/archive"
	"tidewater/internal/store/archive/feedtest"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/wal"
)

// A watch that began between a block's certificate and its pages would wait until it lapsed.
func TestTheCursorWaitsForPagesThatAreCertifiedAndStillToCome(t *testing.T) {
	log, err := wal.Open(disk.NewMemory(1), "data", wal.Options{})
	if err != nil {
		t.Fatal(err)
	}
	feed := feedtest.New(5, 1)
	held, err := archive.Open(log, feed.Genesis, archive.Options{})
	if err != nil {
		t.Fatal(err)
	}
	d := &Desk{config: Config{Archive: held}, watches: newWatchTable(1, 0)}
	if err := errors.Join(held.Import(feed.Next(3).Proven()), held.Append(archive.Page{Certificate: feed.Next(4).Certificate})); err != nil {
		t.Fatal(err)
	}
	if cursor := d.cursor(held.Size()); cursor != 3 {
		t.Fatalf("the cursor is at %d", cursor)
	}
}
