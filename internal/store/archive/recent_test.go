package archive

import (
	"runtime"
	"slices"
	"testing"
	"weak"

	"tidewater/internal/store/disk"
)

// A body lies in its client's frame, which may be far larger than the part that is ordered.
func TestTheRecentFeedKeepsNoFrameAlive(t *testing.T) {
	r := newRig(t, disk.NewMemory(1), Options{})
	frame := func() weak.Pointer[byte] {
		b := r.next(1)
		frame, page := slices.Repeat(b.Txs[0], 200), pageOf(b, b.Log(r.log))
		page.Txs = append(page.Txs[:0:0], frame[:len(b.Txs[0])])
		check(t, r.Append(page))
		return weak.Make(&frame[0])
	}()
	runtime.GC()
	read, err := r.At(0)
	check(t, err)
	if _, ok := r.Recent(0); !ok || !slices.Equal(read.Txs[0], r.txs[0]) || frame.Value() != nil {
		t.Errorf("the page is in memory: %v, and its frame: %v", ok, frame.Value() != nil)
	}
}

func TestLookupsOfNeighboursDecodeTheirPieceOnce(t *testing.T) {
	r := newRig(t, disk.NewMemory(1), Options{})
	b := r.next(100)
	check(t, r.Append(pageOf(b, b.Log(r.log))))
	first, err := r.locate(0)
	check(t, err)
	last, err := r.locate(99)
	if check(t, err); first.piece != last.piece {
		t.Error("it was decoded twice")
	}
}
