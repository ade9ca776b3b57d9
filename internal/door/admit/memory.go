package admit

import (
	"cmp"
	"time"

	"tidewater/protocol/advice"
)

// A budget takes some tenths of a second to hold a flood, and long calls can fill a heap sooner. So they also
// have a hard bound, in shares of the memory. Its rate is over any budget that Strain.BytesPerSecond allows.
// Short calls need none, since the lane's room bounds them.
const (
	bulkBurst = 1.0 / 16
	bulkRate  = 1.0 / 8 // in a second
)

// bulk bounds the weight of long calls that is admitted.
type bulk struct {
	memory float64 // as a weight
	debt   float64
	at     time.Duration
}

func newBulk(memory int64) bulk {
	return bulk{memory: float64(cmp.Or(memory, 4<<30)) / advice.UnitBytes}
}

// take reports whether a frame's long calls fit, and if so charges for them. It may overdraw by one frame.
func (b *bulk) take(now time.Duration, weight float32) bool {
	if weight == 0 {
		return true
	}
	b.debt, b.at = max(b.debt-bulkRate*b.memory*max(now-b.at, 0).Seconds(), 0), max(now, b.at)
	if b.debt > bulkBurst*b.memory {
		return false
	}
	b.debt += float64(weight)
	return true
}
