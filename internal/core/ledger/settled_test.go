package ledger

import (
	"testing"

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
