package doorlink

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/door/desk"
	"tidewater/internal/door/deskapi"
	"tidewater/internal/door/doortest"
	"tidewater/protocol"
)

const (
	ms = time.Millisecond
	// Each trouble begins at onset, and the doors read a frame every readEvery from then until quietFrom.
	onset, quietFrom, readEvery = time.Second, 3 * time.Second, 5 * ms
)

// trouble is what befalls a door, its link and its core from onset on.
type trouble struct {
	frozen, corePaused time.Duration // for so long
	upStall, downStall time.Duration // nothing arrives for so long
	upSlow, downSlow   time.Duration // all takes so much longer, for good
}

// write is what one end has written at once.
type write struct {
	times
	due   time.Duration
	batch *deskapi.Batch
}

// scene is a desk on simulated time, with a door beside it and a troubled one at the end of a link. It is the desk's backend.
type scene struct {
	*doortest.Sequencer
	now     time.Duration
	listed  []time.Duration // when each frame was truly read, in the lane's order
	refused int
	ended   bool
}

func (s *scene) clock() protocol.Stamp   { return protocol.SpanOf(time.Hour + s.now) }
func (s *scene) State() desk.State       { return desk.State{Clock: s.clock()} }
func (*scene) Deliver(*deskapi.Delivery) {}
func (*scene) Renew(deskapi.Lease)       {}
func (*scene) Backlog() int              { return 0 }

func (s *scene) Draft(frames []desk.Frame) desk.Draft {
	return sceneDraft{s, time.Duration(frames[0].Items[0].Body.Tx().Nonce())}
}

type sceneDraft struct {
	*scene
	read time.Duration
}

func (d sceneDraft) List(int, protocol.Stamp)     { d.listed = append(d.listed, d.read) }
func (d sceneDraft) TurnAway(int, protocol.Stamp) { d.refused++ }

// batch returns what a door whose stopwatch shows sent hands over now. A frame's nonce is the true time of its reading.
func (s *scene) batch(sent time.Duration) *deskapi.Batch {
	b := &deskapi.Batch{Sent: sent}
	if s.now > onset && s.now <= quietFrom && s.now%readEvery == 0 {
		tx := s.SignUntil(uint64(s.now), 8, s.clock()+10*protocol.Second)
		id, ref := tx.Names(s.Genesis.Network())
		b.Events, b.Items = []deskapi.Event{{Stream: 1, Kind: deskapi.Submit, Count: 1}}, []deskapi.Item{{Body: protocol.Unit(tx), ID: id, Ref: ref}}
	}
	return b
}

// play runs a link that takes 1 ms each way. A stalled direction clears at ten times its usual pace.
func play(network *doortest.Sequencer, tr trouble) *scene {
	s := &scene{Sequencer: network}
	d := desk.New(desk.Config{Genesis: s.Genesis, Backend: s, Archive: s.Archive, Now: func() time.Duration { return s.now }})
	near, far := d.Attach(s), d.Attach(s)
	keeper := timekeeper{line: far}
	due := func(stall, slow time.Duration) time.Duration {
		if s.now < onset {
			return s.now + ms
		}
		return max(s.now, onset+stall+(s.now-onset)/10) + ms + slow
	}
	within := func(span time.Duration) bool { return s.now > onset && s.now <= onset+span }
	var up, down []write
	var stopwatch, last, heard time.Duration // the far door's
	for s.now = ms; s.now < quietFrom+2*time.Second; s.now += ms {
		if !within(tr.frozen) && !s.ended {
			for stopwatch += ms; len(down) > 0 && down[0].due <= s.now; down = down[1:] {
				last, heard = down[0].now, stopwatch
			}
			if last != 0 {
				up = append(up, write{times{now: stopwatch, last: last, echo: last + stopwatch - heard}, due(tr.upStall, tr.upSlow), s.batch(stopwatch)})
			}
		}
		if within(tr.corePaused) {
			continue
		}
		down = append(down, write{times: times{now: s.now}, due: due(tr.downStall, tr.downSlow)})
		for read := 0; read < 10 && len(up) > 0 && up[0].due <= s.now && !s.ended; read, up = read+1, up[1:] {
			if s.ended = keeper.take(s.now, s.now-up[0].echo, up[0].times) != nil; s.ended {
				far.Close()
			} else {
				far.Hand(up[0].batch)
			}
		}
		near.Hand(s.batch(s.now))
		d.Take(s.clock)
	}
	return s
}

// passedBy returns the most by which a frame was read after one that is listed behind it.
func (s *scene) passedBy() (most time.Duration) {
	var latest time.Duration
	for _, read := range s.listed {
		latest = max(latest, read)
		most = max(most, latest-read)
	}
	return most
}

func TestWhatADoorReadsAfterAFreezePassesNothing(t *testing.T) {
	network := doortest.Start(t, nil)
	for _, frozen := range []time.Duration{120 * ms, 500 * ms, 950 * ms, 1500 * ms} {
		// What the core wrote meanwhile may be sent again only later.
		for _, downStall := range []time.Duration{frozen, frozen + 30*ms, 2 * frozen, 3 * time.Second} {
			s := play(network, trouble{frozen: frozen - ms, downStall: downStall})
			if !s.ended || s.passedBy() > 0 || len(s.listed) < int((quietFrom-onset)/readEvery) {
				t.Errorf("frozen for %v and deaf for %v: a frame passed one that was read %v earlier, %d are listed, and the link has ended: %v",
					frozen, downStall, s.passedBy(), len(s.listed), s.ended)
			}
		}
	}
}

func TestNoFrameIsTurnedAwayForADelayThatTheLaneWaitsOut(t *testing.T) {
	network := doortest.Start(t, nil)
	for _, tr := range []trouble{
		{upStall: 200 * ms}, {upStall: 850 * ms}, {downStall: 2 * time.Second}, {upStall: 850 * ms, downStall: 2 * time.Second},
		{corePaused: 200 * ms}, {corePaused: 900 * ms}, {corePaused: 3 * time.Second},
		{upSlow: 90 * ms}, {upSlow: 300 * ms}, {upSlow: 150 * ms, downSlow: 150 * ms},
	} {
		if s := play(network, tr); s.ended || s.refused > 0 || s.passedBy() > 0 || !slices.Contains(s.listed, quietFrom) {
			t.Errorf("%+v: %d frames were turned away, one passed another by %v, and the link has ended: %v", tr, s.refused, s.passedBy(), s.ended)
		}
	}
}
