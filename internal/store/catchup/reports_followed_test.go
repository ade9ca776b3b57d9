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

func TestAFollowerFindsItsFirstBlockThoughACertificateNamesALaterOne(t *testing.T) {
	p := newPast(40, 5)
	const own = 12
	for _, claimed := range []uint64{own, own + 1, 40} {
		h := newHolder(t, p.Genesis, 0, nil)
		f, first := OpenFollowed(h.log, h.feed, p.Genesis, func(_, _ uint64) {}), claimed
		for range 3 {
			for _, hole := range f.Want(span{From: first, To: 41}) {
				var data bytes.Buffer
				out := history.NewCopier(&data)
				for _, b := range p.blocks[hole.From-1 : hole.To-1] {
					check(t, out.Write(b))
				}
				check(t, out.Close())
				_, err := f.Import(&data, hole, true)
				check(t, err)
			}
			first = f.Earlier(first, p.pages[own-1].Entries[2])
		}
		if err := f.Lacks(own, 40); err != nil || claimed == own && first != own {
			t.Errorf("under the certificate of block %d it wants blocks from %d on: %v", claimed, first, err)
		}
	}
}
