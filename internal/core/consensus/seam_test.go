package consensus

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"tidewater/protocol"
)

// seamOn returns a child that names the next committee, in which operator 3 has a new key.
func (s *script) seamOn(parent *Block, view uint64) *Block {
	b := child(parent, view, 1)
	b.Next = &protocol.Change{Committee: s.genesis.Successor()}
	b.Next.Committee.Operators[3].Key = protocol.KeyFromSeed([32]byte{0xee}).Public()
	hash := b.Next.Committee.Hash()
	b.Next.Approvals = s.votes(protocol.PurposeApprove, hash[:])
	return b
}

func echoOf(parent *Block, view uint64) *Block {
	return &Block{View: view, Height: parent.Height + 1, Parent: parent.Hash(), Cut: parent.Cut, Next: parent.Next}
}

// succeed makes a seam final elsewhere, and tells the node.
func (s *script) succeed(seam *Block) *protocol.Genesis {
	s.t.Helper()
	if err := s.genesis.Learn(seam.Handover(s.finalize(seam).Certificate)); err != nil {
		s.t.Fatal(err)
	}
	s.node.machine.Succeed(s.now, s.genesis.Latest(), s.keys[4])
	s.run(5 * ms)
	return s.genesis.Latest()
}

func (s *script) proposeIn(committee *protocol.Genesis, b *Block) {
	leader := Leader(s.genesis, b.View)
	s.step(leader, &Proposal{b, committee.Sign(s.keys[leader], protocol.PurposePrepare, b.Name().Message())})
}

func TestOnlyAnEchoFollowsASeam(t *testing.T) {
	s := newScript(t)
	seam := s.seamOn(origin, 0)
	s.propose(seam)
	s.want(kindPrepare)
	s.propose(echoOf(seam, 0))
	s.want()
	s.open(1, seam)
	s.sent = nil
	s.propose(child(seam, 1, 1))
	s.want()
	s.open(2, seam)
	longer := echoOf(seam, 2)
	longer.Cut = child(seam, 2, 2).Cut
	s.propose(longer)
	s.want()

	s.open(3, seam)
	s.propose(echoOf(seam, 3))
	s.want(kindPrepare)
	s.step(1, s.certify(echoOf(seam, 3)))
	i := slices.IndexFunc(s.sent, func(m Message) bool { return m.kind() == kindCommit })
	if i < 0 || s.sent[i].(*Commit).Commit != (protocol.Commit{View: 3, Block: seam.Hash(), Result: resultOf(seam)}) || len(s.node.given) != 2 {
		t.Errorf("after the echo's certificate it ordered %d blocks, and sent %+v", len(s.node.given)-1, s.sent)
	}
}

func TestANewCommitteeBeginsOnTheSeamAndNotOnItsEcho(t *testing.T) {
	for _, onEcho := range []bool{false, true} {
		s := newScript(t)
		parent := s.seamOn(origin, 0)
		s.propose(parent)
		s.open(1, parent)
		s.propose(echoOf(parent, 1))
		committee := s.succeed(parent)
		if s.sent = nil; onEcho {
			s.proposeIn(committee, child(echoOf(parent, 1), committee.FirstView(), 2))
			s.want()
		} else {
			s.proposeIn(committee, child(parent, committee.FirstView(), 2))
			s.want(kindPrepare)
		}
	}
}

func TestTrapAStartThatMayHaveMissedTheSeamAsksTheNewCommittee(t *testing.T) {
	for _, forgot := range []bool{false, true} {
		s := newScript(t)
		seam := s.seamOn(origin, 0)
		s.propose(seam)
		s.restart(s.node.disk)
		s.answer(&Answer{High: s.certify(seam)}, 0, 1, 2) // peers that have yet to see it final
		committee := s.succeed(seam)
		first := child(seam, committee.FirstView(), 2)
		s.sent = nil
		s.proposeIn(committee, first)
		s.answer(&Answer{High: s.certify(seam)}, 0, 1, 2)
		s.want()

		answer := &Answer{High: &Prepared{Name: startOf(committee)}}
		if rival := child(seam, first.View, 3).Name(); forgot {
			answer.Prepare = &Prepare{rival, committee.Sign(s.keys[4], protocol.PurposePrepare, rival.Message())}
			s.answer(answer, 0, 1, 2, 3)
			s.want()
		} else {
			s.answer(answer, 0, 1, 2)
			s.want()
		}
		// Only a disk that the new committee has vouched for helps to renew the view.
		for peer := range 3 {
			s.step(peer, &Renew{first.View})
		}
		if forgot {
			s.want()
		} else {
			s.want(kindTimeout)
		}
	}
}

