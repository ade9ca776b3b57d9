package protocol

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"tidewater/protocol/internal/verify"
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
	PurposeApprove Purpose = 6
	PurposeEdition Purpose = 7
	PurposeNever   Purpose = 8
	PurposeClock   Purpose = 9
	PurposeSection Purpose = 10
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
		g.keys[operator].Verify(statement, (*[64]byte)(&signature))
}

// VerifyQuorum checks that votes come from at least a quorum of distinct
// operators, and that every one of them signs message.
func (g *Genesis) VerifyQuorum(purpose Purpose, message []byte, votes []Vote) error {
	if len(votes) < g.Quorum() {
		return fmt.Errorf("%d votes where a quorum is %d", len(votes), g.Quorum())
	}
	var seen [MaxOperators]bool
	for _, vote := range votes {
		if vote.Operator < 0 || vote.Operator >= len(g.keys) {
			return fmt.Errorf("vote from operator %d, who is not in the genesis", vote.Operator)
		}
		if seen[vote.Operator] {
			return fmt.Errorf("operator %d votes twice", vote.Operator)
		}
		seen[vote.Operator] = true
	}
	statement, batch := g.statement(purpose, message), quorumBatches.Get().(*verify.Batch)
	for i := range votes {
		g.addSignature(batch, votes[i].Operator, statement, &votes[i].Signature)
	}
	valid := !slices.Contains(batch.Verify(), false)
	quorumBatches.Put(batch)
	if !valid {
		return errors.New("a vote's signature does not match")
	}
	return nil
}

// quorumBatches holds empty batches.
var quorumBatches = sync.Pool{New: func() any { return verify.NewBatch() }}

func (g *Genesis) addSignature(batch *verify.Batch, operator int, statement []byte, signature *Signature) {
	switch {
	case operator < 0 || operator >= len(g.keys):
		batch.AddVerdict(false)
	case g.made.has(g.Operators[operator].Key, statement, *signature):
		batch.AddVerdict(true)
	default:
		batch.Add((*[32]byte)(&g.Operators[operator].Key), statement, (*[64]byte)(signature))
	}
}
