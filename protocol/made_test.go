package protocol_test

import (
	"testing"

	"tidewater/protocol"
)

func TestRememberingChangesNoVerdict(t *testing.T) {
	var draft protocol.Genesis
	var keys []*protocol.PrivateKey
	for i := range 5 {
		keys = append(keys, protocol.KeyFromSeed([32]byte{byte(i)}))
		draft.Operators = append(draft.Operators, protocol.Operator{Name: string(rune('a' + i)), Key: keys[i].Public()})
	}
	plain, err := protocol.NewGenesis(draft)
	if err != nil {
		t.Fatal(err)
	}
	g, message := plain.Remembering(), []byte("message")
	var votes []protocol.Vote
	for i, signer := range []*protocol.Genesis{g, g, g, plain} {
		votes = append(votes, protocol.Vote{Operator: i, Signature: signer.Sign(keys[i], protocol.PurposeCommit, message)})
	}
	if err := g.VerifyQuorum(protocol.PurposeCommit, message, votes); err != nil {
		t.Fatal(err)
	}
	own := votes[0].Signature
	if !g.Verify(0, protocol.PurposeCommit, message, own) || g.Verify(1, protocol.PurposeCommit, message, own) ||
		g.Verify(0, protocol.PurposePrepare, message, own) || g.Verify(0, protocol.PurposeCommit, []byte("another"), own) {
		t.Error("a remembered signature must count for its own signer, purpose and message only")
	}
	if votes[3].Signature = own; g.VerifyQuorum(protocol.PurposeCommit, message, votes) == nil {
		t.Error("one operator's remembered signature passed for another's")
	}
}
