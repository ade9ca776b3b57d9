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

func TestFullProcessorsAdmitNothingMoreByTheTimeThatRelaysStop(t *testing.T) {
	aimAt := func(lag time.Duration) (rate float64) {
		var g governor
		load := Load{Lag: 400 * time.Millisecond, Strain: Strain{Busy: 0.5}}
		in := intake{admitted: 2500, ordered: 2500, weight: 1, offer: offer{all: 50_000}}
		for now := Interval; now < 10*time.Second; now += Interval {
			if now > 5*time.Second {
				load.Lag, load.Busy = min(load.Lag+Interval/2, lag), 1
				in.offer.all, in.door, in.held = 100_000, doorWait+Interval, true
			}
			rate, _ = g.step(now, load, in)
		}
		return rate
	}
	if early, late := aimAt(time.Second), aimAt(2200*time.Millisecond); early < 10_000 || late > minRate {
		t.Errorf("%.0f a second are admitted at a lag of 1 s, and %.0f at 2.2 s", early, late)
	}
}

func TestAStallOfTheDoorsAtAStepOfTheLoadIsSoonForgotten(t *testing.T) {
	var g governor
	const offered, stall = 200_000, 5 * second
	load, rate := Load{Lag: 400 * time.Millisecond, Strain: Strain{Busy: 0.5}}, unlimited
	for now := Interval; now < stall+5*second/2; now += Interval {
		in := intake{weight: 1, offer: offer{all: offered / 4}, held: rate < offered}
		if now >= stall {
			in.offer.all = offered
		}
		if now >= stall && now < stall+smoothing+Interval {
			in.door = doorWait + Interval
		}
		in.admitted = min(rate, in.offer.all) * Interval.Seconds()
		in.ordered = in.admitted
		rate, _ = g.step(now, load, in)
	}
	if rate < offered*(1+ripple) {
		t.Errorf("2.5 s later it still admits only %.0f a second", rate)
	}
}