func TestNoSignatureCrossesASeam(t *testing.T) {
	s := newScript(t)
	seam := s.seamOn(origin, 0)
	if decoded, err := Decode(Encode(nil, &Blocks{[]*Block{seam}})); err != nil || !reflect.DeepEqual(decoded, &Blocks{[]*Block{seam}}) {
		t.Errorf("a seam does not read back: %v", err)
	}
	unapproved := s.seamOn(origin, 0)
	unapproved.Next.Approvals = unapproved.Next.Approvals[1:]
	if err := Verify(s.genesis, 3, s.prepareBy(3, child(seam, 1<<40, 1))); !errors.Is(err, protocol.ErrUnknownCommittee) {
		t.Errorf("before the handover: %v", err)
	}
	committee := s.succeed(seam)
	b, replayed := child(seam, committee.FirstView(), 2), s.seamOn(seam, committee.FirstView())
	opening := s.opening(1, seam)
	opening.Pledges[0].Next = committee.FirstView()
	opening.Pledges[0].Signature = committee.Sign(s.keys[0], protocol.PurposeTimeout, opening.Pledges[0].Message())
	for name, m := range map[string]Message{
		"a change with too few approvals": &Change{unapproved.Next},
		"a block that names one":          &Blocks{[]*Block{unapproved}},
		"a block that names the last":     &Blocks{[]*Block{replayed}},
		"a retired key's vote":            &Prepare{b.Name(), committee.Sign(s.keys[3], protocol.PurposePrepare, b.Name().Message())},
		"the old committee's certificate": s.certify(b),
		"the old committee's opening":     s.opening(b.View, seam),
		"an opening of both committees":   opening,
		"a start on another block":        &Prepared{Name: b.Name()},
	} {
		if Verify(s.genesis, 3, m) == nil {
			t.Errorf("%s passes", name)
		}
	}
}

func TestALeaderCannotChooseTheEditionOfBlockOne(t *testing.T) {
	for _, edition := range []protocol.Edition{0, 5, 6, 200} {
		s := newScript(t)
		s.node.machine.firstEdition = 6
		b := child(origin, 0, 1)
		b.Edition = edition
		s.propose(b)
		if edition == 6 {
			s.want(kindPrepare)
			continue
		}
		s.want()
		// An earlier release may have certified it, and a client may hold its receipt.
		s.step(1, s.certify(b))
		s.want(kindCommit)
	}
}

func TestTheEditionChangesOnlyAfterItsSeam(t *testing.T) {
	for _, edition := range []protocol.Edition{0, 6, 7} {
		s := newScript(t)
		seam := s.seamOn(origin, 0)
		hash := seam.Next.Committee.Hash()
		seam.Next.Edition, seam.Next.Approvals = 6, s.votes(protocol.PurposeEdition, append(hash[:], 6))
		s.propose(seam)
		s.want(kindPrepare)
		committee := s.succeed(seam)
		first := child(seam, committee.FirstView(), 2)
		first.Edition, s.sent = edition, nil
		s.proposeIn(committee, first)
		if edition == 6 {
			s.want(kindPrepare)
		} else {
			s.want()
		}
	}
}

func TestOldApprovalsCannotLowerTheEdition(t *testing.T) {
	if got := (&Block{Edition: 7, Next: &protocol.Change{Edition: 6}}).NextEdition(); got != 7 {
		t.Errorf("the edition falls to %d", got)
	}
}
