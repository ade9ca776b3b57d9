package ledger

import (
	"fmt"
	"testing"

	"tidewater/internal/core/settle"
	"tidewater/internal/knownbug"
	"tidewater/protocol"
)

func TestAnEntryAfterALongStallClaimsNoMoreThanWasSettled(t *testing.T) {
	for _, stall := range []protocol.Stamp{9999 * ms, 10 * second, 15 * second, 100 * second, 365 * 86400 * second} {
		s, n := setUpBundles(t)
		stopped := idle(s, n, start+second).settled
		// Calls arrive as the stall begins, all through it, and as it ends.
		arrivals := []protocol.Stamp{stopped + ms, stopped + 2*ms, stopped + stall/3, stopped + stall*3/4, stopped + stall - ms}
		var calls []protocol.Ref
		for _, at := range arrivals {
			calls = append(calls, s.newBundle(at+second, none, 1))
			s.list(calls[len(calls)-1], at, 0, 1, 2, 3, 4)
		}
		ordered, sealed := n.final(s.cut(stopped + stall))
		n.wantFeed(calls...)
		settled, time := stopped, stopped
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
		if ordered.settled != stopped+stall || len(ordered.stages) > len(calls)+1 {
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
	for _, stall := range []protocol.Stamp{400 * ms, second, 8 * second, 15 * second} {
		t.Run(stall.Duration().String(), func(t *testing.T) {
			s, n := setUpMarks(t)
			s.see(1, 2, 3, 4)
			s.marks[0].Seen = protocol.MaxStamp - 1
			taker, cancel := s.newBundle(start+20*second, none, 1), s.newBundle(start+20*second, none, 1)
			s.list(taker, start+ms)
			s.list(cancel, start+stall)
			idle(s, n, start+stall)
			n.wantFeed(taker, cancel)
			var beaten error
			if waited := n.feed[1].Settled() - n.feed[0].Time; waited >= 0 {
				beaten = fmt.Errorf("the taker has served %v of its delay", waited.Duration())
			}
			if stall > settle.LongestHold {
				knownbug.Always(t, beaten)
			} else if beaten != nil {
				t.Error(beaten)
			}
		})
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
