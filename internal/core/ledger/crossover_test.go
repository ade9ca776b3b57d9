package ledger

import (
	"testing"

	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// crossAt idles in edition 7 up to a watermark, and has the next block begin edition 8.
func crossAt(s *script, n *node, watermark protocol.Stamp) {
	s.marksFrom = 1
	idle(s, n, watermark)
	s.oneHorizonFrom = s.last.Height + 1
}

// One lane lists each in time. The others list the first within its grace, and the second long after.
func TestFormat1HasTheGraceAndThenDiesByTheHorizon(t *testing.T) {
	s, n := setUpBundles(t)
	crossAt(s, n, start+second)
	relayed, lonely := s.newTx(start+2*second), s.newTx(start+3*second)
	s.list(relayed, start+1500*ms, 1)
	s.list(relayed, start+2999*ms, 2, 3, 4)
	s.list(lonely, start+1501*ms, 1)
	s.list(lonely, start+6*second)
	if last := idle(s, n, start+3500*ms); last.Horizon != start+3*second {
		t.Errorf("within the grace, the horizon is %v past the start", (last.Horizon - start).Duration())
	}
	if last := idle(s, n, start+5100*ms); last.Horizon != last.Watermark || n.orderer.Lonely(1) != 0 {
		t.Error("after the grace, it is pending or holds the horizon")
	}
	idle(s, n, start+8*second)
	n.wantFeed(relayed)
}

// A bundle holds the horizon below both expiries, so only the crossover keeps the first ID dead.
func TestWhatWasDeadAtTheSeamStaysDead(t *testing.T) {
	s, n := setUpBundles(t)
	s.list(s.newBundle(start+second, none, 1), start+ms, 0, 1)
	dead, open := s.newTx(start+5*second-ms), s.newTx(start+5*second)
	crossAt(s, n, start+5*second)
	for _, at := range []protocol.Stamp{5*second + ms, 9 * second} { // before and after a restart
		s.list(dead, start+at)
	}
	s.list(open, start+9*second+ms)
	if last := idle(s, n, start+11*second); last.Horizon != start+second || last.Crossover != Crossover(start+5*second) {
		t.Fatalf("the horizon is %d, and the crossover %d", last.Horizon, last.Crossover)
	}
	n.wantFeed(open)
}

// Edition 7 owes a position to what f+1 lanes list, however late. The last of the 2f+1 reports comes long after the seam.
func TestWhatLingersAtTheSeamKeepsItsClaimAndHoldsNoHorizon(t *testing.T) {
	s, n := setUpBundles(t)
	owed := s.newTx(start + second)
	s.list(owed, start+ms, 1)
	s.list(owed, start+2*second, 2)
	s.list(owed, start+12*second, 3)
	crossAt(s, n, start+5*second)
	if last := idle(s, n, start+11*second); last.Horizon != last.Watermark {
		t.Error("the horizon is held")
	}
	idle(s, n, start+13*second)
	n.wantFeed(owed)
}

// The ledger looks for what is due only now and then, and has just looked.
func TestWhatIsPendingAndUnexpiredAtTheSeamHoldsTheHorizon(t *testing.T) {
	for phase := range protocol.Stamp(6) {
		s, n := setUpBundles(t)
		seam := start + 2200*ms + phase*100*ms
		tx := s.newTx(seam + 50*ms)
		s.list(tx, start+ms, 1, 2)
		crossAt(s, n, seam)
		if last := idle(s, n, seam+500*ms); last.Horizon != seam+50*ms {
			t.Errorf("in phase %d, the horizon is %v past the seam", phase, (last.Horizon - seam).Duration())
		}
	}
}

// The forgery is out, so a restart must remember that for as long as its ID could become pending.
func TestWhatWasOutputIsRememberedUntilTheHorizonPassesIt(t *testing.T) {
	s, n := setUpBundles(t)
	crossAt(s, n, start+second)
	s.list(s.newTx(start+2*second), start+second+ms, 0, 1)
	placed, forged := s.newTx(start+3*second), s.newRef(randomName(s.random, start+3*second), pool.Invalid)
	for _, at := range []protocol.Stamp{2 * second, 9 * second} {
		s.list(placed, start+at)
		s.list(forged, start+at+ms)
	}
	idle(s, n, start+8900*ms)
	if ordered, _ := n.final(s.cut(start + 10*second)); len(ordered.Txs) > 0 {
		t.Errorf("%d were output again", len(ordered.Txs))
	}
	n.wantFeed(placed)
}
