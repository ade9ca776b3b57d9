package replica

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/internal/knownbug"
	"tidewater/internal/net/peer"
	"tidewater/protocol"
)

// playDoors has some peers list one unit in each tick for a second, while the own doors check so many.
func (b *bench) playDoors(peers, checked int) {
	for range 50 {
		b.now.Since, b.now.Clock, b.now.Checked = b.now.Since+20*time.Millisecond, b.now.Clock+20*protocol.Millisecond, b.now.Checked+uint64(checked)
		for from := 1; from <= peers; from++ {
			b.deliver(from, b.sealed(from, pool.Short, pool.Draft(b.frame)))
			b.deliver(from, encodePulse(lane.Pulse{}, b.now.Clock))
		}
		b.exchange.compareDoors()
	}
}

func TestPeersAdmitWhatALateDoorRefusesOnlyIfOverFArePromptAndListItsLoad(t *testing.T) {
	for name, c := range map[string]struct {
		peers, late, checked int
		want                 bool
	}{
		"f+1 are prompt":      {8, 5, 1, true},
		"only f are":          {8, 6, 1, false},
		"only f are heard":    {2, 0, 1, false},
		"it alone is flooded": {8, 0, 3, false},
	} {
		b := newBench(t).ready()
		b.now.Since, b.now.Clock = 5*time.Second, 100*protocol.Second
		for from := 1; from <= c.late; from++ {
			b.deliver(from, []byte{TagDoors, 1})
		}
		if b.playDoors(c.peers, c.checked); b.Status().PeersAdmit != c.want {
			t.Errorf("%s, and it takes that for %t", name, !c.want)
		}
	}
}

// Each peer has fetched here all that it lists.
func TestAFloodThatPeersOnlyRelayIsNoSharedLoad(t *testing.T) {
	b := newBench(t).ready()
	b.now.Since, b.now.Clock = 5*time.Second, 100*protocol.Second
	if b.playDoors(8, 1); !b.Status().PeersAdmit {
		t.Fatal("the load is not shared to begin with")
	}
	names := []pool.Name{b.pool.Adopt(pool.Draft(b.frame)).Name()}
	for range 50 {
		for from := 1; from <= 8; from++ {
			b.exchange.serveRuns(from, names, needBodies)
		}
	}
	var seen error
	if b.exchange.compareDoors(); b.Status().PeersAdmit {
		seen = errors.New("it takes what they fetched from it for their own load")
	}
	knownbug.Always(t, seen)
}

// To fetch what its doors hold would not bring its next block forward, and would check it all twice.
func TestALeaderWhoseLaneIsNeededWaitsForItsDoors(t *testing.T) {
	for peers, want := range map[int]time.Duration{7: nearHead / 2, 6: 600 * time.Millisecond} {
		b := newBench(t).ready()
		b.now.Since, b.now.Clock = 5*time.Second, 100*protocol.Second
		b.playDoors(peers, 1)
		b.now.Trail, b.exchange.detour.leader = 600*protocol.Millisecond, b.Self
		if got := b.exchange.doorsNeed(new(waiting)); got != want {
			t.Errorf("beside %d other lanes it waits for %v", peers, got)
		}
	}
}

// The lane is prompt, since the doors have stopped reading the heavy streams.
func TestNothingIsFetchedThatLiesInTheSocketsOfBusyDoors(t *testing.T) {
	for name, c := range map[string]struct {
		doorWait time.Duration
		flooded  bool
		ample    bool
		read     int
		waits    bool
	}{
		"busy doors have read half":   {2 * doorsLate, false, false, 500, true},
		"the processors are ample":    {2 * doorsLate, false, true, 500, false},
		"they have read all but some": {2 * doorsLate, false, false, 950, false},
		"they alone are flooded":      {2 * doorsLate, true, false, 500, false},
		"they are prompt":             {0, false, false, 500, false},
	} {
		b, runs := newBench(t), singles(1000)
		b.now.DoorWait, b.exchange.doors.shared, b.exchange.detour.leader = c.doorWait, !c.flooded, 1
		b.now.Ample = c.ample
		b.hear(1, pool.Short, runs...)
		for _, run := range runs[:c.read] {
			b.pool.Adopt(run)
		}
		b.pass(backlogPatience)
		early := b.counts.Wanted
		if b.pass(grace); early == 0 != c.waits || b.counts.Wanted == 0 {
			t.Errorf("%s, and it asked for %d at once and %d in all", name, early, b.counts.Wanted)
		}
	}
}

func TestPeersHearWhenTheDoorsAreLateAndAgainOnANewLink(t *testing.T) {
	b := newBench(t).ready()
	expect := func(when string, want ...byte) {
		t.Helper()
		b.exchange.compareDoors()
		var told []byte
		for _, message := range b.sent.all {
			if message[0] == TagDoors {
				told = append(told, message[1])
			}
		}
		if b.sent.all = nil; !bytes.Equal(told, want) {
			t.Errorf("%s, it tells %v", when, told)
		}
	}
	expect("at first")
	b.now.DoorWait = 2 * doorsLate
	expect("with late doors", 1)
	b.now.DoorWait = doorsLate * 3 / 4
	expect("when they are a little better")
	b.deliver(1, []byte{TagDoors, 1})
	b.Connected(1, peer.Urgent)()
	if expect("on a new link", 1); b.exchange.doors.late[1] {
		t.Error("a peer that has started again is still taken for late")
	}
	b.now.DoorWait = 0
	expect("once they are prompt", 0)
}
