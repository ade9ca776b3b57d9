package lane

import (
	"slices"
	"testing"

	"tidewater/internal/core/consensus"
	"tidewater/protocol"
)

// abandon has a lane sign more than a cut may take, and restart a second later. Operator 0 holds both chains.
func (w *world) abandon(lane int) (restart *Segment) {
	writer := w.writers[lane]
	for range maxCutSegments + 1 {
		w.lanes.Add(writer.Seal(w.now.Clock, nothing))
	}
	w.pass(ackPatience)
	writer.Restart()
	restart = writer.Seal(w.now.Clock, nothing)
	w.lanes.Add(restart)
	return restart
}

// A lane that was Out comes back so: most operators hold only its last chain.
func TestALeaderProposesNoChainThatItsAuthorHasAbandoned(t *testing.T) {
	leader, voter := newWorld(t), newWorld(t)
	restart := leader.abandon(1)
	voter.pass(ackPatience)
	voter.lanes.Add(restart)
	cut, ok := leader.lanes.Propose(genesis)
	if !ok || cut[1].Height != restart.Height || voter.lanes.Check(genesis, cut, 0) != consensus.Valid {
		t.Errorf("it proposed %v, and the restart is at %d", cut, restart.Height)
	}
}

func TestAnAbandonedChainGoesOnlyToAPeerThatABlockHoldsUp(t *testing.T) {
	w := newWorld(t)
	restart := w.abandon(1)
	if sent := slices.Collect(w.lanes.Answer(Request{Lane: 1, From: 1, To: maxHeight})); !slices.Equal(sent, []*Segment{restart}) {
		t.Errorf("a gap was answered with %d segments", len(sent))
	}
	if sent := slices.Collect(w.lanes.Answer(Request{Lane: 1, From: 1, To: maxHeight, Blocking: true})); len(sent) != maxCutSegments+2 {
		t.Errorf("a block's need was answered with %d segments", len(sent))
	}
}

func TestAnAbandonedChainThatIsFetchedBackDoesNotRestartTheLaneAgain(t *testing.T) {
	w := newWorld(t)
	w.abandon(0)
	if w.lanes.Stranded(w.now.Clock - protocol.Second/2) {
		t.Error("a chain that has just begun is stranded")
	}
	if !w.lanes.Stranded(w.now.Clock + protocol.Second) {
		t.Error("it is never stranded")
	}
}
