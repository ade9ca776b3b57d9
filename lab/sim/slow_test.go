package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/core/pool"
	"tidewater/internal/core/replica"
)

// With one operator dead, the watermark needs the lane of the one that has admitted the burst.
func TestABurstThatTheLinksNeedSecondsForHoldsUpNoLane(t *testing.T) {
	t.Parallel()
	const frames, each, payload, perByte = 40, 64, 4096, time.Microsecond
	const transfer = frames * each * payload * perByte // 10 s
	for _, cut := range []time.Duration{0, 4 * second} {
		t.Run(fmt.Sprint("cut off for ", cut), func(t *testing.T) {
			t.Parallel()
			s := story(time.Minute)
			s.MaxExpiry = 30 * second
			w := newWorld(s, nil)
			outcome := w.guard(func() {
				w.begin()
				w.clients.stopped, w.network.perByte = true, perByte
				w.runUntil(2 * second)
				w.machines[4].lose()
				w.runUntil(4 * second)
				w.machines[3].cutOff(Fault{Kind: Partition, Who: []int{3}, For: cut})
				for range frames {
					frame, p := make([]pool.Item, each), w.machines[3].process
					for i := range frame {
						frame[i] = w.freshOf(29*second, payload)
					}
					p.arrive(replica.Frame{Stamp: p.clock.Now(), Source: &p.sources[0], Forward: true, Items: frame})
					w.runUntil(w.now + 10*ms)
				}
				w.runUntil(w.now + cut + second)
				var worst time.Duration
				for end := w.now + 2*transfer; w.judge.head.Result.Size < frames*each && w.now < end; w.runUntil(w.now + 100*ms) {
					worst = max(worst, (w.trueTime() - w.status(0).Frontiers[3]).Duration())
				}
				if size := w.judge.head.Result.Size; size < frames*each || worst > 3*second {
					t.Errorf("%d of %d were ordered, and the lane was up to %v late", size, frames*each, worst)
				}
			})
			if outcome.Violation != nil {
				t.Error(outcome.Violation)
			}
		})
	}
}
