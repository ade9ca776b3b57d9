package venue

import (
	"testing"
	"time"

	"tidewater/protocol"
)

func TestATakerBeatsJustTheCancelsThatNeedMoreThanItsDelay(t *testing.T) {
	const start, blocks = 1_800_000_000 * protocol.Second, 400
	// A block each millisecond, whose settled time trails by 50. The taker's time is rounded up to 101.995 ms.
	v := Run(blocks, func(position int) protocol.Stamp {
		watermark := start + protocol.Stamp(position)*protocol.Millisecond
		return protocol.EntryTime(watermark, watermark-50*protocol.Millisecond)
	}, map[int]bool{100: true, 399: true})
	for cancel := range blocks {
		want := time.Duration(max(cancel-151, 0)) * time.Millisecond
		if needed := v.Needed(100, cancel); needed != want || v.Beats(100, cancel) != (needed > Delay) {
			t.Errorf("a cancel at %d needs %v, want %v; beaten: %v", cancel, needed, want, v.Beats(100, cancel))
		}
	}
	if !v.Beats(100, blocks) || v.Beats(399, blocks) {
		t.Error("a cancel with no position must lose to a taker that came due, and to no other")
	}
}
