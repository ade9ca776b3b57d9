package ledger

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/client"
	"tidewater/internal/core/settle"
	"tidewater/internal/knownbug"
	"tidewater/protocol"
)

func TestAnEntryAfterALongStallClaimsNoMoreThanWasSettled(t *testing.T) {
	checkEntriesAfterStalls(t, setUpBundles)
	checkEntriesAfterStalls(t, setUpLongHold) // a reader that knows no edition believes the digits of a held entry
}

func checkEntriesAfterStalls(t *testing.T, setUp func(*testing.T) (*script, *node)) {
	t.Helper()
	for _, stall := range []protocol.Stamp{9999 * ms, 10 * second, 15 * second, 100 * second, 365 * 86400 * second} {
		s, n := setUp(t)
		last := idle(s, n, start+second)
		stopped := last.Watermark
		// Calls arrive as the stall begins, all through it, and as it ends.
		arrivals := []protocol.Stamp{stopped + ms, stopped + 2*ms, stopped + stall/3, stopped + stall*3/4, stopped + stall - ms}
		var calls []protocol.Ref
		for _, at := range arrivals {
			calls = append(calls, s.newBundle(at+second, none, 1))
			s.list(calls[len(calls)-1], at, 0, 1, 2, 3, 4)
		}
		ordered, sealed := n.final(s.cut(stopped + stall))
		n.wantFeed(calls...)
		settled, time := last.settled, stopped
		for i, entry := range sealed.Entries {
			if excess := entry.Settled() - arrivals[i]; excess >= 0 {
				t.Errorf("after %v, entry %d claims a time %v past its own arrival", stall.Duration(), i, excess.Duration())
			}
			// Less would let a replay disagree with a live reader, or start a taker's delay early.
			if entry.Settled() < settled || entry.Time < max(time, arrivals[i]) {
				t.Errorf("after %v, entry %d has the time %d and the settled time %d", stall.Duration(), i, entry.Time, entry.Settled())
			}
			settled, time = entry.Settled(), entry.Time
		}
		if !ordered.Rules.Marks && (ordered.settled != stopped+stall || len(ordered.stages) > len(calls)+1) || len(ordered.stages) > len(calls)+2 {
			t.Errorf("after %v, %d stages settled %v", stall.Duration(), len(ordered.stages), (ordered.settled - stopped).Duration())
		}
	}
}

// see has the lanes mark that the last block is final.
func (s *script) see(lanes ...int) {
	for _, lane := range lanes {
		s.marks[lane].Seen = s.last.Watermark()
	}
}

// The leader, lane 0, holds its blocks back until it has seen the cancel. Then it sends them all at once.
func TestNoTakerIsReleasedBeforeACancelThatCameBeforeItWasFinal(t *testing.T) {
	for _, stall := range []protocol.Stamp{400 * ms, second, 8 * second, 15 * second, 300 * second} {
		t.Run(stall.Duration().String(), func(t *testing.T) {
			s, n := setUpLongHold(t)
			s.see(1, 2, 3, 4)
			s.marks[0].Seen = protocol.MaxStamp - 1
			taker, cancel := s.newBundle(start+20*second, none, 1), s.newBundle(start+stall+20*second, none, 1)
			s.list(taker, start+ms)
			s.list(cancel, start+stall)
			idle(s, n, start+stall)
			n.wantFeed(taker, cancel)
			if waited := n.feed[1].Settled() - n.feed[0].Time; waited >= 0 && protocol.Releases(n.feed[1].Settled()) {
				t.Errorf("the taker has served %v of its delay", waited.Duration())
			}
		})
	}
}

func setUpLongHold(t *testing.T) (*script, *node) {
	s, n := setUpMarks(t)
	s.oneHorizonFrom = s.marksFrom
	return s, n
}

// releases returns before which position a venue executes each call, if it delays them all. One that is live reads every certificate too.
func releases(blocks []*Sealed, length time.Duration, live bool) (before []uint64) {
	takers := client.Delay[bool]{Length: length}
	release := func(settled protocol.Stamp, next uint64) {
		for range takers.Due(settled) {
			before = append(before, next)
		}
	}
	for i, block := range blocks {
		for _, entry := range block.Entries {
			release(entry.Settled(), entry.Position)
			takers.Add(entry, true)
		}
		if live || i == len(blocks)-1 {
			release(block.Result.Settled(), block.Result.Size)
		}
	}
	return before
}

