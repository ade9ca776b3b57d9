package consensus

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/protocol"
)

func hashes(blocks ...*Block) (list []protocol.Hash) {
	for _, b := range blocks {
		list = append(list, b.Hash())
	}
	return list
}

// trailed returns an opening on high in which the first count pledges list blocks.
func (s *script) trailed(view uint64, high *Block, count int, blocks ...*Block) *Opening {
	o := s.opening(view, high)
	for i := range o.Pledges[:count] {
		p := &o.Pledges[i].Pledge
		p.Trail = hashes(blocks...)
		p.Signature = s.sign(i, protocol.PurposeTimeout, p.Message())
	}
	s.judge.checkWire(0, o)
	return o
}

func (s *script) wantEarly(blocks ...*Block) {
	s.t.Helper()
	var got []protocol.Hash
	for _, m := range s.sent {
		if vote, ok := m.(*Early); ok {
			got = append(got, vote.Block)
		}
	}
	if s.sent = nil; !slices.Equal(got, hashes(blocks...)) {
		s.t.Fatalf("the node voted early for %d blocks, want %d", len(got), len(blocks))
	}
}

// wantTrail makes the node time out, and demands what its pledge lists.
func (s *script) wantTrail(next uint64, blocks ...*Block) {
	s.t.Helper()
	s.wish(next)
	if got := s.node.machine.view.timeout.Trail; !slices.Equal(got, hashes(blocks...)) {
		s.t.Fatalf("the timeout lists %d blocks, want %d", len(got), len(blocks))
	}
}

func TestTheTrailSurvivesARestart(t *testing.T) {
	s, first := newScript(t), child(origin, 0, 1)
	second := child(first, 0, 1)
	s.propose(first)
	s.propose(second)
	s.run(10 * ms)
	s.wantEarly(first, second)
	s.step(1, s.certify(first))
	s.restart(disk{records: s.node.machine.Records(0)})
	s.node.executeTime = time.Hour
	s.answer(&Answer{}, 0, 1, 2)
	s.wantTrail(1, second)
}

func TestNoEarlyVoteAfterATimeoutOrBeforeTheViewHasACertificate(t *testing.T) {
	s, late, first := newScript(t), child(origin, 0, 1), child(origin, 1, 1)
	second := child(first, 1, 1)
	s.node.executeTime = 20 * ms
	s.propose(late)
	s.wantTrail(1)
	s.open(1, origin)
	s.propose(first)
	s.propose(second)
	s.run(100 * ms)
	s.wantEarly()
	s.step(0, s.certify(first))
	s.run(100 * ms)
	s.wantEarly(first, second)
}

func TestARankGetsOneEarlyVote(t *testing.T) {
	s, first, rival := newScript(t), child(origin, 0, 1), child(origin, 0, 2)
	s.propose(first)
	s.run(10 * ms)
	s.wantEarly(first)
	s.step(1, s.certify(rival))
	s.run(50 * ms)
	s.step(1, &Blocks{[]*Block{rival}})
	s.run(10 * ms)
	if s.wantEarly(); s.node.machine.peers[4].commit == nil {
		t.Error("the certified rival got no commit")
	}
}

func TestAViewStartsFromTheTrailThatMostPledgesShare(t *testing.T) {
	kept := child(origin, 0, 1)
	s := newScript(t)
	s.step(1, s.trailed(1, origin, 2, kept))
	s.propose(child(origin, 1, 2))
	s.want(kindPrepare)

	s = newScript(t)
	s.step(1, s.trailed(1, origin, 3, kept))
	s.run(50 * ms)
	s.step(2, &Blocks{[]*Block{kept}})
	rival := child(origin, 1, 2)
	s.propose(rival)
	s.propose(child(rival, 1, 2))
	s.want()
	s.step(2, s.trailed(2, origin, 3, kept))
	s.propose(child(kept, 2, 1))
	s.want(kindPrepare)
}

