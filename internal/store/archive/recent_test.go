package archive

import (
	"runtime"
	"slices"
	"testing"
	"weak"

	"tidewater/internal/store/disk"
	"tidewater/protocol"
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

func TestARecentPagesUnitsComeOnceAndAFewAtATime(t *testing.T) {
	r := newBundleRig(t, disk.NewMemory(1), Options{})
	r.feed.PayloadBytes, r.feed.BundleCalls = 200, 5
	r.grow(4000)
	page, _ := r.Recent(0)
	bodies := r.blocks[0].Proven().Bodies()
	for _, from := range []int{0, 1, 2, 3, 3999} {
		var got, want []string
		for i := from; i < len(bodies.Txs); i++ {
			if bodies.Call(i).Index == 0 {
				want = append(want, string(bodies.Unit(i)))
			}
		}
		check(t, r.Units(&page, uint64(from), func(units []protocol.Unit) {
			if size := len(slices.Concat(units...)); size > unitsBytes+4096 {
				t.Errorf("%d bytes came at once", size)
			}
			for _, unit := range units {
				got = append(got, string(unit))
			}
		}))
		if !slices.Equal(got, want) {
			t.Errorf("from %d, %d units came, and not the %d", from, len(got), len(want))
		}
	}
}
