package consensus

import (
	"errors"
	"fmt"

	"tidewater/protocol"
)

var errSignature = errors.New("the signature does not match")

// Verify checks all that can be checked without state about a message from the
// operator at the other end of a link. No honest operator's message fails it.
func Verify(g *protocol.Genesis, from int, m Message) error {
	if from < 0 || from >= g.N() {
		return fmt.Errorf("operator %d is not in the genesis", from)
	}
	if err := m.verify(g, from); err != nil {
		return fmt.Errorf("%T from operator %d: %w", m, from, err)
	}
	return nil
}

func checkShape(g *protocol.Genesis, b *Block) error {
	if len(b.Cut) != g.N() || b.Height == 0 {
		return fmt.Errorf("a block has height %d and %d tips", b.Height, len(b.Cut))
	}
	return nil
}

func (m *Proposal) verify(g *protocol.Genesis, from int) error {
	if _, err := g.AtView(m.Block.View); err != nil {
		return err
	}
	if Leader(g, m.Block.View) != from {
		return fmt.Errorf("the sender does not lead view %d", m.Block.View)
	}
	if err := errors.Join(checkShape(g, m.Block), checkNext(g, m.Block)); err != nil {
		return err
	}
	return verifyIn(g, m.Block.View, from, protocol.PurposePrepare, m.Block.Name().Message(), m.Signature)
}

func (m *Prepare) verify(g *protocol.Genesis, from int) error {
	return verifyIn(g, m.View, from, protocol.PurposePrepare, m.Message(), m.Signature)
}

func (m *Commit) verify(g *protocol.Genesis, from int) error {
	return verifyIn(g, m.View, from, protocol.PurposeCommit, m.Message(), m.Signature)
}

func (m *Rejoin) verify(g *protocol.Genesis, from int) error {
	return verifyIn(g, m.View, from, protocol.PurposeRejoin, m.Message(), m.Signature)
}

func (p Pledge) verify(g *protocol.Genesis, from int) error {
	return verifyIn(g, p.Next, from, protocol.PurposeTimeout, p.Message(), p.Signature)
}

func (m *Prepared) verify(g *protocol.Genesis, _ int) error {
	committee, err := g.AtView(m.View)
	if err != nil || len(m.Votes) == 0 && m.Name == startOf(committee) {
		return err
	}
	return committee.VerifyQuorum(protocol.PurposePrepare, m.Message(), m.Votes)
}

func (m *Finalized) verify(g *protocol.Genesis, _ int) error { return m.Certificate.Verify(g) }

func (m *Timeout) verify(g *protocol.Genesis, from int) error {
	if m.High != m.Certificate.Rank || protocol.TermOfView(m.High.View) != protocol.TermOfView(m.Next) {
		return errors.New("the certificate is not the one that the pledge names")
	}
	if err := m.Pledge.verify(g, from); err != nil {
		return err
	}
	return m.Certificate.verify(g, from)
}

func (m *Opening) verify(g *protocol.Genesis, from int) error {
	term := protocol.TermOfView(m.View)
	if m.High.View >= m.View || protocol.TermOfView(m.High.View) != term {
		return fmt.Errorf("view %d opens on a certificate of view %d", m.View, m.High.View)
	}
	if len(m.Pledges) < g.Quorum() {
		return fmt.Errorf("%d pledges where a quorum is %d", len(m.Pledges), g.Quorum())
	}
	var seen [protocol.MaxOperators]bool
	for _, pledge := range m.Pledges {
		if err := pledge.verify(g, pledge.Operator); err != nil {
			return err
		}
		if seen[pledge.Operator] || pledge.Next < m.View || protocol.TermOfView(pledge.Next) != term || pledge.High.Above(m.High.Rank) {
			return fmt.Errorf("the pledge of operator %d is repeated, too early, or outranks the certificate", pledge.Operator)
		}
		seen[pledge.Operator] = true
	}
	return m.High.verify(g, from)
}

func (m *Blocks) verify(g *protocol.Genesis, _ int) error {
	if len(m.Chain) == 0 {
		return errors.New("there are no blocks")
	}
	for i, b := range m.Chain {
		if err := errors.Join(checkShape(g, b), checkNext(g, b)); err != nil {
			return err
		}
		if i > 0 && !follows(m.Chain[i-1], b, b.Hash()) {
			return errors.New("the blocks are not a chain")
		}
	}
	return nil
}

func follows(child, parent *Block, parentHash protocol.Hash) bool {
	return child.Parent == parentHash && child.Height == parent.Height+1 && child.View >= parent.View
}

func (m *Answer) verify(g *protocol.Genesis, from int) error {
	if m.Opening != nil {
		if err := m.Opening.verify(g, from); err != nil {
			return err
		}
	}
	return m.High.verify(g, from)
}

func (m *Relay) verify(g *protocol.Genesis, _ int) error {
	if max(m.Seat, m.Voucher) >= g.N() || m.Seat == m.Voucher {
		return fmt.Errorf("operator %d cannot vouch for operator %d", m.Voucher, m.Seat)
	}
	return nil
}

func (*Renew) verify(*protocol.Genesis, int) error    { return nil }
func (*Wish) verify(*protocol.Genesis, int) error     { return nil }
func (*Progress) verify(*protocol.Genesis, int) error { return nil }
func (*Fetch) verify(*protocol.Genesis, int) error    { return nil }
func (*Ask) verify(*protocol.Genesis, int) error      { return nil }
func (*Claim) verify(*protocol.Genesis, int) error    { return nil }
func (*Lease) verify(*protocol.Genesis, int) error    { return nil }
