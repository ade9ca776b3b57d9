package protocol

import "fmt"

// Edition numbers a set of the rules by which blocks are ordered.
type Edition uint8

// BaseEdition is the latest edition that a running network adopts by itself.
// Later editions need the operators' approval.
const BaseEdition Edition = 5

// editionMark is the byte before an optional edition. Without an edition, that
// byte is a count of approvals or tips, which is never 128.
const editionMark = 128

// Change is a proposed committee, with the outgoing committee's approvals.
type Change struct {
	Committee Committee `json:"committee"`
	// Edition, if later than the edition in force, orders the blocks after the
	// seam. Zero changes nothing. It is not part of the committee or the
	// handover, so readers need not know it.
	Edition   Edition `json:"edition,omitempty"`
	Approvals []Vote  `json:"approvals"`
}

// statement returns what an approval signs. A change with an edition has its
// own purpose, so that nobody can strip the edition and reuse the approvals.
func (c *Change) statement() (Purpose, []byte) {
	hash := c.Committee.Hash()
	if c.Edition == 0 {
		return PurposeApprove, hash[:]
	}
	return PurposeEdition, append(hash[:], byte(c.Edition))
}

// Needs returns how many approvals c must have: a quorum, or n-f if c changes
// the edition, because ordering needs n-f working lanes.
func (c *Change) Needs(g *Genesis) int {
	if c.Edition == 0 {
		return g.Quorum()
	}
	return g.N() - g.F()
}

// Approve signs c with the key of an operator in the outgoing committee.
func (c *Change) Approve(g *Genesis, key *PrivateKey) (Vote, error) {
	if err := c.Committee.Validate(g); err != nil {
		return Vote{}, err
	}
	last, _ := c.Committee.before(g)
	seat, ok := last.Index(key.Public())
	if !ok {
		return Vote{}, fmt.Errorf("the key %s is not an operator's in epoch %d", key.Public(), last.Epoch)
	}
	purpose, message := c.statement()
	return Vote{seat, last.Sign(key, purpose, message)}, nil
}

// ApprovedBy reports whether vote is what Approve gives for c.
func (c *Change) ApprovedBy(g *Genesis, vote Vote) bool {
	last, err := c.Committee.before(g)
	purpose, message := c.statement()
	return err == nil && last.Verify(vote.Operator, purpose, message, vote.Signature)
}

// Approve is Change.Approve for a change of the committee alone.
func (c *Committee) Approve(g *Genesis, key *PrivateKey) (Vote, error) {
	return (&Change{Committee: *c}).Approve(g, key)
}

// ApprovedBy reports whether vote is what Approve gives for c.
func (c *Committee) ApprovedBy(g *Genesis, vote Vote) bool {
	return (&Change{Committee: *c}).ApprovedBy(g, vote)
}

// Verify checks the approvals and the committee.
func (c *Change) Verify(g *Genesis) error {
	last, err := c.Committee.before(g)
	if err != nil {
		return err
	}
	if c.Edition != 0 && c.Edition <= BaseEdition {
		return fmt.Errorf("edition %d of the rules does not begin by approval", c.Edition)
	}
	if c.Edition != 0 && len(c.Approvals) < c.Needs(g) {
		return fmt.Errorf("edition %d of the rules has %d approvals, and needs %d", c.Edition, len(c.Approvals), c.Needs(g))
	}
	purpose, message := c.statement()
	if err := last.VerifyQuorum(purpose, message, c.Approvals); err != nil {
		return fmt.Errorf("the approvals of epoch %d: %w", c.Committee.Epoch, err)
	}
	return c.Committee.Validate(g)
}

// Append appends c's binary form to b.
func (c *Change) Append(b []byte) []byte {
	return AppendVotes(c.Edition.Append(c.Committee.Append(b)), c.Approvals)
}

// Change reads what Change.Append wrote. It does not verify it.
func (r *Reader) Change() *Change { return &Change{r.Committee(), r.Edition(), r.Votes()} }

// Append appends editionMark and e to b, or nothing if e is zero. Whatever the
// caller appends next must not begin with editionMark.
func (e Edition) Append(b []byte) []byte {
	if e == 0 {
		return b
	}
	return append(b, editionMark, byte(e))
}

// Edition reads what Edition.Append wrote.
func (r *Reader) Edition() Edition {
	if ahead := *r; ahead.Uint8() != editionMark {
		return 0
	}
	r.Uint8()
	e := Edition(r.Uint8())
	if e < BaseEdition {
		r.Fail(fmt.Errorf("edition %d is never named", e))
	}
	return e
}
