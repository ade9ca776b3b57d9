package admit

import (
	"math"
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

// The governor then knows only the rate before the step.
func TestTrapAMomentsWaitAtTheDoorsAtAStepOfTheLoadShedsNothing(t *testing.T) {
	var g governor
	const before, after, step = 150_000, 400_000, 8 * second
	for now := Interval; now < step+3*second; now += Interval {
		load, in := Load{Lag: 400 * time.Millisecond, Strain: Strain{Busy: 0.5}}, intake{weight: 1, offer: offer{all: before}, ordered: before * Interval.Seconds()}
		if now >= step {
			in.offer.all, load.Lag = after, 550*time.Millisecond
		}
		if now >= step+load.Lag {
			in.ordered = after * Interval.Seconds()
		}
		if now >= step && now < step+2*smoothing {
			in.door, load.Queueing = doorWait, 2*Interval
		}
		in.admitted = in.offer.all * Interval.Seconds()
		if rate, _ := g.step(now, load, in); rate < in.offer.all {
			t.Fatalf("%v after the step it admits %.0f a second", now-step, rate)
		}
	}
}

// Each sync takes 150 ms.
func TestALongDelayThatWaversStaysExcused(t *testing.T) {
	n := newNetwork(t)
	n.run(3*second, 0.3)
	run := func(length time.Duration) (lost int) {
		for range length / (2 * Interval) {
			n.floor = 950*time.Millisecond + time.Duration(150e6*math.Sin(n.now.Seconds()*1.7))
			n.delay = min(n.delay+Interval, 450*time.Millisecond+n.floor)
			lost += n.run(2*Interval, 0.3).lost()
		}
		return lost
	}
	run(20 * second)
	if lost := run(20 * second); lost > 0 {
		t.Errorf("%d were lost", lost)
	}
}

func TestFullProcessorsSoonRegainTheirCapacityWhileClientsCutBack(t *testing.T) {
	var g governor
	const demand, from = 100_000, 5 * second
	rate, load := float64(demand/2), Load{Lag: 400 * time.Millisecond, Strain: Strain{Busy: 0.85}}
	for now := Interval; now < from+4*second; now += Interval {
		if now == from {
			g.lumpy, g.tested, g.shedding = true, true, recall // as a slow spell leaves it
		}
		sent := rate * Interval.Seconds()
		if next, _ := g.step(now, load, intake{admitted: sent, ordered: sent, weight: 1, offer: offer{all: rate}, held: true, cutBack: true}); now >= from {
			rate = min(next, demand)
		}
	}
	if rate < demand {
		t.Errorf("4 s later it asks for only %.0f a second", rate)
	}
}

// The slow syncs have once made the doors late, so the brake is in use.
func TestAnExcusedDelayDoesNotCountTwiceTowardsTheBrake(t *testing.T) {
	const offered, slowed = 4000, 4 * second
	var g governor
	rate, load := unlimited, Load{Lag: Interval}
	for now := Interval; now < slowed+20*second; now += Interval {
		sent := min(rate, offered) * Interval.Seconds()
		in := intake{admitted: sent, ordered: sent, weight: 1, offer: offer{all: offered}, held: rate < offered}
		if now > slowed {
			load.Lag, load.Queueing = min(load.Lag+Interval/2, 1200*time.Millisecond), 1100*time.Millisecond
		}
		if now > slowed+second && now < slowed+2*second {
			in.door = 2 * doorWait
		}
		rate, _ = g.step(now, load, in)
	}
	if rate < offered {
		t.Errorf("20 s later it admits %.0f a second", rate)
	}
}
