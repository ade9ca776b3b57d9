package consensus

import (
	"testing"
	"time"
)

// The host holds a block in memory until one with a certificate is sealed.
func TestALongJoinKeepsTheCertificatesThatFollowItsCheckpoint(t *testing.T) {
	w := running(t, 1, 5)
	laggard := w.nodes[4]
	w.drop = func(_, to *node, m Message) bool {
		return to == laggard && (m.kind() == kindProposal || m.kind() == kindBlocks)
	}
	laggard.joinTime = 15 * time.Second
	w.run(laggard.joinTime)
	pending := laggard.machine.chain.pending
	if span := pending[len(pending)-1].Result.Height - pending[0].Result.Height; span < 2*maxAwaited {
		t.Fatalf("it has missed only %d blocks", span)
	}
	for i := 1; i < len(pending); i++ {
		if blocks := pending[i].Result.Height - pending[i-1].Result.Height; blocks > 4 {
			t.Fatalf("%d blocks are left with one certificate", blocks)
		}
	}
}
