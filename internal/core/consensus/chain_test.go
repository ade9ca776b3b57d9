package consensus

import (
	"slices"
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

// A lying leader once began a view with so many blocks that an operator which missed it could fetch none of them.
func TestALaggardFetchesBlocksOutOfReachOnceNothingBecomesFinal(t *testing.T) {
	s := newScript(t)
	chain := []*Block{origin}
	for range s.node.machine.chain.reach + 10 {
		chain = append(chain, child(chain[len(chain)-1], 0, 1))
	}
	s.node.joinsAgain = time.Hour
	s.step(0, s.finalize(chain[len(chain)-1]))
	fetches := func() (count int) {
		for _, m := range s.sent {
			if fetch, ok := m.(*Fetch); ok {
				count++
				top := slices.IndexFunc(chain, func(b *Block) bool { return b.Hash() == fetch.Block })
				answer := slices.Clone(chain[max(top-maxFetchBlocks, 0)+1 : top+1])
				slices.Reverse(answer)
				s.node.machine.Step(s.now, 0, &Blocks{answer})
			}
		}
		s.sent = nil
		return count
	}
	if s.run(baseSilence / 2); fetches() > 0 {
		t.Error("it fetches them though the network may be going on")
	}
	for range 20 {
		s.run(100 * ms)
		fetches()
	}
	if final := s.node.machine.Status().Final; final != uint64(len(chain)-1) {
		t.Errorf("of %d final blocks it has %d", len(chain)-1, final)
	}
}

func TestAViewBeginsWithNoMoreBlocksThanALeaderInherits(t *testing.T) {
	for inherited, want := range map[int]bool{maxUncertified: true, maxUncertified + 1: false} {
		s, b := newScript(t), origin
		for range inherited {
			b = child(b, 0, 1)
			s.node.machine.chain.insert(b, b.Hash())
		}
		s.open(1, origin)
		b = child(b, 1, 1)
		s.step(1, &Proposal{b, s.prepareBy(1, b).Signature})
		if prepared := s.node.machine.promises.prepared == b.Name(); prepared != want {
			t.Errorf("a first block after %d from the last view is prepared: %t", inherited, prepared)
		}
	}
}
