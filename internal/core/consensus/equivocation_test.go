package consensus

import (
	"testing"
	"time"

	"tidewater/protocol"
)

func TestALeaderIsBlamedOnceFPlusOneHavePreparedAnotherBlock(t *testing.T) {
	w := newNetwork(t, 1, 9, 10*ms).startAll()
	w.run(3 * time.Second)
	m := w.nodes[8].machine
	other := Name{Rank{m.view.number, m.view.top}, protocol.Hash{1}}
	for voter := 1; voter <= w.genesis.F()+1; voter++ {
		if m.badBlocks() != blameNone {
			t.Fatalf("%d votes, which could all be lies, were enough", voter-1)
		}
		m.onPrepare(voter, &Prepare{other, w.genesis.Sign(w.keys[voter], protocol.PurposePrepare, other.Message())})
	}
	if m.badBlocks() != blameTwoBlocks {
		t.Fatal("the leader is given its whole allowance")
	}
}