func TestAWipedOperatorPledgesTheTrailOfItsOpening(t *testing.T) {
	s, b := newScript(t), child(origin, 0, 1)
	s.propose(b)
	s.run(10 * ms)
	early := s.node.machine.peers[4].early
	s.restart(disk{})
	s.answer(&Answer{Early: early}, 0, 1, 2, 3)
	if !s.node.wasStale {
		t.Fatal("a forgotten early vote did not expose the disk")
	}
	s.step(0, s.trailed(5, origin, 3, b))
	s.wantTrail(6, b)
}

func TestABlockFinalInOneRoundStillGetsACommit(t *testing.T) {
	s, b := newScript(t), child(origin, 0, 1)
	s.judge.blocks[b.Hash()] = b
	s.propose(b)
	s.want(kindPrepare)
	commit := s.finalize(b).Certificate.Commit
	for _, vote := range s.votes(protocol.PurposeEarly, commit.Message()) {
		if s.node.machine.Status().Final != 0 {
			t.Fatal("final without a fast quorum")
		}
		s.step(vote.Operator, &Early{commit, vote.Signature})
	}
	certificate := s.node.machine.chain.latest
	if s.node.machine.Status().Final != 1 || certificate.Verify(s.genesis) != nil {
		t.Fatal("a fast quorum made no valid certificate")
	}
	s.step(0, s.certify(b))
	s.want(kindCommit)

	short := &protocol.Certificate{Commit: commit, Votes: certificate.Votes[:4]}
	mixed := &protocol.Certificate{Commit: commit, Votes: append(s.finalize(b).Certificate.Votes[:3], certificate.Votes[3:]...)}
	if short.Verify(s.genesis) == nil || mixed.Verify(s.genesis) == nil {
		t.Error("too few early votes, or a mix of kinds, make a certificate")
	}
}

// margin returns how many faulty voters of a fast quorum the worst opening survives.
func margin(g *protocol.Genesis, fast int) (faulty int) {
	b := child(origin, 0, 1)
	for ; ; faulty++ {
		o := &Opening{High: &Prepared{Name: origin.Name()}, Pledges: make([]OperatorPledge, g.Quorum())}
		for i := g.N() - fast + faulty + 1; i < g.Quorum(); i++ {
			o.Pledges[i].Trail = hashes(b)
		}
		if o.anchor() != b.Name() {
			return faulty
		}
	}
}

func TestTheFastQuorumIsTheLeastThatSurvivesFLiars(t *testing.T) {
	for n := 5; n <= protocol.MaxOperators; n += 4 {
		g, _ := testGenesis(t, n, 10*ms, nil)
		if fast := g.FastQuorum(); fast > n || fast <= g.Quorum() || margin(g, fast) < g.F() || margin(g, fast-1) >= g.F() {
			t.Errorf("a fast quorum of %d of %d survives %d", fast, n, margin(g, fast))
		}
		if n == 21 {
			t.Logf("18 to 21 of 21 survive %d, %d, %d and %d", margin(g, 18), margin(g, 19), margin(g, 20), margin(g, 21))
		}
	}
}

func TestTheLargestAnswerFitsInAMessage(t *testing.T) {
	high := &Prepared{Votes: make([]protocol.Vote, protocol.MaxOperators)}
	pledge := Pledge{Trail: make([]protocol.Hash, maxTrail)}
	opening := &Opening{High: high, Pledges: slices.Repeat([]OperatorPledge{{0, pledge}}, protocol.MaxOperators)}
	answer := &Answer{0, 0, high, opening, &Prepare{}, &Commit{}, &Early{}, &pledge, make([]byte, MaxEvidence)}
	if _, err := Decode(Encode(nil, answer)); err != nil {
		t.Error(err)
	}
	pledge.Trail = append(pledge.Trail, protocol.Hash{})
	if _, err := Decode(Encode(nil, answer)); err == nil {
		t.Error("a trail beyond the limit decodes")
	}
}

