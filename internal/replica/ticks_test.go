package replica

import (
	"testing"

	"tidewater/protocol"
)

// sealsBehind plays a door that hands over each half tick's frames after a delay. It returns, for each
// segment of a second, the true time and the frontier.
func sealsBehind(t *testing.T, delay func(now protocol.Stamp) protocol.Stamp) (times, frontiers []protocol.Stamp) {
	b := newBench(t).ready()
	half := b.tick() / 2
	for now := 10 * protocol.Second; now < 11*protocol.Second; now += protocol.Millisecond {
		b.now.Clock = (now - delay(now)) / half * half
		b.now.Trail = now - b.now.Clock
		before := b.listing.own.writer.Height()
		if b.listing.sealLane(); b.listing.own.writer.Height() > before {
			times, frontiers = append(times, now), append(frontiers, b.lanes.Latest(b.Self).Frontier)
		}
	}
	return times[1:], frontiers[1:]
}

func TestALaneReportsEachTickAsSoonAsItsSlowDoorHas(t *testing.T) {
	const ms = protocol.Millisecond
	for _, delay := range []protocol.Stamp{2 * ms, 12 * ms, 27 * ms} {
		times, frontiers := sealsBehind(t, func(protocol.Stamp) protocol.Stamp { return delay })
		for i, frontier := range frontiers {
			if frontier%(20*ms) != 0 || times[i] != frontier+delay || len(times) < 49 {
				t.Fatalf("behind a door of %v, %d segments left, and one at %d with the frontier %d", delay.Duration(), len(times), times[i], frontier)
			}
		}
	}
}

func TestALaneKeepsTimeBehindAHungDoor(t *testing.T) {
	times, _ := sealsBehind(t, func(now protocol.Stamp) protocol.Stamp { return max(now-10200*protocol.Millisecond, 0) })
	for i := 1; i < len(times); i++ {
		if gap := times[i] - times[i-1]; gap > 60*protocol.Millisecond || len(times) < 47 {
			t.Fatalf("%d segments left, with a gap of %v", len(times), gap.Duration())
		}
	}
}
