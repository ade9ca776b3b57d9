package bls

import (
	"errors"
	"fmt"
	"slices"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"tidewater/protocol"
)

// Committee is a genesis and a proven key for each of its operators.
type Committee struct {
	genesis *protocol.Genesis
	keys    []curve.G2Affine
}

// NewCommittee checks every member's proof of possession.
func NewCommittee(g *protocol.Genesis, members []Member) (*Committee, error) {
	if len(members) != g.N() {
		return nil, fmt.Errorf("%d keys for %d operators", len(members), g.N())
	}
	c := &Committee{genesis: g}
	for operator, m := range members {
		key, err := m.open()
		if err != nil {
			return nil, fmt.Errorf("operator %d: %w", operator, err)
		}
		if slices.Contains(c.keys, key) {
			return nil, fmt.Errorf("operator %d has another's key", operator)
		}
		c.keys = append(c.keys, key)
	}
	return c, nil
}

func (c *Committee) message(commit protocol.Commit) curve.G1Affine {
	return hash(tagVote, c.genesis.Statement(protocol.PurposeCommit, commit.Message()))
}

// Signers has one bit for each operator, the lowest first.
type Signers []byte

func (c *Committee) noSigners() Signers { return make(Signers, (len(c.keys)+7)/8) }

func (s Signers) has(operator int) bool { return s[operator/8]>>(operator%8)&1 == 1 }

func (s Signers) add(operator int) { s[operator/8] |= 1 << (operator % 8) }

// Certificate is a commit with the sum of a quorum's signatures.
type Certificate struct {
	protocol.Commit
	Signers   Signers
	Signature Signature
}

// Append appends the certificate's binary form to b.
func (c *Certificate) Append(b []byte) []byte {
	return append(append(c.Commit.Append(b), c.Signers...), c.Signature[:]...)
}

// Decode reads a certificate that fills b. It does not verify it.
func (c *Committee) Decode(b []byte) (*Certificate, error) {
	in := protocol.NewReader(b)
	certificate := &Certificate{Commit: in.Commit(), Signers: c.noSigners()}
	copy(certificate.Signers, in.Bytes(len(certificate.Signers)))
	copy(certificate.Signature[:], in.Bytes(len(Signature{})))
	if err := in.Finish(); err != nil {
		return nil, fmt.Errorf("certificate: %w", err)
	}
	return certificate, nil
}

// Verify checks that a quorum signed the certificate.
func (c *Committee) Verify(certificate *Certificate) error {
	return c.verify(certificate, c.message(certificate.Commit))
}

func (c *Committee) verify(certificate *Certificate, message curve.G1Affine) error {
	if len(certificate.Signers) != len(c.noSigners()) {
		return errors.New("the bitmap has the wrong length")
	}
	var sum curve.G2Jac
	count := 0
	for operator := range 8 * len(certificate.Signers) {
		if !certificate.Signers.has(operator) {
			continue
		}
		if operator >= len(c.keys) {
			return fmt.Errorf("operator %d is not in the genesis", operator)
		}
		sum.AddMixed(&c.keys[operator])
		count++
	}
	if count < c.genesis.Quorum() {
		return fmt.Errorf("%d signers where a quorum is %d", count, c.genesis.Quorum())
	}
	if !verify(*new(curve.G2Affine).FromJacobian(&sum), message, certificate.Signature) {
		return errors.New("the signature does not match")
	}
	return nil
}
