package sender

import (
	"testing"
	"time"

	"tidewater/protocol"
)

func TestANodeIsJudgedBySilenceOnlyAfterAProbe(t *testing.T) {
	heard := time.Unix(100, 0)
	now := heard.Add(time.Hour)
	for _, c := range []struct {
		probed  time.Time
		lag     time.Duration // of its Head, when that came
		healthy bool
	}{{time.Time{}, 0, true}, {now.Add(-lateAfter / 2), 0, true}, {now.Add(-2 * lateAfter), 0, false}, {time.Time{}, time.Second, false}} {
		h := health{up: true, heard: heard, probed: c.probed, head: protocol.Head{Time: protocol.StampOf(heard.Add(-c.lag)), Ready: true}}
		if h.healthy(now, view{time: protocol.StampOf(now)}) != c.healthy {
			t.Errorf("%+v is not so", c)
		}
	}
}

func TestABacklogIsReplayedFasterThanItWasMadeButNotAtOnce(t *testing.T) {
	for maker, frameBytes := range map[string]int{"large": 16 << 10, "small": 200} {
		t.Run(maker, func(t *testing.T) { replayASecond(t, frameBytes) })
	}
}

func replayASecond(t *testing.T, frameBytes int) {
	c := unconnected(Config{})
	l, began := c.links[0], time.Now()
	const made = time.Second
	for at := time.Duration(0); at < made; at += time.Millisecond {
		f := &Flight{created: began.Add(at), open: 1, firstExpiry: protocol.MaxStamp, lastExpiry: protocol.MaxStamp, frame: submitFrame{plain: make([]byte, frameBytes)}}
		f.addressed.add(0)
		c.join(f)
	}
	var paused time.Duration
	for l.rewind(); l.cursor != nil; {
		var w Load
		l.take(&w, began.Add(made))
		paused += w.Pause
	}
	if paused < made*4/10 || paused > made/2 || l.replaying { // twice the speed, as the manual says
		t.Errorf("the replay paused for %v", paused)
	}
}

// A retry counts on its copy to ask for the receipts, and what has expired meanwhile gets no copy.
func TestWhatExpiresBeforeItsCopyLeavesIsStillAskedFor(t *testing.T) {
	c, now := unconnected(Config{}), time.Now()
	l := c.links[0]
	l.up = true
	f := &Flight{targets: c.links, open: 1, items: []item{{id: protocol.ID{1}}}, lastExpiry: protocol.StampOf(now)}
	f.addressed.add(0)
	c.join(f)
	c.launch(f, l, now.Add(-time.Second))
	var w Load
	if l.take(&w, now.Add(time.Second)); len(w.Frames) != 1 || string(w.Frames[0]) != string(watchFrame(f)) {
		t.Errorf("it wrote %x", w.Frames)
	}
}
