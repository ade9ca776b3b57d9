package catchup

import (
	"bytes"
	"testing"

	"tidewater/internal/store/archive"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/history"
	"tidewater/internal/store/wal"
)

func TestAFollowerKeepsEveryReportThroughPowerCuts(t *testing.T) {
	g, blocks := certifiedChain(t, 36, 3)
	fsys := disk.NewMemory(1)
	for held := 0; ; fsys.Crash() {
		log, err := wal.Open(fsys, "log", wal.Options{})
		check(t, err)
		feed, err := archive.Open(log, g, archive.Options{OnDamage: func(err error) { t.Error(err) }})
		check(t, err)
		f := OpenFollowed(log, feed, g, func(from, to uint64) { t.Errorf("it lost blocks %d to %d", from, to) })
		if lacking := f.Want(span{From: 1, To: uint64(held) + 1}); len(lacking) > 0 {
			t.Fatalf("it held %d blocks, and now lacks %v", held, lacking)
		} else if held == len(blocks) {
			(&holder{TB: t, Reports: f.Reports}).holds(blocks)
			return
		}
		for range 2 {
			var data bytes.Buffer
			out := history.NewCopier(&data)
			for _, b := range blocks[held : held+6] {
				check(t, out.Write(b))
			}
			check(t, out.Close())
			_, err = f.Import(&data, span{From: uint64(held) + 1, To: uint64(held) + 7}, true)
			check(t, err)
			held += 6
		}
	}
}
