package sender

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tidewater/protocol"
	"tidewater/protocol/advice"
)

// silent returns a venue whose node 0 has long owed an answer, behind a large bundle and a cancel.
func silent(t *testing.T) (v *venue, cancel *Flight) {
	v = newVenue(t, 5, 20*time.Millisecond)
	v.dead.add(0)
	v.delay, v.chain.Lifetime = time.Minute, 20*time.Second
	v.place(1000)
	v.sign(v.link(Bundle{Calls: v.order(1), Alone: true}))
	for end := v.now.Add(5 * time.Second); len(v.WantedDials(v.now)) == 0 && v.now.Before(end); {
		v.run(step, 0)
	}
	return v, v.queue.newest
}

func TestACancelWaitsNoLongerBehindALargeFrameAndLeavesItsConnectionAlone(t *testing.T) {
	v, cancel := silent(t)
	if owed := v.now.Sub(v.links[0].probed); owed > advice.RedialWithin+advice.Hiccup {
		t.Errorf("it dials again %v after its probe", owed)
	}
	var w Load
	if side := v.OpenSide(0, v.now); !side.Take(&w, v.now) || len(w.Frames) != 2 || !bytes.Equal(w.Frames[0], cancel.frame.asking) || !v.links[0].up {
		t.Errorf("the side carries %d frames, and the first connection is up: %v", len(w.Frames), v.links[0].up)
	}
}

func TestASideIsReplacedOnceItHangsAndEndsOnceTheNodeSpeaks(t *testing.T) {
	v, cancel := silent(t)
	var w Load
	side, later := v.OpenSide(0, v.now), v.now.Add(advice.RedialWithin)
	if side.Take(&w, v.now); v.OpenSide(0, later.Add(-step)) != nil {
		t.Error("a side is replaced before its answer is due")
	}
	next := v.OpenSide(0, later)
	if next == nil || side.Take(&w, later) || !next.Take(&w, later) {
		t.Fatal("a hung side is not replaced")
	}
	carried := func() bool {
		return slices.ContainsFunc(w.Frames, func(f []byte) bool { return bytes.Equal(f, cancel.frame.asking) })
	}
	if carried() {
		t.Error("what may be too large for the line goes again at once")
	}
	for next.Hear(new(protocol.Head), later); !carried(); next.Hear(new(protocol.Head), later) {
		if later = later.Add(SweepEvery); !next.Take(&w, later) || later.Sub(v.now) > advice.ResendWithin+advice.ReofferWithin {
			t.Fatal("it does not go again in time")
		}
	}
	if v.Spoke(0, later); next.Take(&w, later) {
		t.Error("a side outlasts the silence")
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
