package consensus

import (
	"slices"
	"testing"
	"time"

	"tidewater/protocol"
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
	chain := chainOf(s.node.machine.chain.reach + 10)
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

// trickle has a liar let out the certificates of some blocks long after their time, too often for any wait to run out.
func (s *script) trickle(blocks []*Block) {
	s.run(protocol.MaxLag.Duration())
	s.step(0, s.finalize(blocks[0]))
	s.sent = nil
	for _, b := range blocks[1:] {
		s.run(baseSilence / 2)
		s.step(0, s.finalize(b))
	}
}

func TestATrickleOfOldCertificatesDoesNotKeepALaggardFromFetching(t *testing.T) {
	s := newScript(t)
	s.node.joinsAgain = time.Hour
	s.trickle(chainOf(s.node.machine.chain.reach + 20)[s.node.machine.chain.reach+10:])
	if !slices.ContainsFunc(s.sent, func(m Message) bool { _, is := m.(*Fetch); return is }) {
		t.Error("it fetches nothing")
	}
}

// A needed laggard may have a later one, and passes that on only when asked.
func TestATrickleOfOldCertificatesDoesNotKeepAnOperatorFromAskingForLaterOnes(t *testing.T) {
	s, blocks := newScript(t), chainOf(10)[1:]
	for _, b := range blocks {
		s.node.machine.chain.insert(b, b.Hash())
	}
	s.trickle(blocks)
	asks := slices.ContainsFunc(s.sent, func(m Message) bool { _, is := m.(*Progress); return is })
	if final := s.node.machine.Status().Final; final != 10 || !asks {
		t.Errorf("with %d final blocks, it asks: %t", final, asks)
	}
}

// chainOf returns the genesis block and so many after it.
func chainOf(count uint64) []*Block {
	chain := []*Block{origin}
	for range count {
		chain = append(chain, child(chain[len(chain)-1], 0, 1))
	}
	return chain
}
