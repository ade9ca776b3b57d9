package consensus

import (
	"math"
	"slices"
	"testing"
	"time"

	"tidewater/protocol"
)

// script drives operator 4 of five by hand. The test signs for the others, and
// reads what the node sends.
type script struct {
	*network
	node *node
	sent []Message
}

func newScript(t *testing.T) *script {
	s := &script{network: newNetwork(t, 1, 5, 10*ms)}
	s.node = s.nodes[4]
	s.judge.watch = func(_ int, m Message) { s.sent = append(s.sent, m) }
	s.node.start()
	s.answer(&Answer{}, 0, 1, 2)
	return s
}

func (s *script) step(from int, m Message) {
	s.t.Helper()
	if err := Verify(s.genesis, from, m); err != nil {
		s.t.Fatal(err)
	}
	s.node.machine.Step(s.now, from, m)
	s.run(5 * ms)
}

func (s *script) answer(answer *Answer, peers ...int) {
	answer.Nonce = s.node.machine.nonce
	if answer.High == nil {
		answer.High = s.certify(GenesisBlock(5))
	}
	s.vouch(0, math.MaxUint64, peers...)
	for _, peer := range peers {
		s.step(peer, answer)
	}
}

func (s *script) vouch(from, to uint64, peers ...int) {
	for _, peer := range peers {
		s.node.machine.Step(s.now, peer, &Lease{s.node.machine.leases.process, from, to})
	}
}

// child returns a block in a view. Blocks with different marks conflict.
func child(parent *Block, view, mark uint64) *Block {
	b := &Block{View: view, Height: parent.Height + 1, Parent: parent.Hash(), Cut: slices.Clone(parent.Cut)}
	b.Cut[0].Height = mark
	return b
}

func (s *script) sign(operator int, purpose protocol.Purpose, message []byte) protocol.Signature {
	return s.genesis.Sign(s.keys[operator], purpose, message)
}

func (s *script) votes(purpose protocol.Purpose, message []byte) (votes []protocol.Vote) {
	for operator := range 4 {
		votes = append(votes, protocol.Vote{Operator: operator, Signature: s.sign(operator, purpose, message)})
	}
	return votes
}

func (s *script) prepareBy(operator int, b *Block) *Prepare {
	return &Prepare{b.Name(), s.sign(operator, protocol.PurposePrepare, b.Name().Message())}
}

func (s *script) propose(b *Block) {
	leader := Leader(s.genesis, b.View)
	s.step(leader, &Proposal{b, s.prepareBy(leader, b).Signature})
}

func (s *script) certify(b *Block) *Prepared {
	if b.Height == 0 {
		return &Prepared{Name: b.Name()}
	}
	return &Prepared{b.Name(), s.votes(protocol.PurposePrepare, b.Name().Message())}
}

func (s *script) finalize(b *Block) *Finalized {
	commit := protocol.Commit{View: b.View, Block: b.Hash(), Result: resultOf(b)}
	return &Finalized{&protocol.Certificate{Commit: commit, Votes: s.votes(protocol.PurposeCommit, commit.Message())}}
}

func (s *script) pledge(operator int, next uint64, high *Block) Pledge {
	pledge := Pledge{Next: next, High: high.Rank()}
	pledge.Signature = s.sign(operator, protocol.PurposeTimeout, pledge.Message())
	return pledge
}

func (s *script) opening(view uint64, high *Block) *Opening {
	opening := &Opening{View: view, High: s.certify(high)}
	for operator := range 4 {
		opening.Pledges = append(opening.Pledges, OperatorPledge{operator, s.pledge(operator, view, high)})
	}
	return opening
}

func (s *script) open(view uint64, high *Block) {
	s.step(Leader(s.genesis, view), s.opening(view, high))
}

func (s *script) wish(next uint64) {
	s.step(0, &Wish{next})
	s.step(1, &Wish{next})
}

func (s *script) restart(d disk) {
	s.node.crash()
	s.node.disk = d.clone()
	s.node.start()
}

// want demands which kinds of vote the node has signed since the last call.
func (s *script) want(kinds ...kind) {
	s.t.Helper()
	var got []kind
	for _, m := range s.sent {
		if k := m.kind(); k == kindProposal || k == kindPrepare || k == kindCommit || k == kindTimeout {
			got = append(got, k)
		}
	}
	if s.sent = nil; !slices.Equal(got, kinds) {
		s.t.Fatalf("the node sent votes of kinds %v, want %v", got, kinds)
	}
}

var origin = GenesisBlock(5)

func TestVotesMayComeBeforeTheirBlock(t *testing.T) {
	s, b := newScript(t), child(origin, 0, 1)
	for operator := 1; operator < 4; operator++ {
		s.step(operator, s.prepareBy(operator, b))
	}
	s.want()
	s.propose(b)
	s.want(kindCommit)
}

func TestPreparesFollowOneChain(t *testing.T) {
	s, first, rival := newScript(t), child(origin, 0, 1), child(origin, 0, 2)
	s.propose(first)
	s.want(kindPrepare)
	s.propose(rival)
	s.propose(child(rival, 0, 2))
	s.want()
	if conflicts := s.node.machine.Status().Conflicts; len(conflicts) != 1 || conflicts[0].Operator != 0 {
		t.Errorf("conflicts: %v", conflicts)
	}

	s.restart(s.node.disk)
	s.answer(&Answer{}, 0, 1, 2)
	s.propose(rival)
	s.want()
}

