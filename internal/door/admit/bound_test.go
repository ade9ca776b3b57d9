package admit

import (
	"testing"
	"time"
)

// Other programs take the processors as a surge begins, so none reads as busy and no queue shows.
func TestWhatIsAdmittedIsFinalInTimeThoughTheCapacityFalls(t *testing.T) {
	each(t, []float64{2, 3}, func(n *network, slower float64) {
		n.hidden = true
		n.run(4*second, 0.9)
		n.capacity /= slower
		during := n.run(7*second, 1.5)
		n.require(during.worstWait.Seconds() < 2+slower, "waits are under 4 s at a half, and 5 s at a third", during)
	})
}

// The lag grows from 0.7 s to 1.5 s within a second, while doors admit 50,000 a second.
func TestTheBoundShutsNoDoorForWhatWaitsBehindHoles(t *testing.T) {
	const rate = 50_000
	bound := func(listedShare float64) float64 {
		var g governor
		in := intake{admitted: rate * Interval.Seconds(), ordered: listedShare * rate * Interval.Seconds(), weight: 1, offer: offer{all: rate}}
		for now := Interval; now <= 5*time.Second; now += Interval {
			lag := 700*time.Millisecond + max(now-4*time.Second, 0)*4/5
			g.step(now, Load{Lag: lag, Strain: Strain{Listed: uint64(listedShare * rate * now.Seconds())}}, in)
		}
		return g.bound(in.offer)
	}
	if listed, held := bound(1), bound(0.1); listed > rate/10 || held < rate {
		t.Errorf("the bound is %.0f if the lane lists all, and %.0f if it lists a tenth", listed, held)
	}
}
