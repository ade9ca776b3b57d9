package desk

import (
	"bytes"
	"errors"
	"testing"
	"testing/synctest"

	"tidewater/internal/spare"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/archive/feedtest"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

func TestAStrideHasWholeBundlesThoughTheyComeWhileItWaitsForATurn(t *testing.T) {
	const calls, stride = 100, protocol.StridePositions
	for name, c := range map[string]struct {
		at       pageStart
		early    int // the block that is held first
		from, to uint64
	}{
		"at the head": {pageStart{from: 0, strided: true}, 0, 0, 8 * calls},
		"in a hole":   {pageStart{from: stride, strided: true, opening: true}, 2, 8 * calls, 16 * calls},
	} {
		synctest.Test(t, func(t *testing.T) {
			feed := feedtest.New(5, 1)
			feed.Bundles = func() (*protocol.PrivateKey, int) { return feed.Keys[0], calls }
			blocks := []feedtest.Block{feed.Next(calls), feed.Next(19 * calls), feed.Next(calls)}
			log, err := wal.Open(disk.NewMemory(1), "data", wal.Options{})
			if err != nil {
				t.Fatal(err)
			}
			held, err := archive.Open(log, feed.Genesis, archive.Options{})
			if err != nil {
				t.Fatal(err)
			}
			d := &Desk{config: Config{Archive: held}, life: t.Context(), pagers: spare.NewTurns(1, 1, func(float64) float64 { return 1 })}
			end, _ := d.pagers.Await(t.Context(), 0)
			page, early := &encodedPage{start: c.at}, held.Import(blocks[c.early].Proven())
			go d.readPage(0, page)
			synctest.Wait()
			late := held.Import(blocks[1].Proven())
			end()
			synctest.Wait()
			want, err := held.Read(archive.Range{From: c.from, To: c.to}, pageBytes, true)
			if err = errors.Join(early, late, page.err, err); err != nil {
				t.Fatal(err)
			}
			if !bytes.Equal(page.frame, (&protocol.Page{Proven: *want}).AppendFrame(nil)) || page.end != c.to || !page.closes {
				t.Errorf("%s: the page ends at %d, and is not that from %d to %d", name, page.end, c.from, c.to)
			}
		})
	}
}