func TestSecondVoteDoesNotEraseTheFirst(t *testing.T) {
	s, b := newScript(t), child(origin, 0, 1)
	s.propose(b)
	s.step(1, s.prepareBy(1, b))
	s.step(1, s.prepareBy(1, child(origin, 0, 2)))
	s.step(1, s.prepareBy(1, b))
	s.want(kindPrepare)
	s.step(2, s.prepareBy(2, b))
	s.want(kindCommit)
}

func TestFirstBlockMustExtendTheOpening(t *testing.T) {
	s, certified := newScript(t), child(origin, 0, 1)
	s.propose(certified)
	s.open(1, certified)
	s.sent = nil
	s.propose(child(origin, 1, 2))
	s.want()
	s.open(2, certified)
	s.propose(child(certified, 2, 2))
	s.want(kindPrepare)
}

func TestTrapNoVoteAfterTimingOut(t *testing.T) {
	for _, restart := range []bool{false, true} {
		s, b := newScript(t), child(origin, 0, 1)
		s.wish(1)
		s.want(kindTimeout)
		if restart {
			s.restart(s.node.disk)
			s.answer(&Answer{}, 0, 1, 2)
		}
		s.propose(b)
		s.step(1, s.certify(b))
		s.node.machine.Connected(2)
		s.step(1, s.finalize(b))
		if restart {
			s.want()
		} else {
			s.want(kindTimeout)
		}
		if got := s.node.machine.Status().Final; got != 1 {
			t.Errorf("a node that timed out followed to height %d", got)
		}
	}
}

func TestTrapNoVoteAfterTimingOutOfALaterView(t *testing.T) {
	s, b := newScript(t), child(origin, 1, 1)
	s.wish(3)
	s.want(kindTimeout)
	s.open(1, origin)
	s.propose(b)
	s.step(1, s.certify(b))
	s.want()
	s.open(3, b)
	s.propose(child(b, 3, 1))
	s.want(kindPrepare)
}

func TestOrderedBlockThatLosesIsRolledBack(t *testing.T) {
	s, loser, winner := newScript(t), child(origin, 0, 1), child(origin, 1, 2)
	s.propose(loser)
	s.step(1, s.certify(loser))
	s.open(1, origin)
	s.propose(winner)
	s.step(1, s.certify(winner))
	s.step(1, s.finalize(winner))
	s.want(kindPrepare, kindCommit, kindPrepare, kindCommit)
	if s.node.rollbacks != 1 || s.node.given[0] != winner {
		t.Errorf("%d rollbacks, and the final block is %v", s.node.rollbacks, s.node.given[0].Rank())
	}
}

func TestConflictingFinalBlocksStopTheMachine(t *testing.T) {
	s, b := newScript(t), child(origin, 0, 1)
	rival := child(child(origin, 0, 2), 0, 2)
	s.propose(b)
	s.step(1, s.finalize(b))
	s.propose(rival)
	s.node.machine.Step(s.now, 1, s.finalize(rival))
	if status := s.node.machine.Status(); status.Err == nil || status.Final != 1 || status.Voting {
		t.Errorf("status: %+v", status)
	}
}

// The node commits a block that only it saw certified, and then loses its disk.
func TestTrapStaleTimeoutCannotLoseAReceipt(t *testing.T) {
	s, b := newScript(t), child(origin, 0, 1)
	s.propose(b)
	s.step(1, s.certify(b))
	s.want(kindPrepare, kindCommit)

	s.restart(disk{})
	s.wish(1)
	s.answer(&Answer{Prepare: s.prepareBy(4, b)}, 0, 1, 2)
	if !s.node.machine.Status().Starting {
		t.Fatal("a stale node heard fewer than a quorum of peers")
	}
	s.answer(&Answer{}, 3)
	s.wish(1)
	s.restart(s.node.disk)
	s.answer(&Answer{Prepare: s.prepareBy(4, b)}, 0, 1, 2)
	s.wish(1)
	s.open(2, origin)
	s.propose(child(origin, 2, 2))
	s.want()

	s.open(5, b)
	s.wish(6)
	s.want(kindTimeout) // naming b, as the judge checks
}

// Peers that are still in view 0 may have let the forgotten self into view 3.
func TestStaleNodeCountsItsPeersTimeouts(t *testing.T) {
	for claim, want := range map[uint64]uint64{0: 5, 3: 8, 1 << 63: 10} {
		s := newScript(t)
		s.restart(disk{})
		pledge := s.pledge(4, 1, origin)
		s.answer(&Answer{Pledge: &pledge, TimedOut: claim}, 0, 1, 2, 3)
		if got := s.node.machine.promises.amnesia; got != want {
			t.Errorf("after a claim of %d the node votes from view %d, want %d", claim, got, want)
		}
	}
}

