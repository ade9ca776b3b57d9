package ledger

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/client"
	"tidewater/internal/core/pool"
	"tidewater/internal/core/settle"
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
			if protocol.Releases(n.feed[1].Settled(), n.feed[0].Time, 0) {
				t.Errorf("the cancel's entry releases the taker: %+v", n.feed)
			}
		})
	}
}

func setUpLongHold(t *testing.T) (*script, *node) {
	s, n := setUpMarks(t)
	s.oneHorizonFrom = s.marksFrom
	return s, n
}

// A reader gives the settled times of a block's entries and of its result.
type reader struct {
	entry  func(*protocol.Entry) protocol.Stamp
	result func(*protocol.Result) protocol.Stamp
}

var (
	todaysReader = reader{(*protocol.Entry).Settled, (*protocol.Result).Settled}
	// releasedReader is that of 0.6.0, which knows no limits.
	releasedReader = reader{
		func(e *protocol.Entry) protocol.Stamp { return (e.Time/ms + e.Time%ms - 10_000) * ms },
		func(r *protocol.Result) protocol.Stamp {
			if r.HasCheckpoint() {
				return 0
			}
			return protocol.Stamp(protocol.NewReader(r.Checkpoint[:]).Uint64())
		},
	}
)

// releases returns before which position a venue executes each call, if it delays them all, and in which block.
// One that is live reads every certificate too.
func (r reader) releases(blocks []*Sealed, length time.Duration, live bool) (before []uint64, in []int) {
	takers := client.Delay[bool]{Length: length}
	for i, block := range blocks {
		release := func(settled protocol.Stamp, next uint64) {
			for range takers.Due(settled) {
				before, in = append(before, next), append(in, i)
			}
		}
		for _, entry := range block.Entries {
			release(r.entry(&entry), entry.Position)
			takers.Add(entry, true)
		}
		if live {
			release(r.result(&block.Result), block.Result.Size)
		}
	}
	return before, in
}

// playStalls plays random traffic through random stalls, and ends with an entry. Some outputs are forged, and take no position.
// It returns the true settled time after each block.
func playStalls(t *testing.T, random *rand.Rand) (n *node, blocks []*Sealed, settled []protocol.Stamp) {
	s, n := setUpLongHold(t)
	now, passed, rarity := start, start, 2+random.IntN(8)
	for i := 150; i >= 0; i-- {
		if now += []protocol.Stamp{0, 20 * ms, 90 * ms, 300 * ms, 2 * second}[random.IntN(5)] + 2; random.IntN(12) == 0 {
			// The first kind leaves a lag near the longest that an entry gives.
			near := max(passed+protocol.LongestLag-now+protocol.Stamp(random.IntN(20)-5)*ms, 0)
			now += []protocol.Stamp{near, near, 15 * second, 400 * 86400 * second}[random.IntN(4)]
		}
		for i == 0 || random.IntN(rarity) == 0 {
			if i > 0 && random.IntN(4) == 0 {
				s.list(s.newRef(randomName(s.random, now+second), pool.Invalid), now-1)
			} else if s.list(s.newBundle(now+second, none, 1), now-1); i == 0 {
				break
			}
		}
		if random.IntN(3) > 0 {
			s.see(0, 1, 2, 3, 4)
		}
		ordered, sealed := n.final(s.cut(now))
		passed = ordered.settled
		if blocks, settled = append(blocks, sealed), append(settled, passed); !sealed.Result.HoldsTakers() {
			t.Fatalf("%+v does not show its edition", sealed.Result)
		}
		if sealed.Checkpoint != nil {
			n.restore(sealed.Checkpoint)
		}
	}
	return n, blocks, settled
}

