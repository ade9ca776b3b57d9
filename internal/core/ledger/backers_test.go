package ledger

import (
	"testing"

	"tidewater/protocol"
)

// setUpMarks is setUpBundles, on a network that then moves to the edition of marks.
func setUpMarks(t *testing.T) (*script, *node) {
	s, n := setUpBundles(t)
	s.marksFrom = s.last.Height + 1
	return s, n
}

var formats = map[string]func(*script, protocol.Stamp) protocol.Ref{
	"bundle":   func(s *script, expiry protocol.Stamp) protocol.Ref { return s.newBundle(expiry, none, 1) },
	"format 1": (*script).newTx,
}

// Lane 0 lies, and lane 1 has lost the only honest copy of the body.
func TestAUnitWithNoBodyPinsNothing(t *testing.T) {
	for name, newUnit := range formats {
		t.Run(name, func(t *testing.T) {
			s, n := setUpMarks(t)
			s.list(newUnit(s, start+second), start+ms, 0, 1)
			s.marks[1].Lost = start + ms
			var last *Checkpoint
			for now := start; now < start+300*second; now += 200 * ms {
				s.list(s.newBundle(now+2*second, none, 1), now+10*ms)
				if _, sealed := n.final(s.cut(now + 200*ms)); sealed.Checkpoint != nil {
					last = sealed.Checkpoint
					n.restore(last)
				}
				s.marks[1].Lost = 0 // as after a second restart
			}
			remembered := n.sealer.Positions(nil, []protocol.ID{n.feed[100].ID})[0] != NoPosition
			if last.Size-last.Window > 20 || remembered || last.Horizon != last.Time {
				t.Errorf("the window has %d of %d positions, the horizon trails by %v, and the sealer remembers old IDs: %t",
					last.Size-last.Window, last.Size, (last.Time - last.Horizon).Duration(), remembered)
			}
		})
	}
}

func TestALiarAndADeadLanePinNothing(t *testing.T) {
	for name, newUnit := range formats {
		s, n := setUpMarks(t)
		s.list(newUnit(s, start+second), start+ms, 0, 1)
		idle(s, n, start+second)
		if idle(s, n, start+370*second, 1); n.orderer.rule.Pending() > 0 {
			t.Errorf("a unit (%s) is still pending", name)
		}
	}
}

func TestAMarkSparesWhatEnoughLanesStillBack(t *testing.T) {
	for name, newUnit := range formats {
		s, n := setUpMarks(t)
		unit := newUnit(s, start+second)
		s.list(unit, start+2*ms, 0, 1)
		s.marks[1].Lost, s.marks[2].Lost = start+2*ms-1, start+second
		idle(s, n, start+300*second)
		s.list(unit, start+301*second, 3)
		if idle(s, n, start+302*second); len(n.feed) != 1 {
			t.Errorf("a unit (%s) did not wait for its slow relay", name)
		}
	}
}

func TestALiarWithdrawsNothingThatHasAKey(t *testing.T) {
	s, n := setUpMarks(t)
	bundle := s.newBundle(start+second, none, 1)
	s.list(bundle, start+ms, 0, 1)
	s.list(bundle, start+4*second, 2)
	s.marks[0].Lost = start + ms
	n.final(s.cut(start+ms, start+ms, start+4*second, start, start))
	idle(s, n, start+5*second, 2)
	n.wantFeed(bundle)
}

func TestAWithdrawnReportAndALaneThatIsDownHoldNoProofBack(t *testing.T) {
	for edition, setUp := range map[int]func(*testing.T) (*script, *node){6: setUpBundles, 7: setUpMarks} {
		s, n := setUp(t)
		s.list(s.newBundle(start+5*second, none, 1), start+ms, 1)
		s.marks[1].Lost = start + ms
		idle(s, n, start+second)
		if last := idle(s, n, start+8*second, 2); (last.Horizon == last.Watermark) != (edition == 7) {
			t.Errorf("in edition %d the horizon trails by %v", edition, (last.Watermark - last.Horizon).Duration())
		}
	}
}

// Otherwise a liar could void the reports of its seat's later holders.
func TestAMarkWithdrawsNoLaterReport(t *testing.T) {
	s, n := setUpMarks(t)
	s.marks[0].Lost = protocol.MaxStamp - 1
	idle(s, n, start+second)
	s.marks[0].Lost = 0
	s.list(s.newBundle(start+2*second, none, 1), start+second+ms, 0, 1)
	if last := idle(s, n, start+6*second); last.Horizon != start+2*second {
		t.Error("a bundle with f+1 backers has died")
	}
}
