package client

import (
	"hash/maphash"
	"slices"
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

func TestANodeCannotSendItsClientsWhereTheyWouldNotGo(t *testing.T) {
	d := doors{home: "https://venue.example"}
	d.learn([]string{
		"https://a.venue.example:7100/", "https://203.0.113.5/tw", "http://b.venue.example", "https://localhost", "https://127.0.0.1:7100", "https://[::1]",
		"https://10.0.0.1", "https://[fe80::1]", "https://ann:pw@c.venue.example", "https://d.venue.example/x?", "file:///x", "%",
	})
	if want := []string{"https://a.venue.example:7100", "https://203.0.113.5/tw"}; !slices.Equal(d.listed, want) {
		t.Errorf("it kept %q", d.listed)
	}
}

func TestAReservedDoorStaysFirstAfterAFailureAndACommonOneGoesLast(t *testing.T) {
	for home, place := range map[string]int{"https://reserved.example": 0, "https://a.example": 1} {
		d := doors{home: home, seed: maphash.MakeSeed()}
		d.learn([]string{"https://a.example", "https://b.example"})
		if d.fail(route{door: home}); d.ranked()[place].door != home {
			t.Errorf("for %s the order is %v", home, d.ranked())
		}
	}
}

func TestABacklogIsReplayedFasterThanItWasMadeButNotAtOnce(t *testing.T) {
	for maker, frameBytes := range map[string]int{"large": 16 << 10, "small": 200} {
		t.Run(maker, func(t *testing.T) { replayASecond(t, frameBytes) })
	}
}

func replayASecond(t *testing.T, frameBytes int) {
	c := &Client{genesis: &protocol.Genesis{}}
	l, began := &link{client: c}, time.Now()
	c.links = []*link{l}
	const made = time.Second
	for at := time.Duration(0); at < made; at += time.Millisecond {
		f := &flight{created: began.Add(at), open: 1, firstExpiry: protocol.MaxStamp, lastExpiry: protocol.MaxStamp, frame: submitFrame{plain: make([]byte, frameBytes)}}
		f.addressed.add(0)
		c.join(f)
	}
	var paused time.Duration
	for l.rewind(); l.cursor != nil; {
		var w load
		l.take(&w, began.Add(made))
		paused += w.pause
	}
	if paused < made*4/10 || paused > made/2 || l.replaying { // twice the speed, as the manual says
		t.Errorf("the replay paused for %v", paused)
	}
}

// A retry counts on its copy to ask for the receipts, and what has expired meanwhile gets no copy.
func TestWhatExpiresBeforeItsCopyLeavesIsStillAskedFor(t *testing.T) {
	c, now := &Client{genesis: &protocol.Genesis{}}, time.Now()
	l := &link{client: c, health: health{up: true}}
	c.links = []*link{l}
	f := &flight{targets: c.links, open: 1, items: []item{{id: protocol.ID{1}}}, lastExpiry: protocol.StampOf(now)}
	f.addressed.add(0)
	c.join(f)
	c.launch(f, l, now.Add(-time.Second))
	var w load
	if l.take(&w, now.Add(time.Second)); len(w.frames) != 1 || string(w.frames[0]) != string(f.watchFrame()) {
		t.Errorf("it wrote %x", w.frames)
	}
}