func TestLiveReadersAndReplaysReleaseAlikeAndNeverEarly(t *testing.T) {
	limited, released := 0, 0
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 1))
		n, blocks, settled := playStalls(t, random)
		lengths := []time.Duration{0, 200 * time.Millisecond, time.Second, 24 * time.Hour}
		for range 60 {
			lengths = append(lengths, time.Duration(random.Int64N(int64(300*time.Millisecond)<<random.IntN(8))))
		}
		for _, length := range lengths {
			for i, r := range []reader{todaysReader, releasedReader} {
				live, _ := r.releases(blocks, length, true)
				live = slices.DeleteFunc(live, func(before uint64) bool { return before == uint64(len(n.feed)) })
				if replay, _ := r.releases(blocks, length, false); !slices.Equal(live, replay) {
					t.Fatalf("seed %d, reader %d, delay %v: live %v, replayed %v", seed, i, length, live, replay)
				}
			}
			_, in := todaysReader.releases(blocks, length, true)
			for position, block := range in {
				if short := n.feed[position].Time + protocol.SpanOf(length) - settled[block]; short > 0 {
					t.Fatalf("seed %d, delay %v: position %d went %v early", seed, length, position, short.Duration())
				}
			}
			if released += len(in); length < time.Second && len(in) < len(n.feed)/2 {
				t.Errorf("seed %d, delay %v: only %d of %d takers went", seed, length, len(in), len(n.feed))
			}
		}
		var told, last protocol.Stamp
		for _, block := range blocks {
			for _, entry := range block.Entries {
				if entry.Settled() < told || entry.Time < last {
					t.Fatalf("seed %d: %+v follows the time %d and the settled time %d", seed, entry, last, told)
				}
				if told, last = entry.Settled(), entry.Time; told%ms != 0 && protocol.Releases(told, 0, time.Second) {
					limited++
				}
			}
			if given := block.Result.Settled(); given != 0 && given < told {
				t.Fatalf("seed %d: %+v follows the settled time %d", seed, block.Result, told)
			}
			told = max(told, block.Result.Settled())
		}
	}
	if limited < 30 || released < 30_000 {
		t.Errorf("only %d entries had a limit of a second or more, and %d takers went", limited, released)
	}
}

// The feed is idle, and a taker has served 550 ms when the stall begins.
func TestALongStallEndsOnlyTheDelaysThatWereServed(t *testing.T) {
	for _, forged := range []bool{false, true} {
		s, n := setUpLongHold(t)
		s.list(s.newBundle(start+20*second, none, 1), start+ms)
		n.final(s.cut(start + 50*ms))
		n.final(s.cut(n.feed[0].Time + 550*ms))
		s.see(0, 1, 2, 3, 4)
		idle(s, n, start+second)
		if forged { // it is output, but tells no reader anything
			s.list(s.newRef(randomName(s.random, start+20*second), pool.Invalid), start+15*second)
			n.final(s.cut(start + 16*second))
		}
		s.list(s.newBundle(start+40*second, none, 1), start+20*second)
		n.final(s.cut(start + 21*second))
		for length, want := range map[time.Duration]bool{200 * time.Millisecond: true, 500 * time.Millisecond: true, 600 * time.Millisecond: false, time.Second: false} {
			if got := protocol.Releases(n.feed[1].Settled(), n.feed[0].Time, length); got != want {
				t.Errorf("with a forgery %v, the entry after the stall ends a delay of %v: %v", forged, length, got)
			}
		}
	}
}

func TestAnIdleFeedEndsADelayWithinAQuarterMore(t *testing.T) {
	s, n := setUpLongHold(t)
	s.list(s.newBundle(start+20*second, none, 1), start+ms)
	n.final(s.cut(start + 50*ms))
	for wait := 200 * ms; wait < 2*3600*second; wait += wait / 7 {
		n.final(s.cut(n.feed[0].Time + wait + ms))
		s.see(0, 1, 2, 3, 4)
		_, sealed := n.final(s.cut(n.feed[0].Time + wait + 2*ms))
		if length := max(wait*4/5, 200*ms).Duration(); sealed.Checkpoint == nil && !protocol.Releases(sealed.Result.Settled(), n.feed[0].Time, length) {
			t.Errorf("a delay of %v has not ended after %v", length, wait.Duration())
		}
	}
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
