package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewater/lab/scene"
)

// A simulator that charges nothing for work cannot collapse.
func TestTrapASurgeFromClientsWithNoWindowCollapsesNothing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			const from, to = 5 * second, 13 * second
			s := story(to, Fault{Kind: Surge, Who: everyone[:1], At: from, For: to - from})
			s.Seed, s.Slowness, s.MaxExpiry = s.Seed+seed, crowdSlowness, 12*second
			var traders *crowd
			direct(t, s, func(w *world) { traders = w.crowd })
			_, ordered := traders.served(to-6*second, to, orderWithin)
			rate := ordered * callsEach / 6
			t.Logf("it carried %d a second", rate)
			if rate < usualRate {
				t.Errorf("that is under the %d that it carried before the surge", usualRate)
			}
		})
	}
}

func TestStreamsInASurgeCutBackSoThatNoDoorRefusesThem(t *testing.T) {
	t.Parallel()
	if err := surgeOnAStream(t, *storySeed); err != nil {
		t.Error(err)
	}
}

// At this seed the doors refuse at the onset, and the Stream then offers nothing until its hole has healed.
func TestNoDoorRefusesAStreamOnceItsSurgeHasSettled(t *testing.T) {
	t.Parallel()
	if err := surgeOnAStream(t, 5); err != nil {
		t.Error(err)
	}
}

// surgeOnAStream has a Stream send four times its usual rate. It fails if doors still refuse 5 s later, or order too little.
func surgeOnAStream(t *testing.T, seed uint64) (seen error) {
	t.Helper()
	const from, settled, to, usual = 4 * second, 9 * second, 13 * second, 100 // bundles a second
	s := story(to)
	s.Seed, s.Slowness, s.Bundles = seed, crowdSlowness, true
	w := newWorld(s, nil)
	outcome := w.guard(func() {
		w.shedsNothing, w.startsSafely = true, true
		w.begin()
		w.clients.stopped = true
		stream := w.newStreamer(scene.QuickKey([32]byte{3}))
		trade := func(until, rate time.Duration) (ordered uint64, refused int) {
			size, refusals := w.judge.head.Result.Size, w.outcome.Seen["refusals: busy"]
			for ; w.now < until; w.runUntil(w.now + second/rate) {
				stream.send(3*callsEach, nil)
			}
			return (w.judge.head.Result.Size - size) / (3 * callsEach), w.outcome.Seen["refusals: busy"] - refusals
		}
		w.runUntil(second)
		trade(from, usual)
		trade(settled, 4*usual)
		if ordered, refused := trade(to, 4*usual); refused > 0 || ordered < 4*usual*3/2 {
			seen = fmt.Errorf("in 4 s, %d bundles were ordered and %d refused", ordered, refused)
		}
	})
	if outcome.Violation != nil {
		t.Fatal(outcome.Violation)
	}
	mustSee(t, outcome, "outcomes: held back", 4*usual)
	return seen
}
