package protocol

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// Purpose says what kind of statement an operator signs.
type Purpose uint8

// The purposes of operators' signatures.
const (
	PurposeSegment Purpose = 1
	PurposePrepare Purpose = 2
	PurposeCommit  Purpose = 3
	PurposeTimeout Purpose = 4
	PurposeRejoin  Purpose = 5
	PurposeEarly   Purpose = 6
)

// Vote is one operator's signature.
type Vote struct {
	Operator  int       `json:"operator"`
	Signature Signature `json:"signature"`
}

func (g *Genesis) statement(purpose Purpose, message []byte) []byte {
	b := make([]byte, 0, len(tagOperator)+1+len(g.network)+8+len(message))
	b = append(append(b, tagOperator[:]...), byte(purpose))
	b = binary.BigEndian.AppendUint64(append(b, g.network[:]...), g.Epoch)
	return append(b, message...)
}

// Sign signs message for one purpose, network and epoch.
func (g *Genesis) Sign(key *PrivateKey, purpose Purpose, message []byte) Signature {
	statement := g.statement(purpose, message)
	signature := key.sign(statement)
	g.made.note(key, statement, signature)
	return signature
}

// Verify reports whether operator, which may be any number, made signature with Sign.
func (g *Genesis) Verify(operator int, purpose Purpose, message []byte, signature Signature) bool {
	if operator < 0 || operator >= len(g.keys) {
		return false
	}
	statement := g.statement(purpose, message)
	return g.made.has(g.Operators[operator].Key, statement, signature) ||
		ed25519.VerifyExpandedWithOptions(g.keys[operator], statement, signature[:], signatureRule)
}

// VerifyQuorum checks that votes come from at least a quorum of distinct
// operators, and that every one of them signs message.
func (g *Genesis) VerifyQuorum(purpose Purpose, message []byte, votes []Vote) error {
	if len(votes) < g.Quorum() {
		return fmt.Errorf("%d votes where a quorum is %d", len(votes), g.Quorum())
	}
	var seen [MaxOperators]bool
	statement := g.statement(purpose, message)
	var batch *ed25519.BatchVerifier
	for i := range votes {
		vote := &votes[i]
		if vote.Operator < 0 || vote.Operator >= len(g.keys) {
			return fmt.Errorf("vote from operator %d, who is not in the genesis", vote.Operator)
		}
		if seen[vote.Operator] {
			return fmt.Errorf("operator %d votes twice", vote.Operator)
		}
		seen[vote.Operator] = true
		if g.made.has(g.Operators[vote.Operator].Key, statement, vote.Signature) {
			continue
		}
		if batch == nil {
			batch = ed25519.NewBatchVerifierWithCapacity(min(len(votes), g.N()))
		}
		batch.AddExpandedWithOptions(g.keys[vote.Operator], statement, vote.Signature[:], signatureRule)
	}
	if batch != nil && !batch.VerifyBatchOnly(nil) {
		return errors.New("a vote's signature does not match")
	}
	return nil
}
