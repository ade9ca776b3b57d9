package bls

import (
	"bytes"
	"slices"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"tidewater/protocol"
)

// Tally gathers the votes for one commit. It adds them unchecked and checks the
// sum. Only if that fails does it check them singly, and each at most once.
type Tally struct {
	committee *Committee
	commit    protocol.Commit
	message   curve.G1Affine
	heard     Signers
	votes     []vote
}

type vote struct {
	operator int
	point    curve.G1Affine
	checked  bool
}

// NewTally starts with no votes.
func (c *Committee) NewTally(commit protocol.Commit) *Tally {
	return &Tally{committee: c, commit: commit, message: c.message(commit), heard: c.noSigners()}
}

// Sign returns a vote for the commit.
func (t *Tally) Sign(key *PrivateKey) Signature { return key.sign(t.message) }

// Add counts an operator's first vote, which must have come on its own link. It
// returns a verified certificate if there now is one.
func (t *Tally) Add(operator int, signature Signature) *Certificate {
	c := t.committee
	if operator < 0 || operator >= len(c.keys) || t.heard.has(operator) {
		return nil
	}
	t.heard.add(operator)
	v := vote{operator: operator}
	// The sum's subgroup is checked, and nothing but the sum is passed on.
	if curve.NewDecoder(bytes.NewReader(signature[:]), curve.NoSubgroupChecks()).Decode(&v.point) != nil {
		return nil
	}
	if t.votes = append(t.votes, v); len(t.votes) < c.genesis.Quorum() {
		return nil
	}
	if certificate := t.sum(); c.verify(certificate, t.message) == nil {
		return certificate
	}
	t.votes = slices.DeleteFunc(t.votes, func(v vote) bool {
		return !v.checked && !verify(c.keys[v.operator], t.message, v.point.Bytes())
	})
	for i := range t.votes {
		t.votes[i].checked = true
	}
	return nil
}

func (t *Tally) sum() *Certificate {
	var sum curve.G1Jac
	signers := t.committee.noSigners()
	for i := range t.votes {
		sum.AddMixed(&t.votes[i].point)
		signers.add(t.votes[i].operator)
	}
	return &Certificate{t.commit, signers, new(curve.G1Affine).FromJacobian(&sum).Bytes()}
}
