package sender

import (
	"testing"
	"time"

	"tidewater/protocol/advice"
)

func TestACancelLeavesAConnectionTimeToCarryALargeFrame(t *testing.T) {
	for calls, want := range map[int]time.Duration{1: advice.RedialWithin, 1000: advice.AnswerWithin(14_000, 5)} {
		v := newVenue(t, 5, 20*time.Millisecond)
		v.dead.add(0)
		v.delay = time.Minute
		v.place(calls)
		v.sign(v.link(Bundle{Calls: v.order(1), Alone: true}))
		for end := v.now.Add(5 * time.Second); len(v.WantedDials(v.now)) == 0 && v.now.Before(end); {
			v.run(step, 0)
		}
		if owed := v.now.Sub(v.links[0].probed); owed < want || owed > want+advice.Hiccup || !v.Unheard(0, v.now) {
			t.Errorf("behind %d calls, it dials again %v after its probe, and not %v", calls, owed, want)
		}
	}
}

// Connections that die in stall after stall may never speak. That says nothing of the line while all frames are small.
func TestConnectionsThatNeverSpokeDelayADialOnlyBehindALargeFrame(t *testing.T) {
	for calls, dials := range map[int]bool{0: true, 200: false} {
		v := newVenue(t, 5, 20*time.Millisecond)
		v.dead.add(0)
		v.delay, v.links[0].mutes = time.Minute, 3
		if calls > 0 {
			v.place(calls)
		}
		v.sign(v.link(Bundle{Calls: v.order(1), Alone: true}))
		for end := v.now.Add(5 * time.Second); v.links[0].probed.IsZero() && v.now.Before(end); v.WantedDials(v.now) {
			v.run(step, 0)
		}
		if v.run(advice.RedialWithin+step, 0); v.Unheard(0, v.now) != dials {
			t.Errorf("behind %d calls, it dials again a second after its probe: %v", calls, !dials)
		}
	}
}

func TestARefusedCancelIsOfferedAgainSoonHoweverLongItLives(t *testing.T) {
	v := newVenue(t, 5, near)
	v.judge, v.chain.Lifetime = shedAll, 20*time.Second
	v.sign(v.link(Bundle{Calls: v.order(1), Alone: true}))
	for waited := time.Duration(0); waited < 10*time.Second; waited += advice.ReofferWithin {
		before := len(v.copies[0])
		if v.run(advice.ReofferWithin, 0); len(v.copies[0]) == before {
			t.Fatalf("after %v, it sends no copy for %v", waited, advice.ReofferWithin)
		}
	}
}
