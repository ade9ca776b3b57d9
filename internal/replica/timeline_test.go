package replica

import (
	"testing"
	"time"

	"tidewater/protocol"
)

func TestATimelineTellsWhenEachMilestonePassedAWatermark(t *testing.T) {
	r := benchOf(t, 5)
	watermark := 1000 * r.tick()
	after := func(ms protocol.Stamp, m Milestone, upTo protocol.Stamp) {
		r.now.Clock, r.now.Trail = watermark, ms*protocol.Millisecond
		r.reach(m, upTo)
	}
	after(1, Reported, watermark-1)
	after(3, Reported, watermark+1)
	after(23, Reported, watermark+r.tick())
	after(40, Held, watermark+5*r.tick())
	after(50, Proposed, protocol.MaxStamp) // a liar's
	after(90, Certified, watermark)
	after(95, Executed, watermark)
	after(150, Published, watermark)
	want := [Milestones]time.Duration{3, 40, 90, 90, 90, 95, 150}
	for m, wait := range r.waitsOf(watermark) {
		if wait != want[m]*time.Millisecond {
			t.Errorf("milestone %d took %v, not %d ms", m, wait, want[m])
		}
	}
}
