package lane

import (
	"testing"
	"time"
)

func TestALeaderLeavesWhatIsNewAndFarPastTheWatermark(t *testing.T) {
	w := newWorld(t)
	w.round(nothing, all...)
	var ahead []*Segment
	for range 8 {
		ahead = append(ahead, w.round(nothing, 0, 1, 2)[1])
	}
	// The watermark is 160 ms old. The third segment after it is the first to be a quarter of the hold past it.
	if cut, ok := w.lanes.Propose(genesis); !ok || cut[1].Height != ahead[2].Height {
		t.Errorf("it takes lane 1 up to %d, want %d", cut[1].Height, ahead[2].Height)
	}
	w.pass(200 * time.Millisecond)
	if cut, ok := w.lanes.Propose(genesis); !ok || cut[1].Height != ahead[7].Height {
		t.Errorf("after the hold it takes lane 1 up to %d, want %d", cut[1].Height, ahead[7].Height)
	}
}
