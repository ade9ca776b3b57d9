package consensus

import (
	"testing"
	"time"
)

// One operator alone certifies a block, commits it and loses its disk. The others leave
// the view without that block, so it cannot be final and no timeout need name it.
func TestAForgottenCommitThatCannotBeFinalBindsNoLaterTimeout(t *testing.T) {
	w := newNetwork(t, 1, 5, 20*ms).startAll()
	w.settle(5 * time.Second)
	w.run(time.Second)
	alone := w.nodes[2]
	w.drop = func(_, to *node, m Message) bool { return m.kind() == kindPrepare && to != alone }
	w.run(200 * ms)
	committed := w.judge.signed[alone.operator].committed
	if !committed.Above(w.nodes[0].machine.high.Rank) {
		t.Fatalf("the others hold the certificate of %v too", committed)
	}

	alone.restartOn(disk{})
	w.drop = func(_, _ *node, m Message) bool { return m.kind() == kindPrepare }
	below := false
	w.judge.watch = func(from int, m Message) {
		if timeout, ok := m.(*Timeout); ok && from == alone.operator && committed.Above(timeout.High) {
			below = true
		}
	}
	if w.run(10 * time.Second); !below {
		t.Fatalf("it never timed out below %v", committed)
	}
	w.drop = nil
	w.settle(30 * time.Second)
}
