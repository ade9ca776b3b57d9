package admit

import (
	"testing"
	"time"
)

// Others admit more than this operator would, and it lists that too.
func TestACapacityThatWasSteeredTooLowYieldsToTheFeed(t *testing.T) {
	var g governor
	var now time.Duration
	load := Load{Lag: 200 * time.Millisecond, Strain: Strain{Busy: 0.85}}
	run := func(length time.Duration, offered, carried float64) (rate float64) {
		for end := now + length; now < end; {
			now, load.Listed = now+Interval, load.Listed+uint64(carried*Interval.Seconds())
			rate, _ = g.step(now, load, intake{admitted: min(rate, offered, carried) * Interval.Seconds(), ordered: carried * Interval.Seconds(),
				weight: 1, offer: offer{all: offered}, held: rate < offered})
		}
		return rate
	}
	const usual = 4000
	run(5*second, usual, usual)
	g.lumpy, g.shedding, g.capacity = true, recall, usual/2 // as a long surge leaves it
	if rate := run(second, usual, 1.2*usual); rate < usual {
		t.Errorf("it admits %.0f of %d, while the feed carries more with no queue", rate, usual)
	}
}
