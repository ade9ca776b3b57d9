package admit

import (
	"testing"
	"time"
)

func (c *cutter) run(span time.Duration, p pressure) (cut float32) {
	for range span / Interval {
		cut = c.step(Interval, p)
	}
	return cut
}

func TestChainsAreCutOnlyIfAnOverloadOutlastsTheWindows(t *testing.T) {
	var c cutter
	surge, eased := pressure{usual: 0.3, admitting: 0.3, read: 200, capacity: 100, chains: true}, pressure{usual: 1, admitting: 1, read: 100, capacity: 100}
	for range 3 {
		if c.run(time.Second, surge) > 0 || c.run(time.Second, eased) > 0 {
			t.Fatal("an onset cuts chains")
		}
	}
	if c.run(10*time.Second, pressure{usual: 1, admitting: 0.1, read: 1000, capacity: 100, chains: true}) > 0 {
		t.Fatal("a flood that leaves room for usual rates cuts their chains")
	}
	if c.run(10*time.Second, pressure{usual: 0.3, admitting: 0.3, read: 200, capacity: 100}) > 0 {
		t.Fatal("it cuts where there are no chains")
	}
	if cut := c.run(2*time.Second, surge); cut < 0.5 {
		t.Fatalf("only %v is cut", cut)
	}
	// Dead chains fall silent before they all begin again.
	silent := pressure{usual: 1, admitting: 1, read: 40, capacity: 50}
	if cut := c.run(2*time.Second, silent); cut < 0.3 {
		t.Fatalf("a silence takes the cut to %v", cut)
	}
	if cut := c.run(MaxLag-2*time.Second, silent); cut > 0 {
		t.Errorf("%v is still cut after the overload", cut)
	}
}

func TestFullProcessorsAdmitNothingMoreByTheTimeThatRelaysStop(t *testing.T) {
	aimAt := func(lag time.Duration) (rate float64) {
		var g governor
		load := Load{Lag: 400 * time.Millisecond, Strain: Strain{Busy: 0.5}}
		in := intake{admitted: 2500, ordered: 2500, weight: 1, chains: true, offer: offer{all: 50_000}}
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

func TestOperatorsAgreeOnTheMedianCut(t *testing.T) {
	own := NewPoll(5, 0)
	for from, cut := range []float32{1, 0.5, 0.4, 0} {
		_, message := NewPoll(5, from+1).Agree(0, 0, Level{Usual: 1, Rest: 1, Advice: AccountLimit, Cut: cut})
		if err := own.Hear(0, from+1, message); err != nil {
			t.Fatal(err)
		}
	}
	if level, _ := own.Agree(0, 0, open); level.Cut != 0.4 {
		t.Errorf("it cuts %v", level.Cut)
	}
}