// Blocks become final at the leader alone, and never get a certificate. The leader
// then dies. Its successor has not seen them, and another voter loses its disk or
// restarts.
func TestANewLeaderRecoversBlocksThatHaveNoCertificate(t *testing.T) {
	for seed := range *seeds / 4 {
		w := newNetwork(t, seed, 9, 20*ms).startAll()
		w.jitter = w.upTo(20 * ms)
		w.run(2 * time.Second)
		w.drop = func(_, to *node, m Message) bool {
			switch m := m.(type) {
			case *Prepare:
				return m.View == 0
			case *Early:
				return m.View == 0 && to.operator != 0
			case *Finalized:
				return m.Certificate.View == 0
			case *Proposal:
				return m.Block.View == 0 && to.operator == 1
			}
			return false
		}
		w.run(250*ms + w.upTo(100*ms))
		status := w.nodes[0].machine.Status()
		if status.Final < status.Certified.Height+4 {
			t.Fatalf("seed %d: final at %d and certified at %d", seed, status.Final, status.Certified.Height)
		}
		w.nodes[0].crash()
		w.run(w.upTo(time.Second))
		if voter := w.nodes[2+w.random.IntN(7)]; seed%2 == 0 {
			voter.restartOn(disk{})
		} else {
			voter.crash()
			voter.start()
		}
		w.run(3 * time.Second)
		w.nodes[0].start()
		w.settle(10 * time.Second)
	}
}

// TestStudyOneRound prints the wait and the votes checked for each fast quorum,
// and what a leader's death costs. A fast quorum of 22 is never reached.
func TestStudyOneRound(t *testing.T) {
	if !*study {
		t.Skip("needs -study")
	}
	world := func(t *testing.T, leader, fast int) *network {
		w := newWorld(t, 10*ms, leader).startAll()
		w.unchecked = true
		for _, node := range w.nodes {
			node.machine.earlyVotes.quorum = fast
		}
		w.run(time.Second)
		return w
	}
	row := func(name string, leader int, dead ...int) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			line := "| " + name
			for _, fast := range []int{22, 18, 19, 20, 21} {
				w := world(t, leader, fast)
				for _, operator := range dead {
					w.nodes[operator].crash()
				}
				w.needed = 0
				w.run(3 * time.Second)
				p50, p99 := w.waits(2*time.Second, 3*time.Second, finals)
				line += fmt.Sprintf(" | %d/%d (%d)", p50.Milliseconds(), p99.Milliseconds(), w.needed/300/len(w.live()))
			}
			t.Log(line)
		})
	}
	first := 0
	for site, name := range siteNames {
		row(name, first)
		first += siteOperators[site]
	}
	row("one dead", 0, 5)
	row("two dead", 0, 5, 9)
	row("three dead", 0, 5, 9, 12)
}

// TestStudyRollbacks prints how many operators undo a block when the leader's links
// fail up to some time apart, as when it dies with messages still in its buffers.
func TestStudyRollbacks(t *testing.T) {
	if !*study {
		t.Skip("needs -study")
	}
	for _, spread := range []time.Duration{0, 10 * ms, 50 * ms} {
		var undone []int
		var pause time.Duration
		for seed := range uint64(10) {
			w := newWorld(t, 20*ms, 0)
			w.random, w.unchecked = rand.New(rand.NewPCG(seed, 0)), true
			w.startAll().run(2500*ms + w.upTo(20*ms))
			var cutAt []time.Duration
			for range w.nodes {
				cutAt = append(cutAt, w.now+w.upTo(spread))
			}
			w.drop = func(from, to *node, _ Message) bool { return from.operator == 0 && w.now > cutAt[to.operator] }
			w.run(spread)
			w.nodes[0].crash()
			w.run(1500 * ms)
			undone = append(undone, len(slices.DeleteFunc(w.live(), func(n *node) bool { return n.rollbacks == 0 })))
			pause = max(pause, w.longestPause(2500*ms))
		}
		t.Logf("within %v: operators that roll back %v; longest pause %v", spread, undone, pause)
	}
}