// An idle certificate can give a time that no entry after a long stall can.
func TestTrapALiveReaderAndAReplayReleaseTheSameTakersThroughStalls(t *testing.T) {
	held := 0
	for seed := range uint64(20) {
		s, n := setUpLongHold(t)
		random, now := rand.New(rand.NewPCG(seed, 1)), start
		var blocks []*Sealed
		for i := range 150 {
			if now += []protocol.Stamp{20 * ms, 90 * ms, 300 * ms}[random.IntN(3)]; random.IntN(12) == 0 {
				now += []protocol.Stamp{9700 * ms, 15 * second, 400 * 86400 * second}[random.IntN(3)]
			}
			if random.IntN(3) == 0 && i < 140 {
				s.list(s.newBundle(now+second, none, 1), now-ms)
			}
			if random.IntN(3) > 0 {
				s.see(0, 1, 2, 3, 4)
			}
			_, sealed := n.final(s.cut(now))
			if blocks = append(blocks, sealed); !sealed.Result.HoldsTakers() {
				t.Fatalf("%+v does not show its edition", sealed.Result)
			}
			if sealed.Checkpoint != nil {
				n.restore(sealed.Checkpoint)
			}
		}
		for _, length := range []time.Duration{0, 50 * time.Millisecond, 200 * time.Millisecond, time.Second, time.Minute} {
			live, replay := releases(blocks, length, true), releases(blocks, length, false)
			// Only a live reader knows the last certificate that took no checkpoint.
			for _, before := range live[min(len(replay), len(live)):] {
				replay = append(replay, max(before, uint64(len(n.feed))))
			}
			if !slices.Equal(live, replay) || length < time.Second && len(live) < len(n.feed)/2 {
				t.Errorf("seed %d, delay %v: live %v, replayed %v", seed, length, live, replay)
			}
		}
		for _, entry := range n.feed {
			if !protocol.Releases(entry.Settled()) {
				held++
			}
		}
	}
	if held < 20 {
		t.Errorf("only %d entries held takers", held)
	}
}

// The feed is idle, and a taker has served 500 ms of its second when the stall begins.
func TestALongStallEndsNoDelayOfOver200Milliseconds(t *testing.T) {
	s, n := setUpLongHold(t)
	s.list(s.newBundle(start+20*second, none, 1), start+ms)
	idle(s, n, start+600*ms)
	s.see(0, 1, 2, 3, 4)
	idle(s, n, start+second)
	s.list(s.newBundle(start+40*second, none, 1), start+20*second)
	n.final(s.cut(start + 21*second))
	var ended error
	if settled := n.feed[1].Settled(); protocol.Releases(settled) && settled >= n.feed[0].Time+second {
		ended = errors.New("the first entry after the stall releases the taker")
	}
	knownbug.Always(t, ended)
}

func TestAHoldEndsAfter9SecondsBeforeEdition8(t *testing.T) {
	s, n := setUpMarks(t)
	for now := start + 20*second; now < start+23*second; now += 700 * ms {
		if ordered, sealed := n.final(s.cut(now)); ordered.settled != now-settle.ShortHold || sealed.Result.HoldsTakers() {
			t.Errorf("%+v trails by %v", sealed.Result, (now - ordered.settled).Duration())
		}
	}
}

func TestTheSettledTimeGoesOnWithoutFLanes(t *testing.T) {
	s, n := setUpMarks(t)
	idle(s, n, start+second)
	s.see(2, 3, 4)
	if last := idle(s, n, start+2*second); last.settled != start {
		t.Errorf("three lanes moved it by %v", (last.settled - start).Duration())
	}
	s.see(1)
	if last := idle(s, n, start+3*second); last.settled != start+second {
		t.Errorf("four lanes moved it by %v", (last.settled - start).Duration())
	}
}

func TestTheSettledTimeWaitsForWhatMoreThanFLanesBack(t *testing.T) {
	s, n := setUpMarks(t)
	s.list(s.newBundle(start+20*second, none, 1), start+5*ms, 0, 1)
	s.see(0, 1, 2, 3, 4)
	idle(s, n, start+second)
	s.see(0, 1, 2, 3, 4)
	if last := idle(s, n, start+3*second); last.settled != start {
		t.Errorf("it passed a cancel with no key by %v", (last.settled - start).Duration())
	}
	s.marks[1].Lost = start + 5*ms
	if last := idle(s, n, start+4*second); last.settled != start+second {
		t.Error("it still waits for a body that is lost")
	}
}
