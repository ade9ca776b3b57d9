package consensus

import (
	"errors"
	"slices"
	"time"

	"tidewater/protocol"
)

// A block that names the next committee is a seam, and the last that its committee can make final:
//
//  1. No block follows it in its view. A later view of the same committee gets only an echo, an
//     empty block that is never ordered.
//  2. A certificate on an echo lets an operator commit the seam again, in the echo's view. Every
//     later view then descends from the echo, and so from the seam.
//
// So a term has one final seam, and that has a certificate of its own: the handover. The next
// committee starts from it as the first did from the genesis block, in views that no other uses.

// changePatience is how many allowances a leader has to propose an approved change.
const changePatience = 4

// Change passes on an approved committee, for whoever leads to propose.
type Change struct{ *protocol.Change }

func (*Change) kind() kind               { return kindChange }
func (m *Change) append(b []byte) []byte { return m.Append(b) }

func (m *Change) verify(g *protocol.Genesis, _ int) error { return m.Verify(g) }

// Handover returns the proof that a seam's committee has taken over, given the seam's certificate.
func (b *Block) Handover(c *protocol.Certificate) *protocol.Handover {
	return &protocol.Handover{Committee: b.Next.Committee, Block: b.sum(), Certificate: c}
}

// NextEdition returns the Edition of the blocks that are ordered after b. It never falls.
func (b *Block) NextEdition() protocol.Edition {
	if b.Next == nil {
		return b.Edition
	}
	return max(b.Edition, b.Next.Edition)
}

// editionAfter returns the Edition that a block must have, from its parent and its view.
func (m *Machine) editionAfter(parent *Block, view uint64) protocol.Edition {
	switch {
	case parent.Height == 0:
		return m.firstEdition
	case parent.ends(view):
		return parent.Edition
	}
	return parent.NextEdition()
}

func (m *Machine) finalEdition() protocol.Edition {
	if m.chain.finalHeight() == 0 {
		return 0
	}
	return m.chain.final().NextEdition()
}

// ends reports whether b leaves a view nothing to add but an echo.
func (b *Block) ends(view uint64) bool {
	return b.Next != nil && protocol.TermOfView(b.View) == protocol.TermOfView(view)
}

func (b *Block) echoes(parent *Block) bool {
	return b.View > parent.View && b.Next != nil && slices.Equal(b.Cut, parent.Cut)
}

// checkNext verifies the change that a block names, if any.
func checkNext(g *protocol.Genesis, b *Block) error {
	if b.Next == nil {
		return nil
	}
	committee, err := g.AtView(b.View)
	if err != nil {
		return err
	}
	if b.Next.Committee.Epoch != committee.Epoch+1 {
		return errors.New("a block names a committee that does not follow its own")
	}
	return b.Next.Verify(g)
}

// startOf names the block from which a committee starts, as if its first view had certified it.
func startOf(committee *protocol.Genesis) Name {
	if seam := committee.Seam(); seam != nil {
		return Name{Rank{committee.FirstView(), seam.Result.Height}, seam.Block}
	}
	return GenesisBlock(committee.N()).Name()
}

// Offer takes a change that has passed Verify. The first for the next epoch that the host Takes is passed on and proposed.
func (m *Machine) Offer(now time.Duration, c *protocol.Change) {
	if m.change == nil && c.Committee.Epoch == m.committee.Epoch+1 && m.host.Takes(c) {
		m.change, m.changeAt = c, now
		m.host.Broadcast(&Change{c})
	}
}

// changeOverdue reports whether the leader has left an approved change
// unproposed for too long, perhaps to keep its seat or key.
func (m *Machine) changeOverdue() bool {
	return m.change != nil && m.now-max(m.changeAt, m.view.enteredAt, m.pace.excusedUntil) > changePatience*m.allowance()
}

// Succeed moves to a later committee. The key is nil if this operator is not in it.
// Call it after Start, and before any message that needed that committee to pass Verify.
func (m *Machine) Succeed(now time.Duration, committee *protocol.Genesis, key *protocol.PrivateKey) {
	m.now = now
	start := startOf(committee)
	// Repeat the start-up exchange if the seam may have been final at the last
	// one, as a certificate that high would show. An earlier process with this
	// key may then have voted in the new committee.
	if m.startup != nil || m.greeted >= start.Height || committee.Term() > m.committee.Term()+1 {
		if m.view.number < m.promises.amnesia && m.high.View < start.View {
			m.MarkStale()
		}
		begins := now
		if m.startup != nil {
			begins = max(begins, m.startup.begins)
		}
		m.askAgain(begins)
	}
	m.committee, m.key, m.change = committee, key, nil
	m.SetPace(committee.Params.Tick.Duration(), m.pace.rest)
	m.adoptFinal(committee.Seam())
	m.adoptHigh(&Prepared{Name: start})
	m.standing.RestoreStints()
	m.pace.due, m.changed = 0, true
	m.advance()
	m.ask()
}

// Seat gives an operator the key that it lacked when its committee took over. Another process
// may have had it meanwhile, so this one goes through the start-up exchange again.
func (m *Machine) Seat(now time.Duration, key *protocol.PrivateKey) {
	m.now, m.key = now, key
	m.askAgain(now)
}

// seated reports whether this operator has a key for the current view.
func (m *Machine) seated() bool { return m.key != nil && m.ofTerm(m.view.number) }

func (m *Machine) ofTerm(view uint64) bool { return protocol.TermOfView(view) == m.committee.Term() }

// verifyIn checks a signature against the committee of a view.
func verifyIn(g *protocol.Genesis, view uint64, from int, purpose protocol.Purpose, message []byte, signature protocol.Signature) error {
	committee, err := g.AtView(view)
	if err == nil && !committee.Verify(from, purpose, message, signature) {
		return errSignature
	}
	return err
}
