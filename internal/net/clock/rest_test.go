package clock

import (
	"testing"
	"time"
)

func TestOnlyAClockThatAgreesWithItsPeersRestsAndNotForLong(t *testing.T) {
	for ahead, want := range map[time.Duration]int{0: 4, 50 * ms: 12} {
		var now time.Duration
		start := func(ahead time.Duration) *Clock {
			return New(Config{Operators: 5, Monotonic: func() time.Duration { return now },
				Wall: func() time.Time { return time.Unix(1_800_000_000, 0).Add(now + ahead) }})
		}
		own, peers, ticks := start(ahead), start(0), 0
		for range 12 {
			if now += Interval; own.MayRest() {
				continue
			}
			ticks++
			reply, err := peers.Handle(0, own.Tick())
			for from := 1; from < 5 && err == nil; from++ {
				_, err = own.Handle(from, reply)
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		if ticks != want || !own.InStep() {
			t.Errorf("%v ahead, it ticked %d times and not %d: %+v", ahead, ticks, want, own.Status())
		}
	}
}
