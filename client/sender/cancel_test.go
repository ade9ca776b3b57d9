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