func TestOnlySignedEvidenceAndFreshAnswersCount(t *testing.T) {
	s := newScript(t)
	s.restart(disk{})
	for peer := range 4 {
		s.step(peer, &Answer{Nonce: s.node.machine.nonce + 1, High: s.certify(origin)})
	}
	forged := s.pledge(0, 1, origin)
	s.answer(&Answer{Prepare: s.prepareBy(0, child(origin, 0, 1)), Pledge: &forged}, 0, 0, 0, 1)
	if !s.node.machine.Status().Starting {
		t.Fatal("old or repeated answers ended the exchange")
	}
	s.answer(&Answer{}, 2)
	if status := s.node.machine.Status(); status.Stale || !status.Voting {
		t.Errorf("status: %+v", status)
	}
}

func TestField15LyingSource(t *testing.T) {
	s, b := newScript(t), child(origin, 0, 1)
	top := child(b, 0, 1)
	s.step(1, &Progress{View: 1 << 60, High: Rank{1 << 60, 1 << 60}, Final: 1 << 60})
	s.step(2, s.finalize(top))
	s.run(100 * ms)
	s.step(1, &Blocks{[]*Block{child(b, 0, 2), b}})
	if held := len(s.node.machine.chain.open); held != 0 {
		t.Fatalf("a forged reply left %d blocks", held)
	}
	s.step(2, &Blocks{[]*Block{top, b}})
	if status := s.node.machine.Status(); status.Final != 2 || status.View != 0 {
		t.Errorf("status: %+v", status)
	}
}

func TestField16ServingIsRationed(t *testing.T) {
	s, b := newScript(t), child(origin, 0, 1)
	s.propose(b)
	for range 1000 {
		s.node.machine.Step(s.now, 1, &Fetch{Block: b.Hash()})
	}
	s.run(5 * ms)
	served := s.judge.counts[kindBlocks]
	s.step(2, &Fetch{Block: b.Hash()})
	if served == 0 || served > int(serviceBurst/requestCost) || s.judge.counts[kindBlocks] != served+1 {
		t.Errorf("a flood got %d replies, and the next peer %d", served, s.judge.counts[kindBlocks]-served)
	}
}

func TestLiarCannotGrowAnyTable(t *testing.T) {
	s := newScript(t)
	m := s.node.machine
	for i := range uint64(10_000) {
		b := &Block{View: i % 3 * 5, Height: 1 + i/2, Parent: protocol.Hash{byte(i), byte(i >> 8)}, Cut: origin.Cut}
		m.Step(s.now, 0, &Proposal{Block: b})
		m.Step(s.now, 0, &Commit{Commit: protocol.Commit{View: i, Result: protocol.Result{Height: i + 1}}})
		m.Step(s.now, 0, &Timeout{Pledge{Next: i}, m.high})
		m.Step(s.now, 0, &Blocks{[]*Block{b}})
		s.run(ms)
	}
	for name, size := range map[string][2]int{
		"blocks":   {len(m.chain.open), int(m.chain.reach)},
		"prepares": {len(m.prepares.votes), maxVotes},
		"commits":  {len(m.commits.votes), maxVotes},
		"fetches":  {len(m.repair.wanted), maxWanted},
	} {
		if size[0] == 0 && name != "fetches" || size[0] > size[1] {
			t.Errorf("%d %s are held, and the limit is %d", size[0], name, size[1])
		}
	}
}

func TestLeaderStopsAtItsWindow(t *testing.T) {
	s := newScript(t)
	s.step(0, s.opening(4, origin))
	s.run(3 * time.Second)
	if got := s.node.machine.promises.prepared.Rank; got != (Rank{4, maxUncertified}) {
		t.Errorf("the leader proposed up to %v with no votes", got)
	}
}

func TestLeaderCannotFloodTheVoters(t *testing.T) {
	s, b := newScript(t), origin
	for range 1000 {
		b = child(b, 0, 1)
		s.node.machine.Step(s.now, 0, &Proposal{Block: b})
	}
	height := func() uint64 { return s.node.machine.promises.prepared.Height }
	if height() > maxUncertified+1 {
		t.Errorf("%d blocks were prepared at once", height())
	}
	if s.run(10 * time.Second); height() != maxUnfinal+maxUncertified {
		t.Errorf("%d blocks were prepared with none final", height())
	}
}

func TestLeaderProposesOnceATickHoweverOftenItIsTicked(t *testing.T) {
	s := newScript(t)
	s.step(0, s.opening(4, origin))
	for range 500 {
		s.node.machine.Tick(s.now)
		s.run(ms)
	}
	if got := s.node.machine.promises.prepared.Height; got < 50 || got > 52 {
		t.Errorf("%d blocks in 50 ticks", got)
	}
}

func TestANodeThatOnlyALiarLeftWithAsksToVoteAgain(t *testing.T) {
	s := newScript(t)
	s.wish(1)
	s.step(0, &Timeout{s.pledge(0, 1, origin), s.certify(origin)})
	s.run(10 * time.Second)
	if !slices.ContainsFunc(s.sent, func(m Message) bool { return m.kind() == kindRejoin }) {
		t.Error("the node waits for ever for a change of view that the others know nothing of")
	}
}
